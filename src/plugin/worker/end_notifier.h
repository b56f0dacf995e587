#pragma once

#include <set>

#include "plugin/selection/task_queue.h"

namespace talvik {

/// Tells one instance of a selection, at most once, of the end of each luminosity block and run of
/// which it has had an event.
class EndNotifier {
 public:
  /// The process is killed if a call into `selector` exceeds `timeout`. The references must outlive
  /// the notifier.
  EndNotifier(Selector& selector, TaskQueue& queue, SlotIndex slot, Duration timeout)
      : selector_(selector), queue_(queue), slot_(slot), timeout_(timeout) {}

  /// True from an event of a run until the end of that run has been told.
  bool has_open_run() const { return run_ != 0; }
  /// Call it before the selection of each event. An event of a later run ends the open one.
  void add_event(const talvik_event& event);
  /// Call it between events.
  void check_progress() {
    if (has_open_run()) handle_progress(queue_.progress);
  }

 private:
  void handle_progress(RunProgress progress);
  void call_selector(const std::function<void()>& function) const;

  Selector& selector_;
  TaskQueue& queue_;
  SlotIndex slot_;
  Duration timeout_;
  RunProgress progress_;
  RunNumber run_ = 0;  // The open one.
  std::set<uint32_t> open_blocks_;
};

}  // namespace talvik
