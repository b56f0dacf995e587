#pragma once

#include <algorithm>
#include <cmath>

#include "base/types.h"

namespace talvik {

/// Limits the events that are hedged, so that hedges cannot feed an overload. Outcomes refill it,
/// and so does time, slowly. A hedge that stalls does not.
class HedgeBudget {
 public:
  /// First attempts hold `held_count` events, of which one filter holds `max_filter_count`.
  bool has_credit(int64_t held_count, int64_t max_filter_count) const {
    return spent_count_ < static_cast<double>(std::max(held_count / 4, max_filter_count));
  }

  void charge_hedge(uint32_t event_count) { spent_count_ += event_count; }
  /// A hedge that wins has duplicated no work, and is refunded whole.
  void add_outcomes(uint32_t event_count, bool is_hedge) {
    spent_count_ = std::max(spent_count_ - event_count * (is_hedge ? 1 : kRefillShare), 0.0);
  }
  void add_time(Duration interval) {
    spent_count_ *= std::exp2(-to_seconds(interval) / to_seconds(kHalfLife));
  }

 private:
  static constexpr double kRefillShare = 0.05;
  static constexpr Duration kHalfLife = 5s;

  double spent_count_ = 0;
};

}  // namespace talvik
