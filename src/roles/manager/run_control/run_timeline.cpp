#include "roles/manager/run_control/run_timeline.h"

namespace talvik {
namespace {

// The run time in the entry of a change stands, unless the commit has taken longer than this.
constexpr Duration kMaxCommitDelay = 20ms;
// A later difference comes from a drift or a step of the run clock.
constexpr Duration kCorrectionTimeout = 5s;

}  // namespace

void RunTimeline::handle_state(const LedgerState& ledger, Observation observation, Time now) {
  if (!start_time_) {
    start_time_ = now;
    has_seen_start_ = observation != Observation::kLate;
  }
  const std::vector<CommittedStateChange>& changes = ledger.state_changes;
  commits_.erase(commits_.begin(),
                 changes.empty() ? commits_.end() : commits_.lower_bound(changes[0].sequence));
  for (const CommittedStateChange& change : changes) {
    const bool is_last_entry = change.sequence == ledger.position.sequence;
    commits_.try_emplace(
        change.sequence,
        Commit{now, is_last_entry ? observation : Observation::kLate, change.run_time});
  }
}

void RunTimeline::collect_records(const LedgerState& ledger, std::optional<Duration> run_time,
                                  std::vector<LedgerRecord>& records, Time now) const {
  const std::optional<Duration> present = estimate_run_time(run_time, now);
  const bool changes_state = std::ranges::any_of(records, [](const LedgerRecord& record) {
    const auto* change = std::get_if<RunStateChange>(&record);
    return change != nullptr && change->state != RunState::kStopped;
  });
  if (!present) {
    if (changes_state && has_seen_start_)
      records.emplace_back(StateChangeAge{ledger.run, now - *start_time_});
    return;
  }
  const TriggerProgress& progress = ledger.pending_blocks.open;
  Duration time{};
  for (const CommittedStateChange& committed : ledger.state_changes) {
    const TimedStateChange change = get_timed_change(ledger, committed, run_time, now);
    time = change.get_run_time(time, *present);
    // A committed estimate would look measured, so the trigger must have marked its outage first.
    if (change.is_undated && !progress.ends_run &&
        progress.interval.end_time < *present - change.age)
      continue;
    if (!change.run_time || !committed.run_time)
      records.emplace_back(StateChangeTime{ledger.run, committed.sequence, time});
  }
  if (changes_state) {
    records.emplace_back(
        StateChangeTime{ledger.run, ledger.position.sequence + 1, std::max(time, *present)});
  }
}

void RunTimeline::fill_control(const LedgerState& ledger, std::optional<Duration> run_time,
                               TriggerControl& control, Time now) const {
  control.start_age = now - start_time_.value_or(now);
  control.has_seen_start = has_seen_start_;
  for (const CommittedStateChange& change : ledger.state_changes)
    control.state_changes.push_back(get_timed_change(ledger, change, run_time, now));
}

std::optional<Duration> RunTimeline::estimate_run_time(std::optional<Duration> run_time,
                                                       Time now) const {
  const Duration start_age = now - start_time_.value_or(now);
  return !run_time && has_seen_start_ && start_age >= kRunStartTimeout ? start_age : run_time;
}

TimedStateChange RunTimeline::get_timed_change(const LedgerState& ledger,
                                               const CommittedStateChange& change,
                                               std::optional<Duration> run_time, Time now) const {
  const auto known = commits_.find(change.sequence);
  const Commit commit = known != commits_.end() ? known->second : Commit{now};
  const Duration age = now - commit.time;
  if (change.run_time) {
    const bool is_early =
        commit.observation == Observation::kOwnCommit && change.run_time == commit.entry_run_time &&
        run_time > *change.run_time + age + kMaxCommitDelay && age < kCorrectionTimeout;
    // It was dated from the commit of the start, and the hardware's clock began later.
    const CounterCorrections& corrections = ledger.pending_blocks.open.corrections;
    const Duration delay = corrections.start_delay + corrections.start_paused_time;
    const bool is_late =
        delay > 0ns && run_time && *change.run_time > 0ns &&
        *change.run_time<delay + kRunStartTimeout&& * change.run_time + age> * run_time +
            kRunStartTimeout / 2;
    if (!is_early && !is_late) return {change.state, change.run_time};
  }
  if (commit.observation == Observation::kLate && change.start_age) {
    // Without a witness of the start, the run clock has most likely counted from its commit.
    if (!has_seen_start_) return {change.state, change.start_age};
    return {.state = change.state, .age = std::max(age, now - *start_time_ - *change.start_age)};
  }
  return {change.state, std::nullopt, age, commit.observation == Observation::kLate};
}

}  // namespace talvik
