#pragma once

#include <algorithm>
#include <array>

#include "base/types.h"

namespace talvik::storage {

/// The highest rate of the last few transfers through a link or a disk.
class PeakRate {
 public:
  void add_sample(uint64_t size_bytes, Duration time, Time now) {
    if (size_bytes == 0 || time <= 0ns) return;
    rates_[sample_count_++ % rates_.size()] = static_cast<double>(size_bytes) / to_seconds(time);
    expiry_ = now + std::min(kLifetimeFactor * time, kMaxLifetime);
  }

  /// Returns 0 without a recent sample, so that a node that filters avoid is tried again.
  Duration predict_time(uint64_t size_bytes, Time now) const {
    if (now >= expiry_) return {};
    return from_seconds(static_cast<double>(size_bytes) / std::ranges::max(rates_));
  }

  /// The bytes that take `time`, however old the samples are. 0 without any.
  double predict_bytes(Duration time) const { return std::ranges::max(rates_) * to_seconds(time); }

 private:
  // A sample lasts this multiple of its own time, so a slower node is tried less often.
  static constexpr int kLifetimeFactor = 128;
  static constexpr Duration kMaxLifetime = 30s;

  std::array<double, 4> rates_{};  // Bytes per second.
  size_t sample_count_ = 0;
  Time expiry_ = Time::min();
};

}  // namespace talvik::storage
