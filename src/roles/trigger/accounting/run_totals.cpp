#include "roles/trigger/accounting/run_totals.h"

#include <utility>

namespace talvik {

RunTotals::RunTotals(TriggerInterval closed_blocks, Duration block_length)
    : totals_(std::move(closed_blocks)),
      block_start_time_(totals_.end_time),
      block_length_(block_length) {}

void RunTotals::add_interval(const TriggerInterval& interval, bool ends_luminosity_block) {
  totals_.extend(interval);
  if (!ends_luminosity_block) return;
  ++totals_.luminosity_block;
  block_length_ = interval.end_time - std::exchange(block_start_time_, interval.end_time);
}

void RunTotals::fill_status(TriggerStatus& status) const {
  status.totals = totals_;
  status.block_start_time = block_start_time_;
  status.block_length = block_length_;
}

}  // namespace talvik
