// The messages between a manager and every other node.
#pragma once

#include "ledger/ledger_file.h"
#include "wire/message_types.h"
#include "wire/trigger_control.h"

namespace talvik {

/// Active manager to every other node, on connection, on each change of state and periodically.
/// Its run state, outcomes and source states are committed. A node follows the sender with the
/// highest epoch.
struct ManagerStatus {
  static constexpr MessageType kType = MessageType::kManagerStatus;
  uint64_t epoch = 0;
  LedgerPosition position;
  Duration send_time{};  ///< On the manager's clock; the trigger echoes it.
  RunNumber run = 0;
  RunState state = RunState::kReady;
  uint16_t source_count = 0;
  Duration run_duration{};
  std::optional<Duration> run_time;  ///< A lower bound of the trigger's run clock.
  EventNumber decided_below = 0;     ///< Every lower event has a committed outcome.
  ReleaseState released;             ///< Includes those, unless `missing_events` would be too long.
  std::vector<SourceId> down_sources;
  std::vector<SourceId> masked_sources;    ///< Masked for the events that are triggered now.
  std::vector<SourceId> unneeded_sources;  ///< Masked for every undecided and future event.
  std::vector<SourceId> serving_sources;   ///< Down, but their readouts still answer requests.
  std::vector<SourceId> probed_sources;    ///< Filters report whether they reach these.
  std::vector<uint16_t> writable_storage;
  BusyCause bottleneck;  ///< What the trigger charges its dead time to.
  RunNumber last_retired_run = 0;
  EventNumber fired_end = 0;           ///< The lower events have fired.
  std::optional<Duration> last_stamp;  ///< Of the event before `fired_end`, if that is known.
  bool is_held_for_resync = false;     ///< A resync waits for the readouts to resolve `fired_end`.
  std::optional<TriggerControl> trigger;  ///< Set only in a status for the trigger.
  LedgerId ledger_id = 0;
  /// Set only in a status for a storage node: the free space that its repairs must leave.
  std::optional<uint64_t> repair_reserve_bytes;
  /// For a storage node: the next event to assign. For the trigger: see AssignmentEvidence.
  std::optional<EventNumber> assigned_end;
  /// The run has no event from `decided_below` on, so the readouts save their further fragments.
  bool is_count_final = false;
  uint64_t run_id = 0;                               ///< See TriggerState.
  uint16_t cluster_version = kOldestClusterVersion;  ///< The latest in which a node may store data.
  uint32_t closed_block_count = 0;  ///< The luminosity blocks that have all their outcomes.
  /// A failure of etcd, of storage or of most filters holds up the outcomes, so the readouts may
  /// extend their buffers.
  bool is_outage = false;
  /// No batch can get two copies. The manager defers the kept events, so that filters go on.
  bool is_storage_absent = false;
  /// Only for a readout: a set with each event of `released`, from its ReadoutStatus::freed_below
  /// on, whose outcome lacks its unmasked source. It saves those fragments raw.
  std::vector<EventInterval> missing_events;
  /// Only for a readout, with `is_count_final`: no outcome from this event on lacks its source.
  EventNumber missing_end = 0;
  TALVIK_FIELDS(epoch, position, send_time, run, state, source_count, run_duration, run_time,
                decided_below, released, down_sources, masked_sources, unneeded_sources,
                serving_sources, probed_sources, writable_storage, bottleneck, last_retired_run,
                fired_end, last_stamp, is_held_for_resync, trigger, ledger_id, repair_reserve_bytes,
                assigned_end, is_count_final, run_id, cluster_version, closed_block_count,
                is_outage, is_storage_absent, missing_events, missing_end)
};

/// Any node to each manager, active or not, on connection: the latest commit that it has seen.
/// A storage node sends it once it has read its archive, and when `ledger_id` or `is_diverged`
/// changes.
struct Witness {
  static constexpr MessageType kType = MessageType::kWitness;
  LedgerPosition position;
  LedgerId ledger_id = 0;
  bool is_diverged = false;  ///< The manager's ledger does not continue the sender's archive.
  TALVIK_FIELDS(position, ledger_id, is_diverged)
  bool operator==(const Witness&) const = default;
};

/// Readout to each manager, on connection, while it has seen the start of `run` but not its clock.
struct StartWitness {
  static constexpr MessageType kType = MessageType::kStartWitness;
  RunNumber run = 0;
  Duration age{};  ///< The time since it saw that start.
  TALVIK_FIELDS(run, age)
};

/// Manager to the trigger, periodically during a run, once it is no longer active. It shows that
/// the lack of statuses is not its fault.
struct ManagerWait {
  static constexpr MessageType kType = MessageType::kManagerWait;
  BusyCause cause;  ///< What a takeover waits for.
  TALVIK_FIELDS(cause)
};

/// Manager to any other role, during a census or after a cold start of etcd. A Witness answers it.
struct WitnessRequest {
  static constexpr MessageType kType = MessageType::kWitnessRequest;
  TALVIK_FIELDS()
};

}  // namespace talvik
