// The ledger: one hash-chained sequence of entries over all runs of a cluster. The active manager
// commits each entry to the outcome log, then streams it to every storage node, which archives it.
#pragma once

#include <functional>

#include "format/event_batch.h"
#include "format/trigger_record.h"
#include "ledger/destinations.h"
#include "ledger/menu.h"
#include "ledger/notice.h"
#include "ledger/raw_batch.h"
#include "ledger/rejected_events.h"
#include "ledger/retention.h"
#include "ledger/source_failure.h"
#include "ledger/trigger_progress.h"
#include "ledger/trigger_state.h"

namespace talvik {

/// Of entries and checkpoints. Version 2 added the records from TriggerReservation on, version 3
/// those from RejectedEvents on, version 4 those from TriggerProgress on, version 5 those from
/// LedgerIdentity on, and version 6 those after EventRecovery.
inline constexpr uint16_t kLedgerVersion = 6;

constexpr bool is_known_ledger_version(uint16_t version) {
  return version >= 1 && version <= kLedgerVersion;
}

enum class RunState : uint8_t { kReady, kRunning, kPaused, kDraining, kStopped };
std::string_view get_run_state_name(RunState state);

struct RunStart {
  RunNumber run = 0;
  EventNumber first_event = 0;
  uint16_t source_count = 0;
  int64_t unix_time_ns = 0;
  Duration duration{};        ///< 0 means until a stop command.
  std::string configuration;  ///< TOML without secrets; see Config::text.
  std::string plugins;        ///< JSON: names, versions and trigger paths.
  TALVIK_FIELDS(run, first_event, source_count, unix_time_ns, duration, configuration, plugins)
};

/// kStopped is committed only after every outcome and luminosity block of the run.
struct RunStateChange {
  RunNumber run = 0;
  RunState state = RunState::kRunning;
  TALVIK_FIELDS(run, state)
};

/// The run time at which the pause, resume or stop in entry `sequence` was committed. It is in that
/// entry if the manager knew the run time. A later one supplies it, or corrects it for a slow
/// commit.
struct StateChangeTime {
  RunNumber run = 0;
  uint64_t sequence = 0;
  Duration run_time{};
  TALVIK_FIELDS(run, sequence, run_time)
};

/// Replaces the StateChangeTime in the entry of a pause, resume or stop while the origin of the run
/// clock is unknown. `start_age` is the time since the commit of the RunStart.
struct StateChangeAge {
  RunNumber run = 0;
  Duration start_age{};
  TALVIK_FIELDS(run, start_age)
};

/// Committed in order, each after all outcomes of its events. It repeats the last TriggerProgress.
struct LuminosityBlock {
  RunNumber run = 0;
  TriggerInterval interval;
  TALVIK_FIELDS(run, interval)
};

enum class MissingReason : uint8_t {
  kLost,            ///< The readout answered that it does not hold the fragment.
  kCorrupt,         ///< The checksum or header was bad twice.
  kDown,            ///< A SourceChange::kDown record was committed.
  kMasked,          ///< A SourceChange::kMask record covers the event.
  kDesynchronized,  ///< The fragment was intact, but had the stamp of another trigger.
};

/// `source` has no fragment for `count` events, from index `first_index` of the block.
struct MissingRange {
  SourceId source = 0;
  MissingReason reason = MissingReason::kLost;
  uint32_t first_index = 0;
  uint32_t count = 0;
  TALVIK_FIELDS(source, reason, first_index, count)
};

struct KeptEvent {
  uint32_t index = 0;   ///< In the block.
  uint16_t flags = 0;   ///< kEventIncomplete, kEventSelectionError.
  uint64_t paths = 0;   ///< The mask of the paths that kept it, below kMaskPathCount.
  PathList high_paths;  ///< The other ones.

  PathList get_paths() const { return join_paths(paths, high_paths); }

