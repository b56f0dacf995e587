#pragma once

#include <deque>

#include "plugin/task_ring.h"

namespace talvik {

/// The filter's side of a TaskRing. It splits jobs into tasks, collects their verdicts, and decides
/// which event to blame when the worker is lost. It has no I/O and no clock.
class TaskScheduler {
 public:
  TaskScheduler(TaskRing& ring, Duration timeout) : ring_(ring), timeout_(timeout) {}

  SelectionPool::JobId add_job(SelectionJob job, SelectionPool::Callback callback);
  void cancel_events(SelectionPool::JobId job, uint32_t first_index, uint32_t end_index);
  /// Moves waiting events into the ring. Call it only while a worker is ready.
  void dispatch_tasks();
  /// Records the verdicts of the tasks that have ended.
  void collect_verdicts();
  /// Runs the callbacks of the jobs with new results, which may call add_job and dispatch_tasks.
  void deliver_results(Time now);
  /// Charges `interval` to each running task. Returns true if the worker must be killed: a task has
  /// exceeded the timeout and no other task is still running.
  [[nodiscard]] bool charge_running_time(Duration interval);
  /// Empties the ring after the worker has exited, and fails or requeues each unfinished event.
  void recover_tasks(bool killed_externally);
  bool is_idle() const { return job_count_ == 0; }

 private:
  struct Job {
    SelectionJob request;
    SelectionPool::Callback callback;
    SelectionPool::JobId id = 0;
    std::vector<EventResult> results;  // Not delivered yet.
    size_t undecided_count = 0;
  };
  struct PendingEvent {
    std::shared_ptr<Job> job;  // Null once the event has a result.
    uint32_t verdict_index = 0;
    uint32_t attempt_count = 0;  // Finished attempts.
    Duration running_time{};     // Of the current attempt.
  };
  struct Group {
    uint32_t start_position = 0;
    std::vector<PendingEvent> events;
    bool isolated = false;  // No other task may run beside it.
  };

  void publish_group(std::deque<PendingEvent>& queue, size_t event_count, bool isolated);
  void record_verdict(const PendingEvent& event, Verdict verdict, Duration busy_time,
                      bool is_abandoned = false);
  void record_task_result(const PendingEvent& event, const Task& task);
  void fail_event(const PendingEvent& event, std::string_view reason);
  void recover_event(PendingEvent event, const Task& task, bool suspect, bool isolated);
  /// Calls `visitor(event, task)` for each event in the ring.
  template <class Visitor>
  void visit_tasks(Visitor visitor);

  TaskRing& ring_;
  Duration timeout_;
  std::deque<PendingEvent> waiting_events_;
  std::deque<PendingEvent> suspect_events_;  // Each runs alone, before any waiting event.
  std::deque<Group> groups_;                 // In the ring, by position.
  std::deque<std::shared_ptr<Job>> updated_jobs_;
  SelectionPool::JobId next_job_id_ = 0;
  uint32_t end_position_ = 0;
  size_t job_count_ = 0;
  bool draining_ = false;  // A task has timed out, so the worker gets no new ones.
};

}  // namespace talvik
