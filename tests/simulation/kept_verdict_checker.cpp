#include "simulation/kept_verdict_checker.h"

namespace talvik::simulation {

void KeptVerdictChecker::observe_progress(const ProgressReport& report) {
  for (const AttemptProgress& progress : report.attempts) {
    for (const KeptVerdict& kept : progress.storing) {
      reported_verdicts_.emplace(report.run, progress.events.first + kept.index, kept.fired_paths,
                                 kept.products_checksum);
    }
  }
}

void KeptVerdictChecker::check_assignment(const Assignment& assignment) {
  for (const KeptVerdict& kept : assignment.kept_verdicts) {
    const EventNumber event = assignment.events.first + kept.index;
    simulator_.require(!kept.fired_paths.empty() &&
                           reported_verdicts_.contains(
                               {assignment.run, event, kept.fired_paths, kept.products_checksum}),
                       "wrong verdict: run={} event={} is assigned with one that no filter gave",
                       assignment.run, event);
    assigned_verdicts_[{assignment.attempt, event}] = kept;
  }
}

void KeptVerdictChecker::observe_batch(const OutcomeReport& report) {
  batch_attempts_[report.outcome.get_batch_key()] = report.attempt;
}

const KeptVerdict* KeptVerdictChecker::find_assigned_verdict(const BlockOutcome& outcome,
                                                             EventNumber event) const {
  const auto attempt = batch_attempts_.find(outcome.get_batch_key());
  if (attempt == batch_attempts_.end()) return nullptr;
  const auto verdict = assigned_verdicts_.find({attempt->second, event});
  return verdict != assigned_verdicts_.end() ? &verdict->second : nullptr;
}

}  // namespace talvik::simulation
