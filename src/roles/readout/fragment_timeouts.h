#pragma once

#include <deque>
#include <optional>

#include "base/types.h"

namespace talvik {

/// Decides how long a readout waits for its source. The timeouts run only while the readout is
/// reading: not while it is paused, or lends the source no buffer. `source_timeout` runs from an
/// event's trigger or from the source's last progress, whichever is later, so that a slow source
/// uses up its credit and loses nothing.
class FragmentTimeouts {
 public:
  FragmentTimeouts(Duration source_timeout, Duration gap_timeout, EventNumber first_event)
      : triggered_{source_timeout, first_event, first_event},
        overtaken_{gap_timeout, first_event, first_event} {}

  /// The time for which the readout has been reading.
  Duration get_clock() const { return clock_; }
  /// The lower events are known to have been triggered.
  EventNumber get_triggered_end() const { return triggered_.started_end; }
  /// The source has delivered this event, and so should have delivered the lower ones.
  EventNumber get_overtaken_end() const { return overtaken_.started_end; }
  /// The `source_timeout` of the lower events has passed.
  EventNumber get_overdue_end() const { return triggered_.expired_end; }
  /// The lower events are overdue, or were overtaken more than `gap_timeout` ago.
  EventNumber get_expired_end() const {
    return std::max(triggered_.expired_end, overtaken_.expired_end);
  }
  /// True if the source has owed several fragments, and delivered none, for over `source_timeout`.
  bool is_source_silent() const { return silence_deadline_ && clock_ >= *silence_deadline_; }
  size_t count_deadlines() const {
    return triggered_.deadlines.size() + overtaken_.deadlines.size();
  }

  /// Adds the time since the last call, if `was_reading` during it.
  void advance_clock(bool was_reading, Time now);
  /// Starts `source_timeout` below `end_event`. `missing_count` of the new events lack a fragment.
  void mark_triggered(EventNumber end_event, uint64_t missing_count);
  /// Starts `gap_timeout` below `end_event`.
  void mark_overtaken(EventNumber end_event) { overtaken_.start_timeout(end_event, clock_); }
  /// Records that the source has delivered a fragment, and still owes `missing_count`.
  void mark_delivery(uint64_t missing_count);
  /// Records that the source has delivered the fragment of the pending `event`. `is_newest` means
  /// that it has delivered no later one.
  void mark_progress(EventNumber event, bool is_newest);
  /// Applies the timeouts that have passed. Call it only when the source has no input left.
  void expire_events();

 private:
  struct TimeoutQueue {
    void start_timeout(EventNumber end_event, Duration clock);
    void expire_events(Duration clock);

    Duration timeout;
    EventNumber started_end;
    EventNumber expired_end;
    EventNumber passed_end = expired_end;  // The deadlines of the lower events have passed.
    std::deque<std::pair<Duration, EventNumber>> deadlines;
    Duration progress_clock{};  // Nothing expires within `timeout` of it.
  };

  void add_missing(uint64_t count);

  TimeoutQueue triggered_;
  TimeoutQueue overtaken_;
  Duration clock_{};
  std::optional<Time> clock_time_;
  uint64_t missing_count_ = 0;  // Since the last delivery.
  std::optional<Duration> silence_deadline_;
};

}  // namespace talvik
