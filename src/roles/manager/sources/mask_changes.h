// The records that begin, move and end the masks of sources.
#pragma once

#include "ledger/ledger_state.h"
#include "wire/command.h"
#include "wire/trigger_messages.h"

namespace talvik {

/// Returns the event whose masks apply to the triggers that fire from now on. Between runs it has
/// the masks that the next run inherits.
EventNumber find_next_trigger(const LedgerState& ledger, const TriggerStatus& trigger);

/// Returns the masks of `source` that the manager must not end, in the ledger's order.
std::vector<EventInterval> list_operator_masks(const LedgerState& ledger, SourceId source);
bool has_operator_mask(const LedgerState& ledger, SourceId source, EventNumber event);

/// Ends the automatic mask of `source` at `event`, and keeps the operator's masks.
void collect_automatic_unmask(const LedgerState& ledger, SourceId source, EventNumber event,
                              std::vector<LedgerRecord>& records);

/// Returns the sources for which `command` may take events out of a mask. They need an
/// UnmaskHandshake first, because the trigger may have reached those events.
std::vector<SourceId> find_sources_to_unmask(const LedgerState& ledger, const Command& command,
                                             EventNumber triggered_end);

/// Returns the records of a mask or unmask `command`, or the reason for its refusal. The events
/// from `triggered_end` on fire within the credit of the sources of find_sources_to_unmask.
std::variant<std::vector<LedgerRecord>, std::string> translate_mask_command(
    const LedgerState& ledger, const Command& command, EventNumber triggered_end);

/// Returns the record that ends the manager's hold or mask of `source`. With `is_silent`, the
/// source must still deliver a valid fragment.
SourceFailure create_unhandled_failure(const LedgerState& ledger, SourceId source, bool is_silent);

}  // namespace talvik
