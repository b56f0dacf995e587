#include "base/latency_histogram.h"

namespace talvik {

void LatencyHistogram::add_samples(const LatencyHistogram& other) {
  counts_.resize(std::max(counts_.size(), other.counts_.size()));
  for (size_t bucket = 0; bucket < other.counts_.size(); ++bucket) {
    counts_[bucket] += other.counts_[bucket];
  }
  sample_count_ += other.sample_count_;
  max_ = std::max(max_, other.max_);
}

Duration LatencyHistogram::get_upper_bound(size_t bucket) {
  const size_t shift = std::max<size_t>(bucket >> kMantissaBits, 1) - 1;
  const uint64_t mantissa = bucket - (shift << kMantissaBits);
  return std::chrono::microseconds(((mantissa + 1) << shift) - 1);
}

Duration LatencyHistogram::get_quantile(uint32_t per_mille) const {
  const uint64_t rank = (sample_count_ * per_mille + 999) / 1000;
  uint64_t cumulative_count = 0;
  for (size_t bucket = 0; bucket < counts_.size(); ++bucket) {
    cumulative_count += counts_[bucket];
    if (cumulative_count >= rank) return std::min(get_upper_bound(bucket), max_);
  }
  return max_;
}

Quantiles LatencyHistogram::get_quantiles() const {
  if (sample_count_ == 0) return std::nullopt;
  return std::array{get_quantile(500), get_quantile(990), get_quantile(999), max_};
}

}  // namespace talvik
