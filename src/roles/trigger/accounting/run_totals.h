#pragma once

#include "wire/trigger_messages.h"

namespace talvik {

/// The totals of a run up to the last reading of its device, also while the disk syncs nothing.
class RunTotals {
 public:
  RunTotals() = default;
  /// `closed_blocks` is the sum of the first luminosity blocks, with their number as its
  /// `luminosity_block`. Blocks are expected to last `block_length` until one has ended.
  RunTotals(TriggerInterval closed_blocks, Duration block_length);

  void add_interval(const TriggerInterval& interval, bool ends_luminosity_block);
  const TriggerInterval& get_totals() const { return totals_; }
  void fill_status(TriggerStatus& status) const;

 private:
  TriggerInterval totals_;
  Duration block_start_time_{};
  Duration block_length_{};
};

}  // namespace talvik
