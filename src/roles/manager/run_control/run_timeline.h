#pragma once

#include <map>

#include "ledger/ledger_state.h"
#include "wire/trigger_control.h"

namespace talvik {

/// The times, on this manager's clock, at which one run's start, pauses, resumes and stop were
/// committed. They supply the run times that the ledger lacks.
class RunTimeline {
 public:
  /// How this manager has learned of the last entry.
  enum class Observation : uint8_t { kLate, kRecent, kOwnCommit };

  void handle_state(const LedgerState& ledger, Observation observation, Time now);
  /// Notes that the start may have been committed as early as `time`, when a readout saw it or this
  /// manager stalled.
  void add_witnessed_start(Time time) {
    start_time_ = std::min(start_time_.value_or(time), time);
    has_seen_start_ = true;
  }
  /// Adds the StateChangeTime of a RunStateChange in `records`, and those that `ledger` lacks.
  /// `run_time` is the run clock at `now`.
  void collect_records(const LedgerState& ledger, std::optional<Duration> run_time,
                       std::vector<LedgerRecord>& records, Time now) const;
  /// Sets `start_age`, `has_seen_start` and `state_changes`.
  void fill_control(const LedgerState& ledger, std::optional<Duration> run_time,
                    TriggerControl& control, Time now) const;
  /// Returns `run_time`, or without it the time since a start from which the run clock will count.
  std::optional<Duration> estimate_run_time(std::optional<Duration> run_time, Time now) const;

 private:
  struct Commit {
    Time time;
    Observation observation = Observation::kLate;
    std::optional<Duration> entry_run_time;  // From the entry of the change.
  };

  /// Has no `run_time` if the ledger lacks it, or if this manager knows a better one.
  TimedStateChange get_timed_change(const LedgerState& ledger, const CommittedStateChange& change,
                                    std::optional<Duration> run_time, Time now) const;

  std::optional<Time> start_time_;
  bool has_seen_start_ = false;
  std::map<uint64_t, Commit> commits_;  // By sequence number.
};

}  // namespace talvik
