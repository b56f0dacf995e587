// The part of a ManagerStatus that only the trigger gets.
#pragma once

#include "ledger/records.h"

namespace talvik {

/// If a start takes longer, the run clock counts from its commit.
inline constexpr Duration kRunStartTimeout = 1s;

/// A committed pause, resume or stop.
struct TimedStateChange {
  RunState state = RunState::kRunning;
  std::optional<Duration> run_time;  ///< Set once the ledger has it.
  Duration age{};           ///< Otherwise the time from the commit to the sending of the status.
  bool is_undated = false;  ///< No running node saw the commit, so `age` is a lower bound.
  TALVIK_FIELDS(state, run_time, age, is_undated)

  /// The arguments are the run times of the previous change, and of the sending of the status.
  Duration get_run_time(Duration previous_time, Duration send_time) const {
    if (is_undated && state == RunState::kRunning) return previous_time;  // Hides no dead time.
    return std::max(previous_time, run_time.value_or(send_time - age));
  }
};

/// The trigger is held for `source`, unless it is masked.
struct FailedSource {
  SourceId source = 0;
  bool needs_test_triggers = false;  ///< Its readout works, but the source has delivered nothing.
  TALVIK_FIELDS(source, needs_test_triggers)
};

/// The storage nodes have the space to keep every event below `end_event`.
struct StorageLimit {
  EventNumber end_event = UINT64_MAX;
  /// The fullest node. Unset if it is a stalled event that keeps the limit from rising.
  std::optional<NodeId> cause;
  TALVIK_FIELDS(end_event, cause)
};

/// The last interval in which the manager was listening, and the trigger was silent or could not
/// use its disk. The ages count back from the sending of the status; both are 0 without an outage.
struct TriggerOutage {
  Duration start_age{};
  Duration end_age{};
  TALVIK_FIELDS(start_age, end_age)
};

struct TriggerControl {
  uint64_t incarnation = 0;    ///< Of the last TriggerReservation, or 0.
  EventNumber issued_end = 0;  ///< Likewise.
  TriggerState state;
  /// Empty, at the end of the committed luminosity blocks.
  TriggerInterval next_block;
  TriggerInterval luminosity;  ///< Their sum.
  PendingLuminosityBlocks pending_blocks;
  Duration start_age{};  ///< A lower bound of the time since the run's start was committed.
  bool has_seen_start =
      false;  ///< The manager or a readout saw that commit, so no time is omitted.
  std::vector<TimedStateChange> state_changes;  ///< Those of LedgerState.
  Duration confirmed_age{};  ///< No other manager had committed anything this long ago.
  std::vector<FailedSource> failed_sources;
  std::vector<SourceId> unmask_sources;  ///< They are masked, but triggers need their credit.
  /// Identifies the unmask commands that wait for the limit to include those sources. 0 if none
  /// does.
  uint64_t unmask_id = 0;
  std::optional<StorageLimit> storage_limit;  ///< If unset, the last one of the run still holds.
  TriggerOutage outage;
  /// The end of the last TriggerRecords that has arrived, and the number of further events whose
  /// records the trigger may send.
  EventNumber received_end = 0;
  uint64_t record_credit = UINT64_MAX;
  /// The highest `issued_end` of which a process with the reservation can have learned.
  EventNumber announced_end = 0;
  TALVIK_FIELDS(incarnation, issued_end, state, next_block, luminosity, pending_blocks, start_age,
                has_seen_start, state_changes, confirmed_age, failed_sources, unmask_sources,
                unmask_id, storage_limit, outage, received_end, record_credit, announced_end)
};

}  // namespace talvik
