#pragma once

#include <algorithm>

#include "base/types.h"

namespace talvik {

/// A token bucket for a filter's probes. A request is repeated only after the echo of a probe, so
/// it limits both. Readouts that are merely slow get 100 probes a second together.
class ProbeBudget {
 public:
  explicit ProbeBudget(size_t capacity)
      : capacity_(static_cast<double>(capacity)), tokens_(capacity_) {}

  /// An echo has revealed a loss. That pays for two probes, so the repair of a burst accelerates.
  void handle_useful_probe() { add_tokens(2); }

  /// Returns false if the budget allows no probe at `now`.
  bool acquire_token(Time now) {
    add_tokens(std::max(to_seconds(now - refill_time_), 0.0) * kTokensPerSecond);
    refill_time_ = now;
    if (tokens_ < 1) return false;
    --tokens_;
    return true;
  }

 private:
  static constexpr double kTokensPerSecond = 100;

  void add_tokens(double count) { tokens_ = std::min(tokens_ + count, capacity_); }

  double capacity_;
  double tokens_;
  Time refill_time_;
};

}  // namespace talvik
