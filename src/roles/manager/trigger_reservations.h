#pragma once

#include "config/config.h"
#include "ledger/ledger_state.h"
#include "wire/trigger_messages.h"

namespace talvik {

/// Makes the ledger a second durable bound on the event numbers that the trigger has sent, so that
/// the loss of its record is detected and accounted for. See journal/trigger-reservation.md.
class TriggerReservations {
 public:
  /// Both arguments must outlive it.
  TriggerReservations(const Config& config, const LedgerState& ledger);

  /// If `trigger` has a valid claim, adds the records that grant it and returns true. They need an
  /// entry without outcomes. `triggered_end` follows the highest event that the manager knows of.
  bool collect_claim(const TriggerStatus& trigger, EventNumber triggered_end,
                     std::vector<LedgerRecord>& records) const;
  /// Adds a record that advances the reservation, if `records` is to be committed anyway or the
  /// record is due.
  void collect_extension(const TriggerStatus& trigger, std::vector<LedgerRecord>& records,
                         Time now);

  /// True if triggers wait for the next entry, which should then ignore `manager.commit_interval`.
  bool is_entry_urgent(const TriggerStatus& trigger) const;
  /// The earliest time for any other entry. It is after `now` while the next tick's count is
  /// imminent, because that count would wait behind the entry, and brings an entry of its own.
  Time get_entry_time(Time now) const;

 private:
  bool follows_ticks() const;
  bool has_new_count(const TriggerStatus& trigger) const;
  TriggerReservation create_reservation(uint64_t incarnation, EventNumber issued_end) const;

  const Config& config_;
  const LedgerState& ledger_;
  uint64_t reserved_count_;
  Time extension_time_;
};

}  // namespace talvik
