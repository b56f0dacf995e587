#pragma once

#include <algorithm>

namespace talvik {

/// The mean of all samples until there are `window` of them, and an exponential moving average over
/// about `window` samples from then on.
class MovingAverage {
 public:
  /// `initial_value` is the value until the first sample.
  explicit MovingAverage(double window, double initial_value = 0)
      : window_(window), value_(initial_value) {}

  /// Adds `count` samples whose mean is `sample`.
  void add_sample(double sample, double count = 1) {
    if (count <= 0) return;
    sample_count_ = std::min(sample_count_, window_ - 1) + count;
    value_ += (sample - value_) * count / sample_count_;
  }

  double get_value() const { return value_; }
  bool has_samples() const { return sample_count_ > 0; }

 private:
  double window_;
  double value_;
  double sample_count_ = 0;
};

}  // namespace talvik