  /// In the encoded flags only: `high_paths` is not empty, and follows `paths`.
  static constexpr uint16_t kHasHighPaths = 0x8000;
  void visit_fields(auto&& write) const {
    if (high_paths.empty()) return write(index, flags, paths);
    write(index, static_cast<uint16_t>(flags | kHasHighPaths), paths, high_paths);
  }
  bool visit_fields(auto&& read) {
    if (!read(index, flags, paths)) return false;
    if ((flags & kHasHighPaths) == 0) return true;
    flags ^= kHasHighPaths;
    return read(high_paths) && !high_paths.empty() &&
           is_valid_path_list(high_paths, kMaskPathCount, kMaxPathCount);
  }
};

/// The final outcome of consecutive events. An event that is not in `kept` is rejected. A kept
/// event is incomplete if it has kEventIncomplete, and accepted otherwise.
struct BlockOutcome {
  RunNumber run = 0;
  EventNumber first_event = 0;
  uint32_t event_count = 0;
  uint16_t filter = 0;
  uint16_t assignment_count = 0;
  uint64_t payload_bytes = 0;  ///< Of all fragments of the block, without headers.
  uint64_t batch_id = 0;       ///< This and `storage_nodes` are 0 if `kept` is empty.
  std::array<uint16_t, 2> storage_nodes{};
  std::vector<KeptEvent> kept;  ///< Sorted by index.
  std::vector<MissingRange> missing;
  TALVIK_FIELDS(run, first_event, event_count, filter, assignment_count, payload_bytes, batch_id,
                storage_nodes, kept, missing)

