#include "roles/manager/menus/prescale_scheduler.h"

#include "roles/manager/run_control/trigger_reservations.h"

namespace talvik {

bool PrescaleScheduler::collect_change(std::vector<LedgerRecord>& records, Time now) {
  if (!ledger_.pending_prescales || !holds_reservation(ledger_, trigger_)) return false;
  commit_time_ = commit_time_.value_or(now);
  const std::optional<Duration> run_time = clock_.get_upper_bound(*commit_time_);
  if (!trigger_.finished && (!run_time || trigger_.totals.end_time < *run_time)) return false;
  commit_time_.reset();
  const std::vector<PrescaleChange>& changes = ledger_.menus.run_menu.changes;
  const uint32_t block = std::max({trigger_.totals.luminosity_block + 1,
                                   ledger_.pending_blocks.open.interval.luminosity_block + 1,
                                   changes.empty() ? 0 : changes.back().luminosity_block});
  records.emplace_back(PrescaleChange{ledger_.run, block, ledger_.pending_prescales->prescales});
  return true;
}

}  // namespace talvik
