#pragma once

#include "ledger/ledger_state.h"
#include "roles/manager/run_control/run_clock.h"

namespace talvik {

/// Gives a committed PrescaleRequest a luminosity block that begins after that commit. It predicts
/// no boundary: it waits until the trigger's totals cover the time of the commit, and takes the
/// block after theirs (journal/prescale-boundary.md).
class PrescaleScheduler {
 public:
  /// The references must outlive it.
  PrescaleScheduler(const LedgerState& ledger, const TriggerStatus& trigger, const RunClock& clock)
      : ledger_(ledger), trigger_(trigger), clock_(clock) {}

  /// Call it before each entry. Returns true if it has added the PrescaleChange.
  bool collect_change(std::vector<LedgerRecord>& records, Time now);

 private:
  const LedgerState& ledger_;
  const TriggerStatus& trigger_;
  const RunClock& clock_;
  std::optional<Time> commit_time_;  // By which the pending request was committed.
};

}  // namespace talvik
