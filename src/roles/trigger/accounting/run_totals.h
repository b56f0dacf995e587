#pragma once

#include "wire/trigger_messages.h"

namespace talvik {

/// The totals of a run up to the last reading of its device, also while the disk syncs nothing.
class RunTotals {
 public:
  RunTotals() = default;
  /// `closed_blocks` is the sum of the first luminosity blocks, with their number as its
  /// `luminosity_block`.
  explicit RunTotals(TriggerInterval closed_blocks) : totals_(std::move(closed_blocks)) {}

  void add_interval(const TriggerInterval& interval, bool ends_luminosity_block) {
    totals_.extend(interval);
    if (ends_luminosity_block) ++totals_.luminosity_block;
  }
  const TriggerInterval& get_totals() const { return totals_; }

 private:
  TriggerInterval totals_;
};

}  // namespace talvik
