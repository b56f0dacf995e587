#include "plugin/worker/slot_runner.h"

#include "plugin/worker/end_notifier.h"
#include "plugin/worker/exit_guard.h"

namespace talvik {

void SlotRunner::run_slot(SlotIndex slot, Selector& selector) {
  consumer_.prepare_thread();
  if (setup_.thread_count > 1) guard_thread_exit();
  EndNotifier notifier(selector, consumer_.get_queue(), slot, setup_.end_timeout);
  ClaimedTask task;
  size_t uncollected_size = 0;
  while (true) {
    notifier.check_progress();
    if (!consumer_.claim_task(slot, task)) {
      consumer_.wait_for_task(notifier.has_open_run());
      continue;
    }
    notifier.add_event(task.event);
    uncollected_size += run_task(task, selector);
    if (consumer_.limit_uncollected_size(uncollected_size)) {
      uncollected_size = 0;
    } else {
      consumer_.notify_of_result();
    }
  }
}

size_t SlotRunner::run_task(ClaimedTask& task, Selector& selector) {
  std::unique_lock exclusive_lock(task_mutex_, std::defer_lock);
  std::shared_lock shared_lock(task_mutex_, std::defer_lock);
  if (setup_.thread_count > 1) {
    const std::lock_guard entry_lock(entry_mutex_);
    task.is_exclusive ? exclusive_lock.lock() : shared_lock.lock();
  }
  task.start_time = get_monotonic_time();
  if (!selector.needs_conditions(task.event) ||
      consumer_.call_plugin(task, TaskState::kLoading,
                            [&] { return selector.load_conditions(task.event); })) {
    consumer_.set_conditions_version(task, selector.get_conditions_version());
    consumer_.call_plugin(task, TaskState::kRunning,
                          [&] { return selector.call_select(task.event, task.result.path_bits); });
  }
  return consumer_.publish_result(task, selector.get_output(), selector.get_conditions_version(),
                                  selector.get_last_error());
}

}  // namespace talvik
