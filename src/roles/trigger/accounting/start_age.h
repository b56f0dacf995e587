#pragma once

#include "roles/common/run_time_bound.h"
#include "wire/trigger_control.h"

namespace talvik {

/// The time since the start of one run was committed.
class StartAge {
 public:
  /// `unix_epoch` is that of TriggerSettings.
  void add_sample(const TriggerControl& control, std::optional<Time> unix_epoch, Time now) {
    lower_bound_.add_sample(control.start_age, now);
    is_measured_ |= control.has_seen_start;
    // A run's identifier is the Unix time of its start command.
    if (unix_epoch && control.state.run_id < INT64_MAX / 2) {
      command_time_ = *unix_epoch + Duration(control.state.run_id);
    }
  }

  /// True if the age comes from a node that saw the commit.
  bool is_measured() const { return is_measured_; }
  Duration get_lower_bound(Time now) const { return lower_bound_.get_run_time(now).value_or(0ns); }

  /// If all managers and readouts have restarted since the commit, only the wall clock spans their
  /// outage.
  Duration estimate_age(Time now) const {
    const Duration wall_age = command_time_ && !is_measured_ ? now - *command_time_ : 0ns;
    const Duration lower_bound = get_lower_bound(now);
    return wall_age > lower_bound && wall_age < lower_bound + kMaxOutage ? wall_age : lower_bound;
  }

 private:
  // A longer one is more likely a wrong wall clock.
  static constexpr Duration kMaxOutage = 30min;

  RunTimeBound lower_bound_;
  bool is_measured_ = false;
  std::optional<Time> command_time_;
};

}  // namespace talvik
