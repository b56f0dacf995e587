#include "roles/manager/sources/unmask_backoff.h"

#include <algorithm>

namespace talvik {
namespace {

// Each failure of an unmasked source costs `manager.source_timeout` of dead time.
constexpr int kBackoffFactor = 4;
constexpr Duration kMaxDuration = 1024s;
// A source that works for this long after its unmask has recovered.
constexpr Duration kRecoveryTime = 60s;

}  // namespace

void UnmaskBackoff::handle_mask(Time now) {
  const bool has_failed_again = unmask_time_ && now < *unmask_time_ + kRecoveryTime;
  duration_ = has_failed_again ? std::min(kBackoffFactor * duration_, kMaxDuration) : kMinDuration;
  healthy_time_.reset();
  unmask_time_.reset();
}

bool UnmaskBackoff::update_health(bool is_healthy, Time now) {
  healthy_time_ = is_healthy ? std::optional(healthy_time_.value_or(now)) : std::nullopt;
  return healthy_time_ && now >= *healthy_time_ + duration_;
}

}  // namespace talvik
