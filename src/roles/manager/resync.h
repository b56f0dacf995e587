// The manager's part of a resync, between the operator's request and the reset of the counters.
#pragma once

#include "roles/manager/source_monitor.h"

namespace talvik {

/// Returns the trigger count, once the trigger is held for the requested resync.
std::optional<EventNumber> find_counter_origin(const LedgerState& ledger,
                                               const TriggerStatus& trigger);

/// Adds the record that resets the counters, once no readout waits for a fragment that the reset
/// would destroy. The events need not be decided.
void collect_resync(const LedgerState& ledger, const TriggerStatus& trigger,
                    const SourceMonitor& sources, std::vector<LedgerRecord>& records);

}  // namespace talvik
