#include "simulation/kept_verdict_checker.h"

namespace talvik::simulation {

void KeptVerdictChecker::observe_progress(const ProgressReport& report) {
  for (const AttemptProgress& progress : report.attempts) {
    for (const KeptVerdict& kept : progress.storing)
      reported_verdicts_.emplace(report.run, progress.events.first + kept.index, kept.fired_paths);
  }
}

void KeptVerdictChecker::check_assignment(const Assignment& assignment) {
  for (const KeptVerdict& kept : assignment.kept_verdicts) {
    const EventNumber event = assignment.events.first + kept.index;
    simulator_.require(!kept.fired_paths.empty() &&
                           reported_verdicts_.contains({assignment.run, event, kept.fired_paths}),
                       "wrong verdict: run={} event={} is assigned with one that no filter gave",
                       assignment.run, event);
    assigned_paths_[{assignment.attempt, event}] = kept.fired_paths;
  }
}

void KeptVerdictChecker::observe_batch(const OutcomeReport& report) {
  batch_attempts_[report.outcome.get_batch_key()] = report.attempt;
}

std::optional<PathList> KeptVerdictChecker::find_assigned_paths(const BlockOutcome& outcome,
                                                                EventNumber event) const {
  const auto attempt = batch_attempts_.find(outcome.get_batch_key());
  if (attempt == batch_attempts_.end()) return std::nullopt;
  const auto paths = assigned_paths_.find({attempt->second, event});
  return paths != assigned_paths_.end() ? std::optional(paths->second) : std::nullopt;
}

}  // namespace talvik::simulation
