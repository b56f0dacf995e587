#include "plugin/selection/task_scheduler.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <numeric>

#include "base/log.h"

namespace talvik {
namespace {

constexpr int kMaxCrashCount = 2;
// Bounds the attempts at an event that gets its worker killed, as by exhausting memory.
constexpr int kMaxInterruptionCount = 3;
// A worker marks its task within a few instructions of claiming the position.
constexpr Duration kClaimTimeout = 2s;
// Larger products do not keep their pages.
constexpr size_t kMaxResidentProductsSize = 64 << 10;

bool has_started(TaskState state) {
  return state == TaskState::kLoading || state == TaskState::kRunning ||
         state == TaskState::kCrashed;
}

bool is_unfinished(TaskState state) {
  return state == TaskState::kQueued || state == TaskState::kClaimed || has_started(state);
}

}  // namespace

TaskScheduler::TaskScheduler(uint32_t slot_count, Duration timeout, Duration conditions_timeout,
                             Duration create_timeout, ResultQueue& results)
    : timeout_(timeout),
      conditions_timeout_(conditions_timeout),
      results_(results),
      memory_(SharedMemory::create_memory("talvik-tasks", sizeof(TaskQueue))),
      queue_(*reinterpret_cast<TaskQueue*>(memory_.get_bytes().data())),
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

void TaskScheduler::add_job(const std::shared_ptr<SubmittedJob>& job) {
  find_claimed_tasks();  // An earlier corruption must not fail these events.
  for (const uint32_t index : job->request.event_indices) waiting_.push_back({job, index});
  dispatch_tasks();
}

void TaskScheduler::cancel_events(SelectionPool::JobId job, uint32_t first_index,
                                  uint32_t end_index) {
  withdraw_events([&](const Event& event) {
    return event.job->id == job && event.index >= first_index && event.index < end_index &&
           event.interruption_count == 0 && !event.runs_alone;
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
  return !event.runs_alone && !other.runs_alone && !free_tasks_.empty() &&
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
  if (end_position_ != first_position) queue_.publish_tasks(first_position, end_position_);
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

size_t TaskScheduler::collect_verdicts(bool is_polled) {
  queue_.is_polled = is_polled ? 1 : 0;
  queue_.is_notified = 0;
  find_claimed_tasks();
  const size_t verdict_count = std::erase_if(claimed_, [this](const Event& event) {
    const TaskState state = queue_.get_task(event.task).state;
    if (is_unfinished(state)) return false;
    std::optional<EventResult> result =
        state == TaskState::kDone ? read_result(event) : std::nullopt;
    is_corrupt_ |= !result;
    if (!result) return false;
    if (!result->verdict.error) initialization_.add_verdict(event.slot, result->selection_time);
    results_.add_result(event.job, std::move(*result));
    free_tasks_.push_back(event.task);
    return true;
  });
  if (is_corrupt_) handle_corruption();
  queue_.release_consumers();
  dispatch_tasks();
  return verdict_count;
}

std::optional<EventResult> TaskScheduler::read_result(const Event& event) {
  const Task& task = queue_.get_task(event.task);
  TaskResult result{};
  std::memcpy(&result, &task.result, TaskResult::get_size(path_count_));
  if (result.products_size > kMaxProductsSize) return std::nullopt;
  Bytes products(result.products_size);
  const off_t offset = get_products_offset(event.task);
  if (!products.empty() &&
      pread(product_file_.get(), products.data(), products.size(), offset) != std::ssize(products))
    return std::nullopt;
  if (products.size() > kMaxResidentProductsSize) {
    fallocate(product_file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset,
              kMaxProductsSize);
  }
  if (task.result_checksum != result.compute_checksum(path_count_, products, event.input_checksum))
    return std::nullopt;
  Verdict verdict{.error = true};
  if (result.is_failed == 0)
    verdict = {list_fired_paths(result.path_bits, path_count_), std::move(products)};
  verdict.conditions_version.assign(
      result.conditions_version.data(),
      strnlen(result.conditions_version.data(), kMaxConditionsVersionSize));
  return EventResult{event.index, std::move(verdict), false, result.selection_time};
}

Duration TaskScheduler::get_timeout(const Event& event) const {
  if (event.is_loading) return conditions_timeout_;
  return timeout_ + initialization_.get_extra_time(event.slot);
}

std::vector<SlotIndex> TaskScheduler::charge_running_time(Duration interval) {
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
    event.is_timed_out |= event.running_time >= get_timeout(event);
    if (event.is_timed_out) slots.push_back(event.slot);
  }
  return slots;
}

void TaskScheduler::recover_tasks(SlotRange slots, const WorkerExit& exit, bool retries_crash) {
  collect_verdicts(false);
  const auto first_lost =
      std::stable_partition(claimed_.begin(), claimed_.end(),
                            [&](const Event& event) { return !slots.contains(event.slot); });
  for (Event& event : std::span(first_lost, claimed_.end())) {
    const Task& task = queue_.get_task(event.task);
    const TaskState state = task.state;
    const bool was_alone = slots.count == 1 || task.input.is_exclusive != 0;
    const bool has_crashed =
        state == TaskState::kCrashed || (has_started(state) && was_alone && !exit.is_external);
    free_tasks_.push_back(event.task);
    if (event.is_timed_out && event.is_loading) {
      fail_event(
          event,
          fmt::format(
              "load_conditions timed out for luminosity_block={}; see selection.conditions_timeout",
              event.job->request.luminosity_block));
    } else if (event.is_timed_out) {
      initialization_.add_timeout(event.slot);
      fail_event(event, "it exceeded selection.timeout");
    } else if ((has_crashed && (++event.crash_count == kMaxCrashCount || !retries_crash)) ||
               (has_started(state) && ++event.interruption_count == kMaxInterruptionCount)) {
      fail_event(event, "its worker ended with " + exit.description);
    } else {
      waiting_.push_front(std::move(event));
    }
  }
  claimed_.erase(first_lost, claimed_.end());
  for (SlotIndex slot = slots.first; slots.contains(slot); ++slot)
    initialization_.replace_worker(slot);
  dispatch_tasks();
  queue_.wake_consumers(slots.count);  // The worker may have died with a wake-up for a queued task.
}

void TaskScheduler::fail_event(const Event& event, std::string_view reason) {
  const SelectionJob& job = event.job->request;
  spdlog::warn("selection_error on run={} event={}: {}", job.run, job.first_event + event.index,
               reason);
  results_.add_result(event.job,
                      {event.index, {.error = true}, false, event.running_time.value_or(0ns)});
}

void TaskScheduler::abandon_event(const Event& event) {
  results_.add_result(event.job, {.event_index = event.index, .is_abandoned = true});
}

}  // namespace talvik
