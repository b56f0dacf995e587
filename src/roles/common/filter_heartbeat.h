#pragma once

#include <algorithm>

#include "base/types.h"

namespace talvik {

/// Schedules a filter's FilterStatus messages. In a large farm they would be most of the manager's
/// load, so each is sent as late as the manager allows (journal/control-headroom.md).
class FilterHeartbeat {
 public:
  FilterHeartbeat(uint16_t filter_count, Duration hedge_timeout)
      : busy_interval_(
            std::max<Duration>(25ms, std::min<Duration>(filter_count * 30us, hedge_timeout / 2))) {}

  void record_status(Time now) { status_time_ = contact_time_ = now; }
  /// The manager also restarts `hedge_timeout` with a report, and with the Assignment of
  /// a filter that holds no block.
  void record_contact(Time time) { contact_time_ = std::max(contact_time_, time); }

  /// `has_change` means that the next status may tell the manager more than that the filter lives.
  Time get_due_time(bool holds_block, bool has_change) const {
    if (has_change) return status_time_ + busy_interval_;
    return std::min(status_time_ + kIdleInterval,
                    holds_block ? contact_time_ + busy_interval_ : kNever);
  }
  /// True if the idle heartbeat is due soon, so that a filter which is awake anyway should send it.
  bool is_due_soon(Time now) const { return now >= status_time_ + kIdleInterval / 2; }

 private:
  // Longer than the interval of the ManagerStatus messages, which the heartbeat then answers.
  static constexpr Duration kIdleInterval = 1250ms;

  Duration busy_interval_;
  Time status_time_;
  Time contact_time_;
};

}  // namespace talvik
