#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <optional>

#include "base/types.h"

namespace talvik {

/// The median, p99, p99.9 and maximum. Unset without a sample.
using Quantiles = std::optional<std::array<Duration, 4>>;
inline constexpr std::array<const char*, 4> kQuantileNames = {"p50", "p99", "p999", "max"};

/// A log-linear histogram. A quantile is never below the exact one, and exceeds it by at most
/// 0.1% or 1 us.
class LatencyHistogram {
 public:
  /// `latency` must not be negative.
  void add_sample(Duration latency, uint64_t count = 1) {
    const size_t bucket = get_bucket(std::chrono::ceil<std::chrono::microseconds>(latency).count());
    if (bucket >= counts_.size()) counts_.resize(bucket + 1);
    counts_[bucket] += count;
    sample_count_ += count;
    max_ = std::max(max_, latency);
  }
  void add_samples(const LatencyHistogram& other);

  uint64_t get_sample_count() const { return sample_count_; }
  Duration get_max() const { return max_; }
  /// Returns a bound on the fraction `per_mille` / 1000 of the samples, or 0 if there are none.
  Duration get_quantile(uint32_t per_mille) const;
  Quantiles get_quantiles() const;
  /// Calls `function(upper_bound, sample_count)` for each bucket that has a sample, in ascending
  /// order.
  void for_each_bucket(auto&& function) const {
    for (size_t bucket = 0; bucket < counts_.size(); ++bucket) {
      if (counts_[bucket] > 0) function(get_upper_bound(bucket), counts_[bucket]);
    }
  }

 private:
  static constexpr int kMantissaBits = 10;

  static size_t get_bucket(uint64_t microseconds) {
    const int shift = std::max<int>(std::bit_width(microseconds >> kMantissaBits), 1) - 1;
    return (static_cast<size_t>(shift) << kMantissaBits) + (microseconds >> shift);
  }
  static Duration get_upper_bound(size_t bucket);

  std::vector<uint64_t> counts_;
  uint64_t sample_count_ = 0;
  Duration max_{};
};

}  // namespace talvik
