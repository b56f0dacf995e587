#include "plugin/selection/task_scheduler.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <numeric>

#include "base/assert.h"
#include "base/log.h"

namespace talvik {
namespace {

constexpr int kMaxCrashCount = 2;
// Bounds the attempts at an event that gets its worker killed, as by exhausting memory.
constexpr int kMaxInterruptionCount = 3;
// Added to the timeout of a worker's first event, until one of those has succeeded.
constexpr Duration kInitializationTimeout = 10s;
// Larger products do not keep their pages.
constexpr size_t kMaxResidentProductsSize = 64 << 10;

}  // namespace

TaskScheduler::TaskScheduler(uint32_t slot_count, Duration timeout, ResultQueue& results)
    : timeout_(timeout),
      results_(results),
      memory_(SharedMemory::create_memory("talvik-tasks", sizeof(TaskQueue))),
      queue_(*reinterpret_cast<TaskQueue*>(memory_.get_bytes().data())),
      product_file_(memfd_create("talvik-products", MFD_CLOEXEC)),
      free_tasks_(TaskQueue::kCapacity),
      has_claimed_(slot_count) {
  check_system_call(static_cast<bool>(product_file_), "memfd_create");
  std::iota(free_tasks_.rbegin(), free_tasks_.rend(), 0);
}

TaskScheduler::~TaskScheduler() {
  for (const Event& event : claimed_) abandon_event(event);
  for (const Event& event : queued_) abandon_event(event);
  for (const Event& event : waiting_) abandon_event(event);
}

void TaskScheduler::add_job(const std::shared_ptr<SubmittedJob>& job) {
  for (const uint32_t index : job->request.event_indices) waiting_.push_back({job, index});
  dispatch_tasks();
}

void TaskScheduler::cancel_events(SelectionPool::JobId job, uint32_t first_index,
                                  uint32_t end_index) {
  withdraw_events([&](const Event& event) {
    return event.job->id == job && event.index >= first_index && event.index < end_index &&
           event.interruption_count == 0;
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

void TaskScheduler::dispatch_tasks() {
  const uint32_t first_position = end_position_;
  for (; !waiting_.empty() && !free_tasks_.empty() &&
         (queued_.empty() || end_position_ - queued_.front().position < TaskQueue::kCapacity);
       waiting_.pop_front(), free_tasks_.pop_back()) {
    Event& event = queued_.emplace_back(std::move(waiting_.front()));
    event.task = free_tasks_.back();
    event.position = end_position_++;
    event.running_time.reset();
    const SelectionJob& job = event.job->request;
    Task& task = queue_.get_task(event.task);
    task.event = job.first_event + event.index;
    task.location_offset = job.table_offset + event.index * sizeof(FragmentLocation);
    task.location_stride = job.event_count;
    task.source_count = job.source_count;
    task.run = job.run;
    task.is_exclusive =
        event.crash_count > 0 || event.interruption_count + 1 == kMaxInterruptionCount;
    task.state.store(TaskState::kQueued, std::memory_order_relaxed);
    queue_.write_position(event.position, event.task);
  }
  if (end_position_ != first_position) queue_.publish_tasks(end_position_);
}

void TaskScheduler::find_claimed_tasks() {
  for (; !queued_.empty(); queued_.pop_front()) {
    const std::optional<SlotIndex> slot = queue_.find_owner(queued_.front().position);
    if (!slot) return;
    TALVIK_ASSERT(*slot < has_claimed_.size(), "the selection overwrote the task queue: slot={}",
                  *slot);
    Event& event = claimed_.emplace_back(std::move(queued_.front()));
    event.slot = *slot;
    event.is_first_of_worker = !has_claimed_[*slot];
    has_claimed_[*slot] = true;
  }
}

size_t TaskScheduler::collect_verdicts(bool is_polled) {
  queue_.is_polled = is_polled;
  queue_.is_notified = false;
  find_claimed_tasks();
  const size_t verdict_count = std::erase_if(claimed_, [this](const Event& event) {
    const Task& task = queue_.get_task(event.task);
    if (task.state < TaskState::kDone) return false;
    Verdict verdict = read_verdict(event.task);
    if (event.is_first_of_worker && !verdict.error) {
      max_first_event_time_ = std::max(max_first_event_time_.value_or(0ns), task.selection_time);
    }
    results_.add_result(event.job, {event.index, std::move(verdict), false, task.selection_time});
    free_tasks_.push_back(event.task);
    return true;
  });
  dispatch_tasks();
  return verdict_count;
}

// The plug-in could write to all of this, so it is validated again.
Verdict TaskScheduler::read_verdict(TaskIndex index) {
  const Task& task = queue_.get_task(index);
  const size_t size = task.products_size;
  if (task.state != TaskState::kDone || size > kMaxProductsSize) return {.error = true};
  Verdict verdict{.fired_paths = list_fired_paths(task.path_bits, path_count_),
                  .products = Bytes(size)};
  if (!is_valid_path_list(verdict.fired_paths, 0, path_count_)) return {.error = true};
  if (size == 0) return verdict;
  const off_t offset = get_products_offset(index);
  const ssize_t read_size = pread(product_file_.get(), verdict.products.data(), size, offset);
  if (size > kMaxResidentProductsSize) {
    fallocate(product_file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset,
              kMaxProductsSize);
  }
  if (read_size != std::ssize(verdict.products) || !parse_products(verdict.products))
    return {.error = true};
  return verdict;
}

// A selection may initialize itself in its first event. If no first event ever ends, the selection
// probably hangs, so the extra time is granted with exponential back-off.
Duration TaskScheduler::get_timeout(const Event& event) const {
  if (!event.is_first_of_worker) return timeout_;
  if (max_first_event_time_)
    return timeout_ + std::min(2 * *max_first_event_time_, kInitializationTimeout);
  return timeout_ +
         (std::has_single_bit(first_event_timeout_count_ + 1) ? kInitializationTimeout : 0ns);
}

std::vector<SlotIndex> TaskScheduler::charge_running_time(Duration interval) {
  find_claimed_tasks();
  std::vector<SlotIndex> slots;
  for (Event& event : claimed_) {
    const TaskState state = queue_.get_task(event.task).state;
    if (state != TaskState::kRunning && state != TaskState::kCrashed) continue;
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
    const bool has_started = task.state != TaskState::kQueued;
    const bool was_alone = slots.count == 1 || task.is_exclusive;
    const bool has_crashed =
        task.state == TaskState::kCrashed || (has_started && was_alone && !exit.is_external);
    free_tasks_.push_back(event.task);
    if (event.is_timed_out) {
      if (event.is_first_of_worker) ++first_event_timeout_count_;
      fail_event(event, "it exceeded selection.timeout");
    } else if ((has_crashed && (++event.crash_count == kMaxCrashCount || !retries_crash)) ||
               (has_started && ++event.interruption_count == kMaxInterruptionCount)) {
      fail_event(event, "its worker ended with " + exit.description);
    } else {
      waiting_.push_front(std::move(event));
    }
  }
  claimed_.erase(first_lost, claimed_.end());
  std::fill_n(has_claimed_.begin() + slots.first, slots.count, false);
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
