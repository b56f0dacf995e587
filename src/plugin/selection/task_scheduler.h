#pragma once

#include "base/moving_average.h"
#include "base/shared_memory.h"
#include "plugin/selection/initialization_timeout.h"
#include "plugin/selection/result_queue.h"
#include "plugin/selection/task_queue.h"

namespace talvik {

/// The slots of one worker process.
struct SlotRange {
  SlotIndex first = 0;
  SlotIndex count = 0;
  bool contains(SlotIndex slot) const { return slot >= first && slot < first + count; }
};

struct WorkerExit {
  /// Ended by a signal that usually comes from another process, such as SIGKILL.
  bool is_external = false;
  std::string description;
};

/// The filter's side of a TaskQueue. It makes a task of each event, collects the verdicts, and
/// decides what becomes of an event whose worker is lost. It has no clock and controls no process.
class TaskScheduler {
 public:
  static constexpr Duration kPollInterval = 1ms;

  /// See SelectionConfig for the timeouts. `results` must outlive the scheduler.
  TaskScheduler(uint32_t slot_count, Duration timeout, Duration conditions_timeout,
                Duration create_timeout, ResultQueue& results);
  TaskScheduler(const TaskScheduler&) = delete;
  TaskScheduler& operator=(const TaskScheduler&) = delete;
  /// Abandons every event without a result.
  ~TaskScheduler();

  int get_queue_descriptor() const { return memory_->get_descriptor(); }
  int get_product_descriptor() const { return product_file_.get(); }
  /// `is_asynchronous` is that of the StartReport.
  void set_selection(size_t path_count, bool is_asynchronous) {
    path_count_ = path_count;
    is_asynchronous_ = is_asynchronous;
  }
  void set_progress(RunProgress progress);
  /// Returns a function that blocks, for up to `conditions_timeout`, until each instance has heard
  /// that the run has ended. It may outlive the scheduler. It is null if none has to hear that,
  /// or if the run goes on.
  std::function<void()> create_run_end_wait() const;

  void add_job(const std::shared_ptr<SubmittedJob>& job);
  void cancel_events(SelectionPool::JobId job, uint32_t first_index, uint32_t end_index);
  void abandon_unclaimed_events();
  void collect_verdicts();
  /// While this is true, verdicts may come without a notification, and queued events may have no
  /// worker awake. Call collect_verdicts and wake_further_workers once per kPollInterval.
  bool is_polled() const { return is_polled_; }
  /// Wakes idle workers if an event has been queued since before the previous call, unless
  /// the others already claim events as fast as the queue allows.
  void wake_further_workers();
  /// Charges `interval` to each task that has been running since the previous call. Returns the
  /// slots whose task exceeds the timeout. That is not the event's fault if `is_exiting(slot)`.
  [[nodiscard]] std::vector<SlotIndex> charge_running_time(
      Duration interval, const std::function<bool(SlotIndex)>& is_exiting);
  /// True if an event has been running during a whole interval.
  bool has_charged_event() const;
  /// Fails or requeues the tasks of a worker that has ended. An event that crashed it for the first
  /// time is requeued only if `retries_crash`.
  void recover_tasks(SlotRange slots, const WorkerExit& exit, bool retries_crash);
  /// True once the queue has held a value that neither side writes. The workers and the scheduler
  /// must then be replaced.
  bool is_corrupt() const { return is_corrupt_; }
  /// Takes over the events of a `corrupt` scheduler. Each one that was in its queue runs alone, and
  /// fails if the queue is corrupt again.
  void adopt_events(TaskScheduler& corrupt);
  bool is_idle() const { return waiting_.empty() && queued_.empty() && claimed_.empty(); }

 private:
  struct Event {
    std::shared_ptr<SubmittedJob> job;
    uint32_t index = 0;
    uint8_t interruption_count = 0;
    uint8_t crash_count = 0;
    bool runs_alone = false;
    // Unless it is 0, the event is suspected of having ended an asynchronous worker. It then shares
    // the queue only with the events of that group.
    uint32_t suspect_group = 0;
    // The other members describe the current attempt.
    TaskIndex task = 0;
    uint32_t position = 0;
    uint64_t input_checksum = 0;
    SlotIndex slot = 0;
    bool is_timed_out = false;
    bool is_loading = false;  // At the last charge. Its `running_time` is then that of the load.
    Duration claim_time{};    // For which its position had an owner, and its task was still queued.
    std::optional<Duration> running_time;  // Since the first charge that found it running.
  };

  void withdraw_events(const std::function<bool(const Event&)>& predicate);
  bool can_dispatch(const Event& event) const;
  void dispatch_tasks();
  void wake_workers(uint32_t task_count);
  bool needs_polling() const;
  void find_claimed_tasks();
  /// Returns `std::nullopt` if the result is corrupt.
  std::optional<EventResult> read_result(const Event& event);
  void handle_corruption();
  size_t count_started_events(std::span<const Event> events) const;
  /// Sorts the `lost` events of an asynchronous worker into suspect groups, unless the guilty one
  /// is known.
  void isolate_suspects(std::span<Event> lost);
  Duration get_timeout(const Event& event) const;
  void fail_event(const Event& event, std::string_view reason);
  void abandon_event(const Event& event);

  Duration timeout_;
  Duration conditions_timeout_;
  ResultQueue& results_;
  std::shared_ptr<SharedMemory> memory_;
  TaskQueue& queue_;
  FileDescriptor product_file_;
  size_t path_count_ = 0;
  bool is_asynchronous_ = false;
  uint32_t last_suspect_group_ = 0;
  RunNumber last_run_ = 0;     // The highest of any job.
  std::deque<Event> waiting_;  // They have no task yet.
  std::deque<Event> queued_;   // By position.
  std::vector<Event> claimed_;
  std::vector<TaskIndex> free_tasks_;
  uint32_t end_position_ = 0;
  uint32_t claim_position_ = 0;         // The queue's, when it was last read.
  uint32_t polled_end_position_ = 0;    // `end_position_` at the last wake_further_workers.
  uint32_t polled_claim_position_ = 0;  // Likewise.
  uint32_t deferred_wakeup_count_ = 0;  // Omitted since the queue was last empty.
  uint32_t further_wakeup_count_ = 1;   // Doubles while events stay queued.
  bool is_polled_ = false;
  bool is_corrupt_ = false;
  MovingAverage selection_seconds_{256, 1};
  InitializationTimeout initialization_;
};

}  // namespace talvik
