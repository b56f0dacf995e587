#pragma once

#include <map>
#include <set>

#include "simulation/simulator.h"
#include "wire/filter_messages.h"

namespace talvik::simulation {

/// Follows the verdicts of kept events from the filters' reports to further attempts, and to the
/// batches of those.
class KeptVerdictChecker {
 public:
  explicit KeptVerdictChecker(Simulator& simulator) : simulator_(simulator) {}

  void observe_progress(const ProgressReport& report);
  /// A filter must have reported each of its `kept_verdicts`.
  void check_assignment(const Assignment& assignment);
  void observe_batch(const OutcomeReport& report);
  /// Returns the verdict that the attempt which stored `outcome` was given for `event`, or null.
  const KeptVerdict* find_assigned_verdict(const BlockOutcome& outcome, EventNumber event) const;

 private:
  Simulator& simulator_;
  std::set<std::tuple<RunNumber, EventNumber, PathList, uint32_t>> reported_verdicts_;
  std::map<std::pair<AttemptId, EventNumber>, KeptVerdict> assigned_verdicts_;
  std::map<BatchKey, AttemptId> batch_attempts_;
};

}  // namespace talvik::simulation
