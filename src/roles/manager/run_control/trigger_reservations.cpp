#include "roles/manager/run_control/trigger_reservations.h"

#include <algorithm>

namespace talvik {
namespace {

// Bounds the checkpoint. Later events get no outcome until the oldest block is decided.
constexpr size_t kMaxPendingBlocks = 512;
constexpr Duration kPausedProgressInterval = 1s;

TriggerRestart declare_loss(RunNumber run, EventInterval events) {
  return {run, true, events.first, events.end, events.end};
}

/// Returns the part of `trigger.progress` that continues the ledger's.
std::span<const TriggerProgress> find_new_progress(const LedgerState& ledger,
                                                   const TriggerStatus& trigger) {
  const PendingLuminosityBlocks& pending = ledger.pending_blocks;
  const auto first = std::ranges::find_if(trigger.progress, [&](const TriggerProgress& progress) {
    return progress.extends(pending.open);
  });
  if (first == trigger.progress.end() || pending.closed.size() >= kMaxPendingBlocks) return {};
  if (ledger.state == RunState::kPaused && !first->ends_luminosity_block &&
      pending.open.ends_in_pause && first->interval.end_event == pending.open.interval.end_event &&
      first->interval.end_time < pending.open.interval.end_time + kPausedProgressInterval) {
    return {};
  }
  const auto last = std::adjacent_find(
      first, trigger.progress.end(), [](const TriggerProgress& block, const TriggerProgress& next) {
        return !block.ends_luminosity_block || !next.extends(block.start_next_block());
      });
  return {first, last == trigger.progress.end() ? last : last + 1};
}

EventNumber get_issued_end(const LedgerState& ledger, std::span<const TriggerProgress> progress) {
  return std::max(ledger.reservation.issued_end,
                  progress.empty() ? 0 : progress.back().interval.end_event);
}

void collect_luminosity_blocks(const LedgerState& ledger, std::vector<LedgerRecord>& records) {
  for (const TriggerProgress& block : ledger.pending_blocks.closed) {
    if (block.interval.end_event > ledger.decided_below) return;
    records.emplace_back(LuminosityBlock{ledger.run, block.interval});
  }
}

bool has_unreadable_event(const TriggerStatus& trigger, EventInterval events) {
  return std::ranges::any_of(trigger.unreadable_records, [&](EventInterval unreadable) {
    return std::max(unreadable.first, events.first) < std::min(unreadable.end, events.end);
  });
}

// Repeats the progress of the blocks whose files the claimant lacks, with their marks. It marks the
// open block itself. A lost file may return, and a damaged one may have a copy, but the software
// triggers that were never sent get other stamps. No file has the incarnation as its checksum. A
// decided event shows that all earlier triggers were sent.
void collect_lost_blocks(const LedgerState& ledger, const TriggerStatus& trigger,
                         std::vector<LedgerRecord>& records) {
  for (TriggerProgress& block : ledger.pending_blocks.list_blocks()) {
    const EventInterval events{block.interval.first_event, block.interval.end_event};
    const EventNumber decided_end = ledger.get_decided_end();
    const bool is_revoked =
        trigger.claim->is_software &&
        (has_unreadable_event(trigger, {std::max(events.first, decided_end), events.end}) ||
         (trigger.claim->is_record_missing && events.end > decided_end));
    const bool has_lost_times = (block.uncertainty.flags & Uncertainty::kTimesLost) == 0 &&
                                has_unreadable_event(trigger, events);
    if (is_revoked) block.checksum = trigger.incarnation;
    if (has_lost_times) block.uncertainty.flags |= Uncertainty::kTimesLost;
    if (is_revoked || has_lost_times) records.emplace_back(block);
  }
}

}  // namespace

bool collect_trigger_claim(const LedgerState& ledger, const TriggerStatus& trigger,
                           std::vector<LedgerRecord>& records) {
  const TriggerReservation& previous = ledger.reservation;
  const std::optional<TriggerClaim>& claim = trigger.claim;
  // The comparison of incarnations refuses the delayed claim of a process that has been replaced.
  // A process that has missed a TriggerProgress reads its record again.
  if (!ledger.is_run_open() || !claim || claim->previous_incarnation != previous.incarnation ||
      claim->committed_end != ledger.pending_blocks.open.get_end()) {
    return false;
  }
  for (const EventInterval events : trigger.lost_records) {
    records.emplace_back(declare_loss(ledger.run, events));
  }
  const EventNumber recorded_end = trigger.totals.end_event;
  // Only a run that began before ledger version 4 can have issued events without a TriggerProgress.
  if ((claim->is_record_missing && previous.incarnation != 0 && trigger.lost_records.empty()) ||
      previous.issued_end > recorded_end) {
    records.emplace_back(
        declare_loss(ledger.run, {recorded_end, std::max(recorded_end, previous.issued_end)}));
  }
  collect_lost_blocks(ledger, trigger, records);
  const std::span progress = find_new_progress(ledger, trigger);
  records.insert(records.end(), progress.begin(), progress.end());
  const EventNumber issued_end = get_issued_end(ledger, progress);
  records.emplace_back(TriggerReservation{ledger.run, trigger.incarnation, issued_end, issued_end});
  return true;
}

EventNumber get_durable_end(const LedgerState& ledger, const TriggerStatus& trigger) {
  if (!holds_reservation(ledger, trigger)) return ledger.reservation.issued_end;
  return get_issued_end(ledger, find_new_progress(ledger, trigger));
}

bool holds_reservation(const LedgerState& ledger, const TriggerStatus& trigger) {
  return ledger.is_run_open() && trigger.run == ledger.run &&
         trigger.incarnation == ledger.reservation.incarnation;
}

void collect_trigger_records(const LedgerState& ledger, const TriggerStatus& trigger, bool may_stop,
                             std::vector<LedgerRecord>& records) {
  collect_luminosity_blocks(ledger, records);
  if (!holds_reservation(ledger, trigger)) return;
  const TriggerState& state = ledger.trigger;
  for (const EventInterval events : trigger.lost_records) {
    if (events.end <= state.lost_record_end) continue;
    records.emplace_back(
        declare_loss(ledger.run, {std::max(events.first, state.lost_record_end), events.end}));
  }
  const std::span progress = find_new_progress(ledger, trigger);
  records.insert(records.end(), progress.begin(), progress.end());
  const EventNumber issued_end = get_issued_end(ledger, progress);
  if (issued_end > ledger.reservation.issued_end) {
    records.emplace_back(
        TriggerReservation{ledger.run, trigger.incarnation, issued_end, issued_end});
  }
  if (!trigger.finished) return;
  if (ledger.state != RunState::kDraining) {
    records.emplace_back(RunStateChange{ledger.run, RunState::kDraining});
  } else if (may_stop && records.empty() && trigger.seen_state == RunState::kDraining &&
             ledger.luminosity.luminosity_block >= trigger.luminosity_block_count &&
             ledger.luminosity.end_event >= issued_end) {
    records.emplace_back(RunStateChange{ledger.run, RunState::kStopped});
  }
}

bool is_awaited_by_trigger(const LedgerRecord& record) {
  return std::holds_alternative<TriggerReservation>(record) ||
         std::holds_alternative<RunStateChange>(record) || std::holds_alternative<Resync>(record) ||
         std::holds_alternative<SourceFailure>(record);
}

TriggerControl create_trigger_control(const LedgerState& ledger) {
  return {.incarnation = ledger.reservation.incarnation,
          .issued_end = ledger.reservation.issued_end,
          .state = ledger.trigger,
          .next_block = ledger.luminosity.start_next(false),
          .luminosity = ledger.luminosity,
          .pending_blocks = ledger.pending_blocks};
}

}  // namespace talvik
