#pragma once

#include <algorithm>
#include <optional>

#include "base/types.h"

namespace talvik {

/// The most by which two clocks diverge in `interval`: 500 ppm, the limit of NTP's slewing.
constexpr Duration get_max_drift(Duration interval) { return interval / 2000; }

/// Keeps the trigger's run clock on another process's clock. A sample may have waited for any time,
/// so it is only a lower bound, and the highest one is the best.
class RunTimeBound {
 public:
  void add_sample(std::optional<Duration> run_time, Time now) {
    if (!run_time) return;
    const Time origin = now - *run_time;
    origin_ = origin_ ? std::min(origin, *origin_ + get_max_drift(now - sample_time_)) : origin;
    sample_time_ = now;
  }

  /// Unset without a sample.
  std::optional<Duration> get_run_time(Time now) const {
    return origin_ ? std::optional(now - *origin_) : std::nullopt;
  }

  /// A value that the run clock has passed at any drift. Unset without a sample.
  std::optional<Duration> get_passed_time(Time now) const {
    return get_run_time(now - get_max_drift(now - sample_time_));
  }

  /// A time from which `get_passed_time` is at least `run_time`; kNever without a sample.
  Time get_passing_time(Duration run_time) const {
    if (!origin_) return kNever;
    const Time time = *origin_ + run_time;
    return time + 2 * get_max_drift(std::max(time - sample_time_, 0ns));
  }

 private:
  std::optional<Time> origin_;
  Time sample_time_;
};

}  // namespace talvik
