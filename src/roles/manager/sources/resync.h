// The manager's part of a resync, between the request and the reset of the counters.
#pragma once

#include "roles/manager/sources/source_monitor.h"

namespace talvik {

inline bool accepts_resync(RunState state) {
  return state == RunState::kRunning || state == RunState::kPaused;
}

/// Returns the line of the shift's log for a step that is taken at `run_time` of the current run.
Notice create_recovery_notice(const LedgerState& ledger, Duration run_time, std::string code,
                              std::string message);

/// Returns the trigger count, once the trigger is held for the requested resync.
std::optional<EventNumber> find_counter_origin(const LedgerState& ledger,
                                               const TriggerStatus& trigger);

/// Adds the record that resets the counters, and its notice, once no readout waits for a fragment
/// that the reset would destroy. The events need not be decided. Until then, it returns what the
/// requested resync waits for. Call it after collect_trigger_records.
std::optional<BusyCause> collect_resync(const LedgerState& ledger, const TriggerStatus& trigger,
                                        const SourceMonitor& sources, Duration run_time,
                                        std::vector<LedgerRecord>& records);

}  // namespace talvik
