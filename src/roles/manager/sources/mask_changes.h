// The records that begin, schedule and end the masks of sources.
#pragma once

#include "ledger/ledger_state.h"
#include "wire/command.h"
#include "wire/trigger_messages.h"

namespace talvik {

/// Returns the end of the events that are known to have fired. `trigger` lags after a failover or a
/// restart, but the ledger's count never falls.
EventNumber find_triggered_end(const LedgerState& ledger, const TriggerStatus& trigger);
/// Returns the event whose masks apply to the triggers that fire from now on. Between runs it has
/// the masks that the next run inherits.
EventNumber find_next_trigger(const LedgerState& ledger, const TriggerStatus& trigger);

/// True if an operator has masked `source` for `event`, and scheduled no unmask up to `event`.
bool has_operator_mask(const LedgerState& ledger, SourceId source, EventNumber event);

/// Ends the masks of `source` at `event`, except the operator's that are scheduled beyond it.
void collect_automatic_unmask(const LedgerState& ledger, SourceId source, EventNumber event,
                              std::vector<LedgerRecord>& records);

/// Returns the sources for which `command` may take events out of a mask. They need an
/// UnmaskHandshake first, because the trigger may have reached those events.
std::vector<SourceId> find_sources_to_unmask(const LedgerState& ledger, const Command& command,
                                             EventNumber triggered_end);

/// Returns the records of a mask or unmask `command`, or the reason for its refusal. The events
/// from `triggered_end` on fire within the credit of the sources of find_sources_to_unmask.
/// `default_event` applies without `command.from_event`; see MaskStartFinder.
std::variant<std::vector<LedgerRecord>, std::string> translate_mask_command(
    const LedgerState& ledger, const Command& command, EventNumber triggered_end,
    EventNumber default_event);

/// Returns the record that ends the manager's hold or mask of `source`. With `is_silent`, the
/// source must still deliver a valid fragment.
SourceFailure create_unhandled_failure(const LedgerState& ledger, SourceId source, bool is_silent);

}  // namespace talvik
