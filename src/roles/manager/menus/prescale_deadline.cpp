#include "roles/manager/menus/prescale_deadline.h"

namespace talvik {
namespace {

// Above the usual time from the creation of an entry to its commit.
constexpr Duration kCommitTime = 100ms;
// Totals that end this long before the run clock do not show which luminosity block is open.
constexpr Duration kMaxTotalsAge = 500ms;
// For the confirmation to reach the client.
constexpr Duration kResponseTime = 20ms;

template <class Record>
bool has_record(const LedgerEntry& entry) {
  return std::ranges::any_of(entry.records, [](const LedgerRecord& record) {
    return std::holds_alternative<Record>(record);
  });
}

}  // namespace

std::optional<uint32_t> PrescaleDeadline::update_schedule(Time now) {
  if (!holds_reservation(ledger_, trigger_)) return std::nullopt;
  const TriggerInterval& totals = trigger_.totals;
  const std::optional<Duration> run_time = clock_.get_upper_bound(now);
  if (!trigger_.finished && (!run_time || *run_time > totals.end_time + kMaxTotalsAge))
    return std::nullopt;
  const Duration next_start =
      std::max(trigger_.block_start_time + trigger_.block_length, totals.end_time);
  schedule_ = {
      1 + std::max(totals.luminosity_block, ledger_.pending_blocks.open.interval.luminosity_block),
      trigger_.finished ? Duration::max() : next_start, trigger_.block_length};
  return find_block(kCommitTime, now);
}

uint32_t PrescaleDeadline::find_block(Duration margin, Time now) const {
  const Duration run_time = clock_.get_upper_bound(now).value_or(0ns) + margin;
  if (run_time < schedule_.next_start) return schedule_.next_block;
  return schedule_.next_block + 1 +
         (run_time - schedule_.next_start) / std::max<Duration>(schedule_.block_length, 1ms);
}

void PrescaleDeadline::handle_commit(const LedgerEntry& entry, Time write_time, Time now) {
  next_block_.reset();
  const bool is_delay = has_record<PrescaleDelay>(entry);
  if (!is_delay && !has_record<PrescaleChange>(entry)) return;
  const uint32_t block = ledger_.menus.run_menu.changes.back().luminosity_block;
  if (find_block(kResponseTime, now) <= block) return;
  // One late write is a stall that has ended. Two show a slow log, which needs a larger margin.
  margin_ = kCommitTime + (is_delay ? 2 * (now - write_time) : 0ns);
  next_block_ = find_block(margin_, now);
}

PrescaleDelay PrescaleDeadline::create_delay(Time now) const {
  return {ledger_.run, std::max(next_block_.value(), find_block(margin_, now))};
}

}  // namespace talvik
