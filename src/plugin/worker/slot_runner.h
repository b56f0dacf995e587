#pragma once

#include <mutex>
#include <shared_mutex>

#include "plugin/worker/task_consumer.h"

namespace talvik {

/// Runs a selection that has `select`: each slot has an instance, and one event at a time.
class SlotRunner {
 public:
  /// `setup.thread_count` threads will call run_slot. The references must outlive it.
  SlotRunner(const WorkerSetup& setup, TaskConsumer& consumer)
      : setup_(setup), consumer_(consumer) {}

  /// Selects the events of the queue until the process is killed.
  [[noreturn]] void run_slot(SlotIndex slot, Selector& selector);

 private:
  /// Returns the size of the products and fills that it has written.
  size_t run_task(ClaimedTask& task, Selector& selector);

  const WorkerSetup& setup_;
  TaskConsumer& consumer_;
  std::shared_mutex task_mutex_;  // An exclusive task holds it alone.
  std::mutex entry_mutex_;        // Keeps other tasks from starving an exclusive one.
};

}  // namespace talvik
