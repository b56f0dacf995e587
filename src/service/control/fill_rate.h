#pragma once

#include <cstdint>

#include "base/moving_average.h"

namespace talvik {

/// The rate at which a disk loses free space, in bytes per second. It holds its peak for a while,
/// so that an alarm does not flap under bursts of writes.
class FillRate {
 public:
  explicit FillRate(double bytes_per_s = 0) : peak_(bytes_per_s) {
    average_.add_sample(bytes_per_s, kWindowSeconds);  // One burst is no trend.
  }

  void add_sample(uint64_t free_before, uint64_t free_after, double interval_s) {
    average_.add_sample(
        (static_cast<double>(free_before) - static_cast<double>(free_after)) / interval_s,
        interval_s);
    peak_age_s_ += interval_s;
    const bool was_space_freed = free_after / 2 > free_at_peak_;
    if (average_.get_value() < peak_ && peak_age_s_ < kHoldSeconds && !was_space_freed) return;
    peak_ = average_.get_value();
    peak_age_s_ = 0;
    free_at_peak_ = free_after;
  }

  double get_value() const { return peak_; }

 private:
  static constexpr double kWindowSeconds = 30;
  static constexpr double kHoldSeconds = 600;

  MovingAverage average_{kWindowSeconds};
  double peak_;
  double peak_age_s_ = 0;
  uint64_t free_at_peak_ = UINT64_MAX;
};

}  // namespace talvik
