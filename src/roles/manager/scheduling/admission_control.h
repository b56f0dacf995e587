#pragma once

#include <optional>

#include "base/types.h"

namespace talvik {

/// Bounds what the cluster asks of the manager's link and processor by what they deliver
/// (docs/internals/scheduling.md, journal/overload-of-manager.md).
///
/// It measures the *queue delay*: the part of a round trip that all peers share, which is therefore
/// the manager's own. While that delay stands, or a thread is saturated, the manager is
/// *overloaded*. It then stretches the periodic messages, and admits events at the rate that keeps
/// the queue short.
class AdmissionControl {
 public:
  /// The queue that an overloaded manager keeps is a fifth of `latency_limit`.
  explicit AdmissionControl(Duration latency_limit)
      : min_target_delay_(latency_limit / 5), target_delay_(min_target_delay_) {}

  /// A message has arrived that a filter dated `echo_time` on the manager's clock.
  void add_echo(Time echo_time, Time now) { record_echo(echo_time, Duration::max(), now); }
  /// The same for the trigger. Outside an overload, its echo can only lower the queue delay.
  void add_trigger_echo(Time echo_time, Time now);
  void add_verdicts(size_t event_count) { interval_.event_count += event_count; }
  /// Call it periodically. `utilization` is that of the manager's busiest thread. No overload
  /// begins without `has_late_events`, because it costs latency.
  void update_state(double utilization, bool has_late_events, Time now);

  bool is_overloaded() const { return event_rate_.has_value(); }
  /// True if the queue is far above its target, so that a message that can wait should do so.
  bool is_congested() const { return queue_delay_ > 2 * target_delay_; }
  /// The factor on the intervals between periodic messages. It is 1 without a recent overload.
  double get_interval_factor() const { return interval_factor_; }
  /// How late a single message may be because of the queue, and of the losses in it. Only a message
  /// that arrives can raise it.
  Duration get_allowance() const;

  /// Returns the earliest time for the next assignment. A time after `now` counts as a deferral.
  Time request_admission(Time now);
  void add_assignment(uint32_t event_count, Time now);
  /// The events that the manager will admit within `duration`; 0 unless it is overloaded.
  double count_admitted_events(Duration duration) const {
    return event_rate_.value_or(0) * to_seconds(duration);
  }

 private:
  struct Interval {
    Time start_time;
    Duration min_delay = Duration::max();
    Duration delay_sum{};
    int64_t echo_count = 0;
    uint64_t event_count = 0;
    bool has_deferral = false;
    bool is_saturated = true;
    bool has_late_events = true;
  };
  /// Since `time`, the queue delay has stayed above its target and near `delay`.
  struct Plateau {
    Time time;
    Duration delay{};
    double verdict_rate = 0;  // At `time`.
    bool is_flat = true;
  };

  void record_echo(Time echo_time, Duration max_queue_delay, Time now);
  void end_interval(double seconds, Time now);
  double compute_event_rate(Duration mean_delay, double seconds) const;
  void update_target(Duration mean_delay, Time now);

  Duration min_target_delay_;
  Duration target_delay_;
  Time echo_time_;  // The latest of all.
  Duration path_delay_ = min_target_delay_;
  Duration queue_delay_{};
  Interval interval_;
  Duration min_delay_{};   // Of the last interval.
  Duration peak_delay_{};  // Of the standing queue. It decays.
  double verdict_rate_ = 0;
  int saturation_count_ = 0;  // Of the intervals in a row.
  Plateau plateau_;

  std::optional<double> event_rate_;
  Time admission_time_;
  Time overload_end_time_;
  double interval_factor_ = 1;
  Time stretch_time_;  // When it last grew.
};

}  // namespace talvik
