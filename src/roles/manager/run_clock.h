#pragma once

#include <deque>

#include "roles/common/run_time_bound.h"
#include "wire/trigger_messages.h"

namespace talvik {

/// Relates the manager's clock to the trigger's run clock, without synchronized clocks.
class RunClock {
 public:
  void handle_status(const TriggerStatus& status, Time now);
  /// For a standby, which reads `entry` at `now`. `is_recent` if it has only just been committed.
  void handle_entry(const LedgerEntry& entry, bool is_recent, Time now);
  void release_below(EventNumber event);

  /// A value that the run clock had not passed at `time`. Unset until the trigger has answered.
  std::optional<Duration> get_upper_bound(Time time) const;
  std::optional<Duration> get_lower_bound(Time time) const {
    return lower_bound_.get_run_time(time);
  }
  /// The time since `event` was triggered, to within a tick; 0 if it has not been.
  Duration get_event_age(EventNumber event, Time now) const;

 private:
  struct Sample {
    EventNumber end_event;
    Time time;
  };

  uint64_t incarnation_ = 0;
  std::optional<Duration> offset_;  // An upper bound of the run clock minus the manager's clock.
  Time offset_time_;
  RunTimeBound lower_bound_;
  std::optional<std::pair<uint64_t, Time>> recent_entry_;  // Its sequence, and when it was read.
  std::deque<Sample> samples_;
};

}  // namespace talvik
