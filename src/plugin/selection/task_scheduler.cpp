#include "plugin/selection/task_scheduler.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cmath>
#include <numeric>
#include <thread>

#include "base/log.h"

namespace talvik {
namespace {

constexpr int kMaxCrashCount = 2;
// Bounds the attempts at an event that gets its worker killed, as by exhausting memory.
constexpr int kMaxInterruptionCount = 3;
constexpr size_t kMaxSingleSuspectCount = 16;
// A worker marks its task within a few instructions of claiming the position.
constexpr Duration kClaimTimeout = 2s;
// A wake-up costs 5 to 20 us, so a worker is woken only for this much work.
constexpr Duration kWorkPerWakeup = 100us;
// Workers claim in turn, so more than one for each multiple of this selection time only contend.
constexpr Duration kContendedClaimTime = 500ns;
// Larger products and fills do not keep their pages.
constexpr ssize_t kMaxResidentOutputSize = 64 << 10;

bool has_started(TaskState state) {
  return state == TaskState::kLoading || state == TaskState::kRunning ||
         state == TaskState::kCrashed;
}

bool is_unfinished(TaskState state) {
  return state == TaskState::kQueued || state == TaskState::kClaimed || has_started(state);
}

bool has_open_run(const TaskQueue& queue, size_t slot_count) {
  return std::ranges::any_of(std::span(queue.has_open_run).first(slot_count),
                             [](const auto& flag) { return flag != 0; });
}

}  // namespace

TaskScheduler::TaskScheduler(uint32_t slot_count, Duration timeout, Duration conditions_timeout,
                             Duration create_timeout, ResultQueue& results)
    : timeout_(timeout),
      conditions_timeout_(conditions_timeout),
      results_(results),
      memory_(new SharedMemory(SharedMemory::create_memory("talvik-tasks", sizeof(TaskQueue)))),
      queue_(*reinterpret_cast<TaskQueue*>(memory_->get_bytes().data())),
      product_file_(memfd_create("talvik-products", MFD_CLOEXEC)),
      free_tasks_(TaskQueue::kCapacity),
      initialization_(slot_count, create_timeout) {
  check_system_call(static_cast<bool>(product_file_), "memfd_create");
  std::iota(free_tasks_.rbegin(), free_tasks_.rend(), 0);
}

TaskScheduler::~TaskScheduler() {
  for (const Event& event : claimed_) abandon_event(event);
  for (const Event& event : queued_) abandon_event(event);
  for (const Event& event : waiting_) abandon_event(event);
}

void TaskScheduler::set_progress(RunProgress progress) {
  if (queue_.progress.exchange(progress) != progress &&
      has_open_run(queue_, initialization_.get_slot_count())) {
    queue_.wake_consumers(INT32_MAX);
  }
}

std::function<void()> TaskScheduler::create_run_end_wait() const {
  const size_t slot_count = initialization_.get_slot_count();
  if (!has_open_run(queue_, slot_count) || !queue_.progress.load().has_run_ended(last_run_))
    return nullptr;
  return [memory = memory_, &queue = queue_, slot_count,
          deadline = get_monotonic_time() + conditions_timeout_] {
    while (has_open_run(queue, slot_count) && get_monotonic_time() < deadline)
      std::this_thread::sleep_for(kPollInterval);
  };
}

void TaskScheduler::add_job(const std::shared_ptr<SubmittedJob>& job) {
  find_claimed_tasks();  // An earlier corruption must not fail these events.
  last_run_ = std::max(last_run_, job->request.run);
  for (const uint32_t index : job->request.event_indices) waiting_.push_back({job, index});
  dispatch_tasks();
}

void TaskScheduler::cancel_events(SelectionPool::JobId job, uint32_t first_index,
                                  uint32_t end_index) {
  withdraw_events([&](const Event& event) {
    return event.job->id == job && event.index >= first_index && event.index < end_index &&
           event.interruption_count == 0 && !event.runs_alone && event.suspect_group == 0;
  });
}

void TaskScheduler::abandon_unclaimed_events() {
  withdraw_events([](const Event&) { return true; });
}

void TaskScheduler::withdraw_events(const std::function<bool(const Event&)>& predicate) {
  for (std::deque<Event>* events : {&queued_, &waiting_}) {
    std::erase_if(*events, [&](const Event& event) {
      if (!predicate(event)) return false;
      if (events == &queued_) {
        if (!queue_.withdraw_task(event.position)) return false;
        free_tasks_.push_back(event.task);
      }
      abandon_event(event);
      return true;
    });
  }
  dispatch_tasks();
}

void TaskScheduler::adopt_events(TaskScheduler& corrupt) {
  waiting_ = std::exchange(corrupt.waiting_, {});
  dispatch_tasks();
}

bool TaskScheduler::can_dispatch(const Event& event) const {
  if (queued_.empty() && claimed_.empty()) return true;
  const Event& other = queued_.empty() ? claimed_.front() : queued_.front();
  return !event.runs_alone && !other.runs_alone && event.suspect_group == other.suspect_group &&
         !free_tasks_.empty() &&
         (queued_.empty() || end_position_ - queued_.front().position < TaskQueue::kCapacity);
}

void TaskScheduler::dispatch_tasks() {
  if (is_corrupt_) return;
  const uint32_t first_position = end_position_;
  for (; !waiting_.empty() && can_dispatch(waiting_.front());
       waiting_.pop_front(), free_tasks_.pop_back()) {
    Event& event = queued_.emplace_back(std::move(waiting_.front()));
    event.task = free_tasks_.back();
    event.position = end_position_++;
    event.running_time.reset();
    event.claim_time = {};
    event.is_timed_out = false;
    const SelectionJob& job = event.job->request;
    Task& task = queue_.get_task(event.task);
    const TaskInput input{
        .event = job.first_event + event.index,
        .location_offset = job.table_offset + event.index * sizeof(FragmentLocation),
        .location_stride = job.event_count,
        .source_count = job.source_count,
        .run = job.run,
        .is_exclusive =
            event.crash_count > 0 || event.interruption_count + 1 == kMaxInterruptionCount ? 1U
                                                                                           : 0U,
        .luminosity_block = job.luminosity_block,
        .trigger_type = get_trigger_type(job.trigger_types, event.index),
        .trigger_time = event.index < job.trigger_times.size()
                            ? std::max(job.trigger_times[event.index], 0ns)
                            : 0ns};
    task.input = input;
    task.input_checksum = event.input_checksum = input.compute_checksum();
    task.state.store(TaskState::kQueued, std::memory_order_relaxed);
    queue_.write_position(event.position, event.task);
  }
  if (end_position_ != first_position) wake_workers(end_position_ - first_position);
}

// Publishes the last `task_count` positions.
void TaskScheduler::wake_workers(uint32_t task_count) {
  const uint32_t max_count = std::min<uint32_t>(task_count, initialization_.get_slot_count());
  const double mean_seconds = selection_seconds_.get_value();
  const double worker_count = 1 + std::min(task_count * mean_seconds / to_seconds(kWorkPerWakeup),
                                           mean_seconds / to_seconds(kContendedClaimTime));
  // The workers of earlier queued events are awake, and go on to these.
  const bool has_workers = queued_.size() > task_count && mean_seconds < to_seconds(kWorkPerWakeup);
  const auto count =
      static_cast<uint32_t>(has_workers ? 0 : std::min<double>(max_count, worker_count));
  deferred_wakeup_count_ = std::min<uint32_t>(deferred_wakeup_count_ + max_count - count,
                                              initialization_.get_slot_count());
  if (needs_polling()) queue_.is_polled = is_polled_ = true;
  queue_.publish_tasks(end_position_);
  if (count > 0) queue_.wake_consumers(count);
}

bool TaskScheduler::needs_polling() const {
  return deferred_wakeup_count_ > 0 ||
         (queued_.size() > 1 && selection_seconds_.get_value() < to_seconds(kPollInterval));
}

void TaskScheduler::wake_further_workers() {
  const uint32_t new_count = end_position_ - std::exchange(polled_end_position_, end_position_);
  const uint32_t claim_count =
      claim_position_ - std::exchange(polled_claim_position_, claim_position_);
  if (deferred_wakeup_count_ == 0 || queued_.empty() ||
      claim_count >= kPollInterval / kContendedClaimTime ||
      end_position_ - queued_.front().position <= new_count) {
    further_wakeup_count_ = 1;
    return;
  }
  const uint32_t count = std::min(further_wakeup_count_, deferred_wakeup_count_);
  queue_.wake_consumers(count);
  deferred_wakeup_count_ -= count;
  further_wakeup_count_ = 2 * count;
}

void TaskScheduler::find_claimed_tasks() {
  const uint32_t previous_distance = end_position_ - claim_position_;
  claim_position_ = queue_.get_claim_position();
  const uint32_t claim_distance = end_position_ - claim_position_;
  if (queue_.get_end_position() != end_position_ || claim_distance > previous_distance)
    return handle_corruption();
  for (; !queued_.empty(); queued_.pop_front()) {
    const uint32_t position = queued_.front().position;
    const SlotIndex slot = queue_.get_owner(position, queued_.front().task);
    if (slot == TaskQueue::kUnclaimed && end_position_ - position <= claim_distance) return;
    if (slot >= initialization_.get_slot_count()) return handle_corruption();
    Event& event = claimed_.emplace_back(std::move(queued_.front()));
    event.slot = slot;
  }
}

// Which event caused it is unknown. Abandoning that one would corrupt the next filter's queue, so
// they stay here.
void TaskScheduler::handle_corruption() {
  is_corrupt_ = true;
  claimed_.insert(claimed_.end(), queued_.begin(), queued_.end());
  queued_.clear();
  for (; !claimed_.empty(); claimed_.pop_back()) {
    Event& event = claimed_.back();
    if (std::exchange(event.runs_alone, true)) {
      fail_event(event, "the selection has overwritten the task queue");
    } else {
      waiting_.push_front(std::move(event));
    }
  }
}

void TaskScheduler::collect_verdicts() {
  find_claimed_tasks();
  if (queued_.empty()) deferred_wakeup_count_ = 0;
  queue_.is_polled = is_polled_ = needs_polling();
  queue_.is_notified = 0;
  find_claimed_tasks();  // A task that has ended since the first call gave no notification.
  // The workers' cores hold these cache lines, so they are fetched in parallel.
  for (const Event& event : claimed_) {
    __builtin_prefetch(&queue_.get_task(event.task).state);
    __builtin_prefetch(&queue_.get_task(event.task).result);
  }
  const bool was_initializing = is_asynchronous_ && initialization_.get_extra_time(0) > 0ns;
  std::erase_if(claimed_, [this](const Event& event) {
    const TaskState state = queue_.get_task(event.task).state;
    if (is_unfinished(state)) return false;
    std::optional<EventResult> result =
        state == TaskState::kDone ? read_result(event) : std::nullopt;
    is_corrupt_ |= !result;
    if (!result) return false;
    if (!result->verdict.error) initialization_.add_verdict(event.slot, result->selection_time);
    selection_seconds_.add_sample(to_seconds(result->selection_time));
    results_.add_result(event.job, std::move(*result));
    free_tasks_.push_back(event.task);
    return true;
  });
  // All events of an asynchronous worker have waited for its initialization.
  if (was_initializing && initialization_.get_extra_time(0) == 0ns) {
    for (Event& event : claimed_) event.running_time.reset();
  }
  if (is_corrupt_) handle_corruption();
  queue_.release_consumers();
  dispatch_tasks();
}

std::optional<EventResult> TaskScheduler::read_result(const Event& event) {
  const Task& task = queue_.get_task(event.task);
  TaskResult result;  // NOLINT(*-member-init)
  result.copy_used_fields(task.result, path_count_);
  if (result.products_size > kMaxProductsSize || result.fills_size > kMaxFillsSize ||
      result.conditions_version_size > kMaxConditionsVersionSize)
    return std::nullopt;
  std::string version(task.conditions_version.data(), result.conditions_version_size);
  Bytes products(result.products_size);
  const off_t offset = get_products_offset(event.task);
  Bytes fills(result.fills_size);
  const std::array<iovec, 2> parts{
      {{products.data(), products.size()}, {fills.data(), fills.size()}}};
  const ssize_t size = std::ssize(products) + std::ssize(fills);
  if (size > 0 && preadv(product_file_.get(), parts.data(), parts.size(), offset) != size)
    return std::nullopt;
  if (size > kMaxResidentOutputSize) {
    fallocate(product_file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset,
              kMaxTaskOutputSize);
  }
  if (task.result_checksum !=
      result.compute_checksum(path_count_, products, fills, version, event.input_checksum))
    return std::nullopt;
  Verdict verdict{.error = true};
  if (result.is_failed == 0)
    verdict = {list_fired_paths(result.path_bits, path_count_), std::move(products)};
  verdict.conditions_version = std::move(version);
  verdict.fills = std::move(fills);
  return EventResult{event.index, std::move(verdict), false, result.selection_time};
}

Duration TaskScheduler::get_timeout(const Event& event) const {
  if (event.is_loading) return conditions_timeout_;
  return timeout_ + initialization_.get_extra_time(event.slot);
}

std::vector<SlotIndex> TaskScheduler::charge_running_time(
    Duration interval, const std::function<bool(SlotIndex)>& is_exiting) {
  find_claimed_tasks();
  std::vector<SlotIndex> slots;
  for (Event& event : claimed_) {
    const TaskState state = queue_.get_task(event.task).state;
    if (state == TaskState::kQueued && (event.claim_time += interval) > kClaimTimeout)
      slots.push_back(event.slot);
    if (!has_started(state)) continue;
    const bool is_loading = state == TaskState::kLoading;
    if (!event.is_timed_out && std::exchange(event.is_loading, is_loading) != is_loading)
      event.running_time.reset();
    // The task may have started just now, so its first interval does not count.
    event.running_time = event.running_time ? *event.running_time + interval : 0ns;
    if (!event.is_timed_out && event.running_time < get_timeout(event)) continue;
    event.is_timed_out = event.is_timed_out || !is_exiting(event.slot);
    slots.push_back(event.slot);
  }
  return slots;
}

bool TaskScheduler::has_charged_event() const {
  return std::ranges::any_of(claimed_, [](const Event& event) { return event.running_time > 0ns; });
}

size_t TaskScheduler::count_started_events(std::span<const Event> events) const {
  return std::ranges::count_if(events, [this](const Event& event) {
    return has_started(queue_.get_task(event.task).state);
  });
}

// Each test of a group that has the guilty event costs a worker, and each other one only the time
// of a batch. So N suspects form about sqrt(N) groups, and those of a failed group run one by one.
void TaskScheduler::isolate_suspects(std::span<Event> lost) {
  const auto get_state = [this](const Event& event) {
    return queue_.get_task(event.task).state.load();
  };
  if (std::ranges::any_of(lost, [&](const Event& event) {
        return get_state(event) == TaskState::kCrashed || (event.is_timed_out && event.is_loading);
      })) {
    return;
  }
  const bool has_timeout = std::ranges::any_of(lost, &Event::is_timed_out);
  const auto suspects = std::stable_partition(lost.begin(), lost.end(), [&](const Event& event) {
    return !has_started(get_state(event)) || (has_timeout && !event.is_timed_out);
  });
  const auto count = static_cast<size_t>(lost.end() - suspects);
  if (count == 0) return;
  const size_t group_size = suspects->suspect_group != 0 || count <= kMaxSingleSuspectCount
                                ? 1
                                : std::lround(std::sqrt(count));
  spdlog::warn("repeating {} events in groups of {}, to find the one that has {}", count,
               group_size, has_timeout ? "exceeded selection.timeout" : "ended the worker");
  for (size_t index = 0; index < count; ++index) {
    if (index % group_size == 0) ++last_suspect_group_;
    suspects[static_cast<ptrdiff_t>(index)].suspect_group = last_suspect_group_;
  }
}

void TaskScheduler::recover_tasks(SlotRange slots, const WorkerExit& exit, bool retries_crash) {
  collect_verdicts();
  const auto first_lost =
      std::stable_partition(claimed_.begin(), claimed_.end(),
                            [&](const Event& event) { return !slots.contains(event.slot); });
  const std::span lost(first_lost, claimed_.end());
  const bool is_only_event = is_asynchronous_ && count_started_events(lost) == 1;
  if (is_asynchronous_ && !is_only_event) isolate_suspects(lost);
  for (Event& event : lost) {
    const Task& task = queue_.get_task(event.task);
    const TaskState state = task.state;
    const bool was_alone =
        is_asynchronous_ ? is_only_event : slots.count == 1 || task.input.is_exclusive != 0;
    const bool has_crashed =
        state == TaskState::kCrashed || (has_started(state) && was_alone && !exit.is_external);
    const bool is_charged = !is_asynchronous_ || was_alone || has_crashed;
    free_tasks_.push_back(event.task);
    if (event.is_timed_out && event.is_loading) {
      fail_event(
          event,
          fmt::format(
              "load_conditions timed out for luminosity_block={}; see selection.conditions_timeout",
              event.job->request.luminosity_block));
    } else if (event.is_timed_out && is_charged) {
      initialization_.add_timeout(event.slot);
      fail_event(event, "it exceeded selection.timeout");
    } else if ((has_crashed && (++event.crash_count == kMaxCrashCount || !retries_crash ||
                                event.suspect_group != 0)) ||
               (has_started(state) && is_charged &&
                ++event.interruption_count == kMaxInterruptionCount)) {
      fail_event(event, "its worker ended with " + exit.description);
    } else {
      waiting_.push_front(std::move(event));
    }
  }
  claimed_.erase(first_lost, claimed_.end());
  for (SlotIndex slot = slots.first; slots.contains(slot); ++slot) {
    initialization_.replace_worker(slot);
    queue_.has_open_run[slot] = 0;
  }
  dispatch_tasks();
  queue_.wake_consumers(slots.count);  // The worker may have died with a wake-up for a queued task.
}

void TaskScheduler::fail_event(const Event& event, std::string_view reason) {
  const SelectionJob& job = event.job->request;
  spdlog::warn("selection_error on run={} event={}: {}", job.run, job.first_event + event.index,
               reason);
  Verdict verdict{.error = true};
  verdict.conditions_version =
      queue_.get_task(event.task).read_loaded_version(event.input_checksum);
  results_.add_result(event.job,
                      {event.index, std::move(verdict), false, event.running_time.value_or(0ns)});
}

void TaskScheduler::abandon_event(const Event& event) {
  results_.add_result(event.job, {.event_index = event.index, .is_abandoned = true});
}

}  // namespace talvik
