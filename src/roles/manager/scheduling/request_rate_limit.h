#pragma once

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/types.h"

namespace talvik {

/// The requests a second that the slowest readout can take (journal/request-rate-limit.md).
///
/// Its kernel, its hypervisor and the other sources of its host bear most of a request's cost, so
/// only the builds' queue shows that limit. The value falls while builds queue, and then rises
/// slowly, because each overshoot costs a queue.
class RequestRateLimit {
 public:
  static constexpr double kMaxRate = 12'000;

  /// A build has ended while the farm sends each readout `request_rate` requests a second.
  void add_build(bool has_queue, double request_rate, Time now) {
    const double seconds = to_seconds(now - std::exchange(build_time_, now));
    // A stall ends no build, so it lowers the limit by only one step.
    rate_ = has_queue ? std::min(rate_, request_rate) /
                            std::exp2(std::min(seconds, kMaxStepSeconds) / kHalvingSeconds)
                      : rate_ * std::exp2(seconds / kDoublingSeconds);
    rate_ = std::clamp(rate_, kMinRate, kMaxRate);
  }

  double get_value() const { return rate_; }

 private:
  // A queue at this rate is one of bytes or of a late source, which larger blocks do not shorten.
  static constexpr double kMinRate = 500;
  static constexpr double kHalvingSeconds = 0.125;
  static constexpr double kDoublingSeconds = 8;
  static constexpr double kMaxStepSeconds = 0.01;

  double rate_ = kMaxRate;
  Time build_time_;
};

}  // namespace talvik
