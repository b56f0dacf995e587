#pragma once

#include <algorithm>
#include <array>

namespace talvik {

/// The median of the last complete group of samples. Unlike a mean, it ignores rare long delays.
class RecentMedian {
 public:
  void add_sample(double sample) {
    samples_[sample_count_++] = sample;
    if (sample_count_ < samples_.size()) return;
    sample_count_ = 0;
    auto* const middle = samples_.begin() + samples_.size() / 2;
    std::ranges::nth_element(samples_, middle);
    value_ = *middle;
  }

  /// 0 until the first group is complete.
  double get_value() const { return value_; }

 private:
  std::array<double, 31> samples_{};
  size_t sample_count_ = 0;
  double value_ = 0;
};

}  // namespace talvik
