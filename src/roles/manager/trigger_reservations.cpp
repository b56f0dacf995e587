#include "roles/manager/trigger_reservations.h"

#include <algorithm>

namespace talvik {
namespace {

// The longest time for which an extension waits for an entry with other records.
constexpr Duration kMaxExtensionDelay = 100ms;
// Covers the fluctuation of a low rate.
constexpr uint64_t kSpareEventCount = 16;

uint64_t get_reserved_count(const Config& config) {
  const Duration time = config.trigger.reservation_time;
  if (time == 0ns) return 0;
  return kSpareEventCount +
         static_cast<uint64_t>(to_seconds(time) * get_sustained_rate(config.trigger));
}

}  // namespace

TriggerReservations::TriggerReservations(const Config& config, const LedgerState& ledger)
    : config_(config), ledger_(ledger), reserved_count_(get_reserved_count(config)) {}

bool TriggerReservations::collect_claim(const TriggerStatus& trigger, EventNumber triggered_end,
                                        std::vector<LedgerRecord>& records) const {
  const TriggerReservation& previous = ledger_.reservation;
  const std::optional<TriggerClaim>& claim = trigger.claim;
  // The comparison of incarnations refuses the delayed claim of a process that has been replaced.
  if (!ledger_.is_run_open() || !claim || claim->previous_incarnation != previous.incarnation) {
    return false;
  }
  if (const std::optional<EventInterval>& damaged = claim->damaged_events) {
    records.emplace_back(
        TriggerRestart{ledger_.run, true, damaged->first, damaged->end, damaged->end});
  }
  TriggerRestart restart{.run = ledger_.run, .recorded_end = trigger.totals.end_event};
  restart.known_end = std::max({restart.recorded_end, claim->highest_position, triggered_end});
  restart.possible_end = claim->has_all_positions
                             ? restart.known_end
                             : std::max(restart.known_end, previous.reserved_end);
  restart.is_record_lost = (claim->is_record_missing && previous.incarnation != 0) ||
                           restart.known_end > restart.recorded_end;
  if (restart.is_record_lost || restart.possible_end > restart.known_end) {
    records.emplace_back(restart);
  }
  records.emplace_back(create_reservation(
      trigger.incarnation, restart.is_record_lost ? restart.possible_end : restart.known_end));
  return true;
}

void TriggerReservations::collect_extension(const TriggerStatus& trigger,
                                            std::vector<LedgerRecord>& records, Time now) {
  if (!has_new_count(trigger)) return;
  const EventNumber issued_end = trigger.totals.end_event;
  const bool is_half_used = issued_end + reserved_count_ / 2 > ledger_.reservation.reserved_end;
  if (records.empty() && !is_half_used && now < extension_time_ + kMaxExtensionDelay) return;
  extension_time_ = now;
  records.emplace_back(create_reservation(trigger.incarnation, issued_end));
}

bool TriggerReservations::is_entry_urgent(const TriggerStatus& trigger) const {
  return follows_ticks() && has_new_count(trigger);
}

Time TriggerReservations::get_entry_time(Time now) const {
  const Time count_time = extension_time_ + config_.trigger.tick;
  const Duration margin = config_.manager.commit_interval / 2;
  const bool is_count_imminent = now >= count_time - margin && now < count_time + margin;
  return follows_ticks() && is_count_imminent ? count_time + margin : now;
}

// With a shorter tick, one entry per tick would exceed the rate that `commit_interval` allows.
bool TriggerReservations::follows_ticks() const {
  return reserved_count_ == 0 && config_.trigger.tick >= config_.manager.commit_interval;
}

bool TriggerReservations::has_new_count(const TriggerStatus& trigger) const {
  return ledger_.is_run_open() && trigger.incarnation == ledger_.reservation.incarnation &&
         trigger.totals.end_event > ledger_.reservation.issued_end;
}

TriggerReservation TriggerReservations::create_reservation(uint64_t incarnation,
                                                           EventNumber issued_end) const {
  return {ledger_.run, incarnation, issued_end,
          std::max(ledger_.reservation.reserved_end, issued_end + reserved_count_)};
}

}  // namespace talvik
