#pragma once

#include <optional>

#include "base/types.h"

namespace talvik {

/// Times how long an automatically masked source must stay healthy before it is unmasked. That
/// time grows whenever the source fails again soon, which limits the rate of its masks.
class UnmaskBackoff {
 public:
  void handle_mask(Time now);
  void handle_unmask(Time now) { unmask_time_ = now; }
  /// Returns true once `is_healthy` has been true in every call for long enough.
  bool update_health(bool is_healthy, Time now);

 private:
  static constexpr Duration kMinDuration = 1s;

  Duration duration_ = kMinDuration;
  std::optional<Time> healthy_time_;  // Since when it has been healthy.
  std::optional<Time> unmask_time_;
};

}  // namespace talvik
