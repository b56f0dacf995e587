// The ledger's side of the trigger: which process may drive it, and how many events a run has.
#pragma once

#include "ledger/ledger_state.h"
#include "wire/trigger_control.h"
#include "wire/trigger_messages.h"

namespace talvik {

/// True if `trigger` is from the process that drives the open run.
bool holds_reservation(const LedgerState& ledger, const TriggerStatus& trigger);

/// If `trigger` has a valid claim, adds the records that grant it and returns true. They need an
/// entry without outcomes.
bool collect_trigger_claim(const LedgerState& ledger, const TriggerStatus& trigger,
                           std::vector<LedgerRecord>& records);

/// The lower events have a durable record, or a declared loss of it, once the records of
/// `collect_trigger_records` are committed. No other event may get an outcome.
EventNumber get_durable_end(const LedgerState& ledger, const TriggerStatus& trigger);

/// Adds the trigger's new count, progress and lost records, the decided luminosity blocks, and the
/// next step of the run's end. The run stops only if `may_stop`.
void collect_trigger_records(const LedgerState& ledger, const TriggerStatus& trigger, bool may_stop,
                             std::vector<LedgerRecord>& records);

/// True if the trigger should hear of the commit of `record` at once.
bool is_awaited_by_trigger(const LedgerRecord& record);

/// Returns what the trigger needs of `ledger`, without the fields that RunTimeline fills.
TriggerControl create_trigger_control(const LedgerState& ledger);

}  // namespace talvik
