#pragma once

#include <algorithm>

#include "wire/contact_messages.h"

namespace talvik {

/// Records for how long the manager, the trigger and the filters have each missed one readout.
class SourceContacts {
 public:
  /// Starts every timeout at `now`.
  explicit SourceContacts(Time now)
      : manager_time_(now), trigger_time_(now), filter_time_(now), started_time_(now) {}

  /// The readout has reported. `is_starting` means that its source has not begun the run.
  void handle_status(bool is_starting, Time now);
  void handle_trigger_contact(Time now) { trigger_time_ = now; }
  void handle_filter_contact(Time now);
  /// A filter's probe, one of those that it sends every `probe_interval`, has had no answer.
  void handle_filter_miss(Duration probe_interval, Time now);
  /// Filters report no contact with a readout that they do not probe, so their timeout then runs
  /// from its last status. Call it while they do not probe it, and when they begin to.
  void restart_filter_timeout() { handle_filter_contact(std::max(filter_time_, manager_time_)); }

  Duration get_manager_silence(Time now) const { return now - manager_time_; }
  Duration get_trigger_silence(Time now) const { return now - trigger_time_; }
  bool has_filter_contact_since_status() const { return filter_time_ > manager_time_; }
  bool has_filter_contact_within(Duration interval, Time now) const {
    return has_filter_contact_since_status() && now - filter_time_ <= interval;
  }
  /// True if no filter has reached the readout for `timeout`, and they have tried for half of it.
  bool is_missed_by_filters(Duration timeout, Time now) const;
  /// True if the manager has missed the readout for `timeout`, and the filters have tried as long.
  bool is_missed_by_all(Duration timeout, Time now) const {
    return get_manager_silence(now) > timeout && miss_duration_ >= timeout;
  }
  /// True if neither the manager nor any filter has reached the readout for `timeout`, or if it has
  /// reported for that long that its source has not started.
  bool has_failed(Duration timeout, Time now) const;
  /// True if the manager, the trigger or all filters have missed the readout for `timeout`.
  bool has_failed_path(Duration timeout, Time now) const;

 private:
  Time manager_time_;
  Time trigger_time_;
  Time filter_time_;
  Time started_time_;  // Since then, every report has had `is_starting_`.
  bool is_starting_ = false;
  std::optional<Time> miss_time_;  // Of the last miss, unless a filter has had contact since.
  Duration miss_duration_{};
};

}  // namespace talvik
