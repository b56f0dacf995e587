#include "roles/manager/trigger_reservations.h"

#include <algorithm>

namespace talvik {
namespace {

bool holds_reservation(const LedgerState& ledger, const TriggerStatus& trigger) {
  return ledger.is_run_open() && trigger.run == ledger.run &&
         trigger.incarnation == ledger.reservation.incarnation;
}

TriggerRestart declare_loss(RunNumber run, EventInterval events) {
  return {run, true, events.first, events.end, events.end};
}

void collect_luminosity_blocks(const LedgerState& ledger, const TriggerStatus& trigger,
                               std::vector<LedgerRecord>& records) {
  uint32_t next_block = ledger.luminosity.luminosity_block;
  EventNumber next_event = ledger.luminosity.end_event;
  for (const TriggerInterval& block : trigger.uncommitted_blocks) {
    if (block.luminosity_block != next_block || block.first_event != next_event ||
        block.end_event < next_event || block.end_event > ledger.decided_below) {
      continue;
    }
    next_event = block.end_event;
    ++next_block;
    records.emplace_back(LuminosityBlock{ledger.run, block});
  }
}

}  // namespace

bool collect_trigger_claim(const LedgerState& ledger, const TriggerStatus& trigger,
                           std::vector<LedgerRecord>& records) {
  const TriggerReservation& previous = ledger.reservation;
  const std::optional<TriggerClaim>& claim = trigger.claim;
  // The comparison of incarnations refuses the delayed claim of a process that has been replaced.
  // A process that has missed a luminosity block reads its record again.
  if (!ledger.is_run_open() || !claim || claim->previous_incarnation != previous.incarnation ||
      trigger.luminosity_block_count < ledger.luminosity.luminosity_block) {
    return false;
  }
  for (const EventInterval events : trigger.lost_records) {
    records.emplace_back(declare_loss(ledger.run, events));
  }
  const EventNumber recorded_end = trigger.totals.end_event;
  const EventNumber issued_end = std::max(recorded_end, previous.issued_end);
  if ((claim->is_record_missing && previous.incarnation != 0) || issued_end > recorded_end) {
    records.emplace_back(declare_loss(ledger.run, {recorded_end, issued_end}));
  }
  records.emplace_back(TriggerReservation{ledger.run, trigger.incarnation, issued_end, issued_end});
  return true;
}

EventNumber get_durable_end(const LedgerState& ledger, const TriggerStatus& trigger) {
  return std::max(ledger.reservation.issued_end,
                  holds_reservation(ledger, trigger) ? trigger.totals.end_event : 0);
}

void collect_trigger_records(const LedgerState& ledger, const TriggerStatus& trigger, bool may_stop,
                             std::vector<LedgerRecord>& records) {
  if (!holds_reservation(ledger, trigger)) return;
  const TriggerState& state = ledger.trigger;
  for (const EventInterval events : trigger.lost_records) {
    if (events.end <= state.lost_record_end) continue;
    records.emplace_back(
        declare_loss(ledger.run, {std::max(events.first, state.lost_record_end), events.end}));
  }
  const EventNumber issued_end = get_durable_end(ledger, trigger);
  if (issued_end > ledger.reservation.issued_end) {
    records.emplace_back(
        TriggerReservation{ledger.run, trigger.incarnation, issued_end, issued_end});
  }
  collect_luminosity_blocks(ledger, trigger, records);
  if (!trigger.finished) {
    if (state.is_resync_requested && trigger.resync_count == state.resync_count &&
        trigger.final_count == ledger.decided_below) {
      records.emplace_back(Resync{ledger.run, trigger.final_count});
    }
  } else if (ledger.state != RunState::kDraining) {
    records.emplace_back(RunStateChange{ledger.run, RunState::kDraining});
  } else if (may_stop && records.empty() && trigger.seen_state == RunState::kDraining &&
             ledger.luminosity.luminosity_block >= trigger.luminosity_block_count &&
             ledger.luminosity.end_event >= issued_end) {
    records.emplace_back(RunStateChange{ledger.run, RunState::kStopped});
  }
}

bool is_awaited_by_trigger(const LedgerRecord& record) {
  return std::holds_alternative<TriggerReservation>(record) ||
         std::holds_alternative<RunStateChange>(record) || std::holds_alternative<Resync>(record);
}

TriggerControl create_trigger_control(const LedgerState& ledger) {
  const TriggerInterval& committed = ledger.luminosity;
  TriggerControl control{.incarnation = ledger.reservation.incarnation,
                         .issued_end = ledger.reservation.issued_end,
                         .state = ledger.trigger,
                         .next_block = committed.start_next(false),
                         .vetoed_count = committed.vetoed_count,
                         .inactive_time = committed.paused_time};
  for (const DeadTime& dead_time : committed.dead_times)
    control.inactive_time += dead_time.duration;
  return control;
}

}  // namespace talvik
