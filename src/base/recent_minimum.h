#pragma once

#include <cmath>

#include "base/types.h"

namespace talvik {

/// The smallest recent sample. An old sample counts twice as much after each `doubling_time`, so
/// the value follows a lasting rise and ignores a brief one. Samples must be positive.
class RecentMinimum {
 public:
  explicit RecentMinimum(Duration doubling_time) : doubling_time_(doubling_time) {}

  /// Returns true if `sample` is the new minimum.
  bool add_sample(double sample, Time now) {
    if (has_samples() &&
        sample > value_ * std::exp2(to_seconds(now - time_) / to_seconds(doubling_time_))) {
      return false;
    }
    value_ = sample;
    time_ = now;
    return true;
  }

  /// 0 until the first sample.
  double get_value() const { return value_; }
  bool has_samples() const { return value_ > 0; }

 private:
  Duration doubling_time_;
  double value_ = 0;
  Time time_;
};

}  // namespace talvik
