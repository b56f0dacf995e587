#pragma once

#include <condition_variable>
#include <deque>

#include "plugin/worker/end_notifier.h"
#include "plugin/worker/task_consumer.h"

namespace talvik {

/// Runs a selection that has `submit`: one instance has the events of all slots, and its threads
/// publish their results. A batch is whatever has arrived since the previous call, so a selection
/// that blocks in `submit` gets larger ones.
class BatchRunner {
 public:
  /// The references must outlive it.
  BatchRunner(const WorkerSetup& setup, TaskConsumer& consumer, Selector& selector);

  /// Keeps up to `slot_count` events in the selection until the process is killed.
  [[noreturn]] void run_slots(size_t slot_count);

 private:
  class PendingEvent final : public AsynchronousOutput {
   public:
    explicit PendingEvent(BatchRunner& runner)
        : output(runner.selector_.create_output(this)), runner_(runner) {}

    void complete_event(int status) override { runner_.complete_event(*this, status); }
    void set_current(bool is_current) override {
      runner_.consumer_.set_current_task(is_current ? &task : nullptr);
    }

    ClaimedTask task;
    talvik_event input{};
    EventOutput output;
    std::string conditions_version;
    std::atomic<bool> is_submitted = false;

   private:
    BatchRunner& runner_;
  };

  /// Blocks until a slot is free, and then fills the free ones from the queue.
  void claim_tasks(size_t slot_count);
  /// Takes the first events of `claimed_` that share their conditions.
  void submit_batch();
  void complete_event(PendingEvent& event, int status);
  void publish_result(PendingEvent& event, std::string error);

  const WorkerSetup& setup_;
  TaskConsumer& consumer_;
  Selector& selector_;
  EndNotifier notifier_;
  std::deque<PendingEvent> events_;    // It only grows, so their addresses are stable.
  std::deque<PendingEvent*> claimed_;  // Not yet submitted.
  std::atomic<size_t> uncollected_size_ = 0;
  std::mutex mutex_;
  std::condition_variable slot_freed_;
  std::deque<PendingEvent*> free_events_;  // Guarded by `mutex_`; the longest unused first.
};

}  // namespace talvik