  EventInterval get_events() const { return {first_event, first_event + event_count}; }
};

struct OutcomeCounts {
  uint64_t accepted = 0;
  uint64_t rejected = 0;
  uint64_t incomplete = 0;
  uint64_t reassigned = 0;
  uint64_t payload_bytes = 0;
  TALVIK_FIELDS(accepted, rejected, incomplete, reassigned, payload_bytes)
};

/// The largest outcome that a filter reports; it splits a block whose outcome would be larger.
inline constexpr size_t kMaxOutcomeSize = 384 << 10;

/// Returns an upper bound of the encoded size.
size_t estimate_encoded_size(const BlockOutcome& outcome);
/// Checks the ranges of all indices, and that exactly the events that miss a source are incomplete
/// or, if every missing source is masked, rejected.
bool is_well_formed(const BlockOutcome& outcome, uint16_t source_count);

/// Down and masked sources stay so in later runs until kUp or kUnmask.
struct SourceChange {
  enum Kind : uint8_t {
    kDown,    ///< Undecided events may be stored without it; `event` is the first undecided one.
    kUp,      ///< Ends kDown; every event assigned from `event` on waits for it again.
    kGap,     ///< The readout restarted or missed triggers, and may lack any event below `event`.
    kMask,    ///< Masked from `event` on.
    kUnmask,  ///< No longer masked from `event` on.
    kScheduledUnmask,  ///< Ends no mask. The manager commits a kUnmask, not before `event`.
  };
  RunNumber run = 0;
  SourceId source = 0;
  Kind kind = kDown;
  EventNumber event = 0;
  TALVIK_FIELDS(run, source, kind, event)
};

/// With `up`, later outcomes cite only acknowledgements of this `incarnation`. Without, the node
/// was silent for `storage.timeout` and its copies are to be restored on other nodes.
struct StorageChange {
  uint16_t node = 0;
  bool up = true;
  uint64_t incarnation = 0;
  TALVIK_FIELDS(node, up, incarnation)
};

/// The retirement of `node` has ended: the other nodes have two copies of every batch, and archive
/// each later entry before it does. Its next StorageChange revokes this.
struct StorageRetirement {
  uint16_t node = 0;
  TALVIK_FIELDS(node)
};

/// `batches` were on `kept_node` and `old_node`, and are now on `kept_node` and `new_node`.
struct Relocation {
  uint16_t kept_node = 0;
  uint16_t old_node = 0;
  uint16_t new_node = 0;
  std::vector<BatchKey> batches;
  TALVIK_FIELDS(kept_node, old_node, new_node, batches)
};

/// Storage nodes delete the event files of `run`. Its ledger entries stay.
struct RunPrune {
  RunNumber run = 0;
  TALVIK_FIELDS(run)
};

/// A draining filter finishes its blocks and gets no more, also in later runs.
struct FilterChange {
  uint16_t filter = 0;
  bool draining = false;
  TALVIK_FIELDS(filter, draining)
};

struct OperatorAction {
  RunNumber run = 0;
  int64_t unix_time_ns = 0;
  uint64_t request_id = 0;
  std::string command;  ///< Such as "mask readout:17".
  std::string user;
  std::string comment;
  TALVIK_FIELDS(run, unix_time_ns, request_id, command, user, comment)
};

/// Only the trigger process `incarnation` may drive the run. Only outcomes below `issued_end`, of
/// blocks that were assigned under that process, may be committed.
struct TriggerReservation {
  RunNumber run = 0;
  uint64_t incarnation = 0;
  EventNumber issued_end = 0;    ///< Every lower event belongs to the run.
  EventNumber reserved_end = 0;  ///< Equals `issued_end`, except in ledgers of version 2.
  TALVIK_FIELDS(run, incarnation, issued_end, reserved_end)
};

/// The trigger records of the events from `recorded_end` to `known_end` are lost. Only in ledgers
/// of version 2 can `possible_end` be higher: no node knew whether the events between were
/// triggered.
struct TriggerRestart {
  RunNumber run = 0;
  /// If set, those events count as triggered, and get outcomes. Otherwise nothing contradicts the
  /// record, by which they were not triggered, and the run continues from `known_end`.
  bool is_record_lost = false;
  EventNumber recorded_end = 0;
  EventNumber known_end = 0;
  EventNumber possible_end = 0;
  TALVIK_FIELDS(run, is_record_lost, recorded_end, known_end, possible_end)
};

/// Random and not 0. A ledger that has no LedgerIdentity yet has the id 0.
using LedgerId = uint64_t;

/// Distinguishes this ledger from that of any other cluster. A ledger has at most one.
struct LedgerIdentity {
  LedgerId id = 0;
  TALVIK_FIELDS(id)
};

/// Only ledger version 5 has it. NodeDisk replaces it.
struct NodeMounts {
  NodeId node;
  std::vector<std::string> mount_points;  ///< Sorted, and without "/".
  TALVIK_FIELDS(node, mount_points)
};

/// The disk of the trigger or of a storage node, from now on. Its earlier ones are replaced.
struct NodeDisk {
  NodeId node;
  uint64_t disk_id = 0;
  TALVIK_FIELDS(node, disk_id)
  bool operator==(const NodeDisk&) const = default;
};

/// The index of an alternative is its stored tag: add new ones at the end.
using LedgerRecord = std::variant<
    BlockOutcome, RunStart, RunStateChange, LuminosityBlock, SourceChange, StorageChange,
    Relocation, RunPrune, OperatorAction, FilterChange, TriggerReservation, TriggerRestart,
    RejectedEvents, LuminosityBlockPrune, RunCheckpoint, RunRetirement, Resync, Notice, MenuRecord,
    PrescaleChange, PrescaleStart, PathCounts, TriggerProgress, DestinationRecord, DeletionReceipt,
    TransferProgress, SourceFailure, ConditionsRecord, LedgerIdentity, MenuGeneration, EventLoss,
    StateChangeTime, NodeMounts, PrescaleDelay, PendingEdit, StateChangeAge, UnknownTypeCount,
    EventRecovery, StorageRetirement, PrescaleRequest, NodeDisk, RawBatch>;

using OutcomeFunction = std::function<void(const BlockOutcome&)>;
/// Calls `function` with one outcome for each range of `rejected`, in event order. They share the
/// record's payload bytes in proportion to their event counts.
void for_each_outcome(const RejectedEvents& rejected, const OutcomeFunction& function);
/// Calls `function` with each outcome that `record` holds, if any.
void for_each_outcome(const LedgerRecord& record, const OutcomeFunction& function);

/// Returns the outcome that describes how `batch` is stored. It decides no event.
BlockOutcome create_outcome(const RawBatch& batch);
/// Calls `function` with the outcome of the batch that `record` commits, if any.
void for_each_batch(const LedgerRecord& record, const OutcomeFunction& function);

/// Identifies a prefix of the ledger. The empty ledger is {0, 0}.
struct LedgerPosition {
  uint64_t sequence = 0;
  uint64_t chain_hash = 0;  ///< compute_crc64 of the encoded entry `sequence`.
  TALVIK_FIELDS(sequence, chain_hash)
  bool operator==(const LedgerPosition&) const = default;
};

struct LedgerEntry {
  uint16_t version = kLedgerVersion;
  LedgerPosition previous;  ///< This entry's sequence number is `previous.sequence + 1`.
  uint64_t epoch = 0;
  uint16_t manager = 0;
  /// A time on the trigger's run clock by which the previous entry was committed. The commit time
  /// of an entry is this field of the first later entry that has it; that is only a loose upper
  /// bound unless it is the next entry and has the same epoch.
  std::optional<Duration> previous_commit_time;
  std::vector<LedgerRecord> records;
  TALVIK_FIELDS(version, previous, epoch, manager, previous_commit_time, records)
};

/// Returns the position after the encoded `entry`, which follows `previous`.
inline LedgerPosition advance_position(LedgerPosition previous, ByteView entry) {
  return {previous.sequence + 1, compute_crc64(entry)};
}

}  // namespace talvik
