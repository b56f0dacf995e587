#pragma once

#include <deque>

#include "base/moving_average.h"
#include "plugin/interface/selection_pool.h"

namespace talvik {

/// This filter's slots as its pool uses them, for guests and for its own events. While they are
/// stalled, it abandons the events that wait for one.
class LocalSlots {
 public:
  /// A stall takes at least `min_stall_time`, and `latency_limit` before the first verdicts.
  /// `selection` must outlive it.
  LocalSlots(Duration min_stall_time, Duration latency_limit, SelectionPool& selection);

  /// As SelectionPool::submit, for a job of one event.
  void submit_event(SelectionJob job, std::function<void(const EventResult&, Time now)> callback);
  /// Returns the time of the next call.
  Time advance(Time now);

  /// True while every slot is in an unusually long event.
  bool is_stalled() const { return is_stalled_; }
  SelectionPool& get_selection() const { return selection_; }

 private:
  Duration min_stall_time_;
  SelectionPool& selection_;
  MovingAverage selection_seconds_;
  size_t event_count_ = 0;
  std::deque<SelectionPool::JobId> queued_jobs_;  // They have probably not started.
  std::optional<Time> full_time_;                 // No slot has been free since then.
  bool is_stalled_ = false;
};

}  // namespace talvik
