#pragma once

#include <deque>

#include "protocol/messages.h"

namespace talvik {

/// Relates the manager's clock to the trigger's run clock, without synchronized clocks.
class RunClock {
 public:
  void handle_status(const TriggerStatus& status, Time now);
  /// A standby's estimate: the run clock had passed `run_time` at `now`.
  void set_lower_bound(Duration run_time, Time now);
  void release_below(EventNumber event);

  /// A value that the run clock had not passed at `time`. Unset until the trigger has answered.
  std::optional<Duration> get_upper_bound(Time time) const;
  std::optional<Duration> get_estimate(Time time) const;
  /// The time since `event` was triggered, to within a tick; 0 if it has not been.
  Duration get_event_age(EventNumber event, Time now) const;

 private:
  struct Sample {
    EventNumber end_event;
    Time time;
  };

  uint64_t incarnation_ = 0;
  std::optional<Duration> offset_;  // The run clock minus the manager's clock.
  bool is_upper_bound_ = false;
  Time offset_time_;
  std::deque<Sample> samples_;
};

}  // namespace talvik
