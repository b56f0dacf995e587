#include "plugin/task_scheduler.h"

#include "base/log.h"

#include <algorithm>

namespace talvik {
namespace {

/// The last attempt runs alone, so whatever ends it is caused by the event or is not transient.
constexpr uint32_t kMaxAttemptCount = 3;
/// The ring holds several groups, so that the worker runs while the filter refills it.
constexpr size_t kMaxGroupSize = TaskRing::kCapacity / 2;

}  // namespace

template <class Visitor>
void TaskScheduler::visit_tasks(Visitor visitor) {
  for (Group& group : groups_) {
    uint32_t position = group.start_position;
    for (PendingEvent& event : group.events) {
      Task& task = ring_.get_task(position++);
      if (event.job) visitor(event, task);
    }
  }
}

SelectionPool::JobId TaskScheduler::add_job(SelectionJob job, SelectionPool::Callback callback) {
  const size_t event_count = job.event_indices.size();
  const auto state = std::make_shared<Job>(
      Job{std::move(job), std::move(callback), next_job_id_++, {}, event_count});
  for (uint32_t index = 0; index < event_count; ++index) waiting_events_.push_back({state, index});
  ++job_count_;
  return state->id;
}

void TaskScheduler::cancel_events(SelectionPool::JobId job, uint32_t first_index,
                                  uint32_t end_index) {
  const auto is_cancelled = [&](const PendingEvent& event) {
    const uint32_t index = event.job->request.event_indices[event.verdict_index];
    return event.job->id == job && index >= first_index && index < end_index &&
           event.attempt_count == 0;
  };
  visit_tasks([&](const PendingEvent& event, Task& task) {
    TaskState queued = TaskState::kQueued;
    if (is_cancelled(event)) task.state.compare_exchange_strong(queued, TaskState::kCancelled);
  });
  std::erase_if(waiting_events_, [&](const PendingEvent& event) {
    if (!is_cancelled(event)) return false;
    record_verdict(event, {}, {}, true);
    return true;
  });
}

void TaskScheduler::dispatch_tasks() {
  if (draining_) return;
  if (groups_.empty() && !suspect_events_.empty()) publish_group(suspect_events_, 1, true);
  while (!waiting_events_.empty() && (groups_.empty() || !groups_.front().isolated)) {
    const auto& job = waiting_events_.front().job;
    size_t event_count = 1;
    while (event_count < std::min(waiting_events_.size(), kMaxGroupSize) &&
           waiting_events_[event_count].job == job) {
      ++event_count;
    }
    const uint32_t used = groups_.empty() ? 0 : end_position_ - groups_.front().start_position;
    if (used + event_count > TaskRing::kCapacity) break;
    publish_group(waiting_events_, event_count, false);
  }
}

void TaskScheduler::publish_group(std::deque<PendingEvent>& queue, size_t event_count,
                                  bool isolated) {
  Group& group = groups_.emplace_back(Group{.start_position = end_position_, .isolated = isolated});
  group.events.reserve(event_count);
  for (; group.events.size() < event_count; queue.pop_front()) {
    const PendingEvent& event = group.events.emplace_back(std::move(queue.front()));
    const SelectionJob& job = event.job->request;
    const uint32_t event_index = job.event_indices[event.verdict_index];
    new (&ring_.get_task(end_position_++))
        Task{.event = job.first_event + event_index,
             .location_offset = job.table_offset + event_index * sizeof(FragmentLocation),
             .location_stride = job.event_count,
             .source_count = job.source_count,
             .run = job.run};
  }
  ring_.publish_tasks(end_position_);
}

void TaskScheduler::collect_verdicts() {
  ring_.get_notification_flag() = false;
  visit_tasks([this](PendingEvent& event, const Task& task) {
    if (task.state < TaskState::kDone) return;
    record_task_result(event, task);
    event.job.reset();
  });
  const auto is_pending = [](const PendingEvent& event) { return event.job != nullptr; };
  while (!groups_.empty() && std::ranges::none_of(groups_.front().events, is_pending)) {
    groups_.pop_front();
  }
}

void TaskScheduler::record_task_result(const PendingEvent& event, const Task& task) {
  record_verdict(event, {task.paths, task.state == TaskState::kFailed}, task.busy_time,
                 task.state == TaskState::kSkipped || task.state == TaskState::kCancelled);
}

void TaskScheduler::record_verdict(const PendingEvent& event, Verdict verdict, Duration busy_time,
                                   bool is_abandoned) {
  Job& job = *event.job;
  if (job.results.empty()) updated_jobs_.push_back(event.job);
  job.results.push_back(
      {job.request.event_indices[event.verdict_index], verdict, is_abandoned, busy_time});
}

void TaskScheduler::fail_event(const PendingEvent& event, std::string_view reason) {
  const SelectionJob& job = event.job->request;
  spdlog::warn("selection_error on run={} event={} after {} attempts: {}", job.run,
               job.first_event + job.event_indices[event.verdict_index], event.attempt_count,
               reason);
  record_verdict(event, {.error = true}, {});
}

void TaskScheduler::deliver_results(Time now) {
  while (!updated_jobs_.empty()) {
    const std::shared_ptr<Job> job = std::move(updated_jobs_.front());
    updated_jobs_.pop_front();
    const std::vector<EventResult> results = std::exchange(job->results, {});
    job->undecided_count -= results.size();
    if (job->undecided_count == 0) --job_count_;
    job->callback(results, now);
  }
}

bool TaskScheduler::charge_running_time(Duration interval) {
  bool timed_out = false;
  bool healthy_task_running = false;
  visit_tasks([&](PendingEvent& event, const Task& task) {
    if (task.state != TaskState::kRunning) return;
    // The task may have started just now, so its first interval does not count.
    event.running_time += interval;
    (event.running_time - interval >= timeout_ ? timed_out : healthy_task_running) = true;
  });
  if (timed_out && !draining_) ring_.withdraw_tasks();
  draining_ |= timed_out;
  return draining_ && !healthy_task_running;
}

void TaskScheduler::recover_tasks(bool killed_externally) {
  bool crash_attributed = false;
  visit_tasks([&](const PendingEvent&, const Task& task) {
    crash_attributed |= task.state == TaskState::kCrashed;
  });
  const bool all_suspect = !killed_externally && !crash_attributed;
  const bool isolated = !groups_.empty() && groups_.front().isolated;
  std::deque<PendingEvent> later_events = std::exchange(waiting_events_, {});
  visit_tasks([&](PendingEvent& event, const Task& task) {
    const bool suspect = all_suspect || task.state == TaskState::kCrashed;
    recover_event(std::move(event), task, suspect, isolated);
  });
  std::ranges::move(later_events, std::back_inserter(waiting_events_));
  groups_.clear();
  ring_.withdraw_tasks();
  draining_ = false;
}

void TaskScheduler::recover_event(PendingEvent event, const Task& task, bool suspect,
                                  bool isolated) {
  const TaskState state = task.state;
  if (state >= TaskState::kDone || state == TaskState::kCancelled) {
    record_task_result(event, task);
    return;
  }
  const bool started = state != TaskState::kQueued;
  event.attempt_count += started ? 1 : 0;
  if (std::exchange(event.running_time, {}) > timeout_ && draining_) {
    fail_event(event, "it exceeded selection.timeout");
  } else if (started && event.job->request.is_speculative) {
    record_verdict(event, {}, {}, true);
  } else if (started && isolated && (suspect || event.attempt_count >= kMaxAttemptCount)) {
    fail_event(event, "the worker died while it ran this event alone");
  } else if (isolated || (started && (suspect || event.attempt_count + 1 >= kMaxAttemptCount))) {
    suspect_events_.push_back(std::move(event));
  } else {
    waiting_events_.push_back(std::move(event));
  }
}

}  // namespace talvik
