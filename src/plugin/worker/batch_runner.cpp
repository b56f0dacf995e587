#include "plugin/worker/batch_runner.h"

#include <fmt/core.h>

#include "plugin/worker/kill_timer.h"

namespace talvik {
namespace {

// The one that claims the tasks of all slots.
constexpr SlotIndex kClaimingSlot = 0;
// An output rests for so many events, so that a second `complete` does not decide another event.
constexpr size_t kMinFreeEventCount = 1024;

}  // namespace

BatchRunner::BatchRunner(const WorkerSetup& setup, TaskConsumer& consumer, Selector& selector)
    : setup_(setup),
      consumer_(consumer),
      selector_(selector),
      notifier_(selector, consumer.get_queue(), kClaimingSlot, setup.end_timeout) {}

void BatchRunner::run_slots(size_t slot_count) {
  consumer_.prepare_thread();
  while (true) {
    notifier_.check_progress();
    if (const size_t size = uncollected_size_; consumer_.limit_uncollected_size(size))
      uncollected_size_ -= size;
    claim_tasks(slot_count);
    if (claimed_.empty()) {
      consumer_.wait_for_task(notifier_.has_open_run());
    } else {
      submit_batch();
    }
  }
}

void BatchRunner::claim_tasks(size_t slot_count) {
  std::unique_lock lock(mutex_);
  const auto has_free_slot = [&] { return events_.size() - free_events_.size() < slot_count; };
  if (claimed_.empty()) slot_freed_.wait(lock, has_free_slot);
  while (has_free_slot()) {
    if (free_events_.size() <= kMinFreeEventCount)
      free_events_.push_front(&events_.emplace_back(*this));
    if (!consumer_.claim_task(kClaimingSlot, free_events_.front()->task)) return;
    claimed_.push_back(free_events_.front());
    free_events_.pop_front();
  }
}

void BatchRunner::submit_batch() {
  PendingEvent& first = *claimed_.front();
  const talvik_event context = first.task.event;
  notifier_.add_event(context);
  first.task.start_time = get_monotonic_time();
  if (selector_.needs_conditions(context) &&
      !consumer_.call_plugin(first.task, TaskState::kLoading,
                             [&] { return selector_.load_conditions(context); })) {
    claimed_.pop_front();
    first.conditions_version.clear();
    return publish_result(first, selector_.get_last_error());
  }
  consumer_.exit_if_overwritten(first.task);
  const Time now = get_monotonic_time();
  std::vector<const talvik_event*> events;
  std::vector<talvik_selection_output*> outputs;
  std::erase_if(claimed_, [&](PendingEvent* event) {
    ClaimedTask& task = event->task;
    if (task.event.run != context.run || task.event.luminosity_block != context.luminosity_block)
      return false;
    task.start_time = now;
    event->conditions_version = selector_.get_conditions_version();
    consumer_.set_conditions_version(task, event->conditions_version);
    event->is_submitted = true;
    event->input = selector_.get_plugin_event(task.event);
    events.push_back(&event->input);
    outputs.push_back(event->output.begin_event(task.result.path_bits));
    consumer_.set_state(task, TaskState::kRunning);
    return true;
  });
  const KillTimer timer(setup_.submit_timeout);
  consumer_.get_protection().call_protected(now, [&] {
    selector_.submit_events(events, outputs);
    return true;
  });
}

// It runs on any thread of the selection.
void BatchRunner::complete_event(PendingEvent& event, int status) {
  if (!event.is_submitted.exchange(false)) {
    std::fputs("the selection has completed an event twice, so its worker exits\n", stderr);
    _exit(EXIT_FAILURE);
  }
  consumer_.get_protection().call_unprotected([&] {
    consumer_.exit_if_overwritten(event.task);
    publish_result(event, event.output.end_event(status));
  });
}

void BatchRunner::publish_result(PendingEvent& event, std::string error) {
  uncollected_size_ += consumer_.publish_result(event.task, event.output, event.conditions_version,
                                                std::move(error));
  consumer_.notify_of_result();
  event.output.release_large_buffers();
  const std::lock_guard lock(mutex_);
  free_events_.push_back(&event);
  slot_freed_.notify_one();
}

}  // namespace talvik
