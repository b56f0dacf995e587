#include "manager/trigger_reservations.h"

#include <algorithm>

namespace talvik {
namespace {

// The longest time for which an extension waits for an entry with other records.
constexpr Duration kMaxExtensionDelay = 100ms;
// Covers the fluctuation of a low rate.
constexpr uint64_t kSpareEventCount = 16;

uint64_t get_reserved_count(const Config& config) {
  const Duration time = config.trigger.reservation_time.value_or(config.readout.buffer_time);
  if (time == 0ns) return 0;
  return kSpareEventCount +
         static_cast<uint64_t>(to_seconds(time) * get_sustained_rate(config.trigger));
}

}  // namespace

TriggerReservations::TriggerReservations(const Config& config, const LedgerState& ledger)
    : ledger_(ledger), reserved_count_(get_reserved_count(config)) {}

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
  const TriggerReservation& current = ledger_.reservation;
  const EventNumber issued_end = trigger.totals.end_event;
  if (!ledger_.is_run_open() || trigger.incarnation != current.incarnation ||
      issued_end <= current.issued_end) {
    return;
  }
  const bool is_half_used = issued_end + reserved_count_ / 2 > current.reserved_end;
  if (records.empty() && !is_half_used && now < extension_time_ + kMaxExtensionDelay) return;
  extension_time_ = now;
  records.emplace_back(create_reservation(trigger.incarnation, issued_end));
}

TriggerReservation TriggerReservations::create_reservation(uint64_t incarnation,
                                                           EventNumber issued_end) const {
  return {ledger_.run, incarnation, issued_end,
          std::max(ledger_.reservation.reserved_end, issued_end + reserved_count_)};
}

}  // namespace talvik
