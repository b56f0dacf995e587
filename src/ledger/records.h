// The ledger: one hash-chained sequence of entries over all runs of a cluster. The active manager
// commits each entry to the outcome log, then streams it to every storage node, which archives it.
#pragma once

#include <functional>

#include "base/cluster_version.h"
#include "format/event_batch.h"
#include "format/trigger_record.h"
#include "ledger/destinations.h"
#include "ledger/event_timings.h"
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
/// LedgerIdentity on, version 6 those after EventRecovery, and version 7 those from EventTimings
/// on. From 7 on it is the cluster version. A ledger is continued in this version, unless it has
/// reached a later one.
inline constexpr uint16_t kLedgerVersion = kOldestClusterVersion;

inline bool is_known_ledger_version(uint16_t version) {
  return version >= 1 && version <= kNewestClusterVersion;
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

/// An event that is stored, whole or as a record.
struct KeptEvent {
  uint32_t index = 0;        ///< In the block.
  uint16_t flags = 0;        ///< kEventIncomplete, kEventSelectionError, kEventReduced.
  uint64_t paths = 0;        ///< The mask of the paths that kept it, below kMaskPathCount.
  PathList high_paths;       ///< The other ones.
  uint32_t record_size = 0;  ///< With kEventReduced: its StoredEventHeader::size.
  /// Only in a KeptEvents: the filter that has selected it, unless that is the batch's.
  std::optional<uint16_t> filter;
  /// Of a whole event: the bytes of its stored fragments and products. 0 if it is not recorded.
  uint32_t whole_size = 0;

  PathList get_paths() const { return join_paths(paths, high_paths); }
  bool is_reduced() const { return (flags & kEventReduced) != 0; }

  /// In the encoded flags only: `high_paths` is not empty, `filter` is set, `whole_size` is not 0.
  static constexpr uint16_t kHasHighPaths = 0x8000;
  static constexpr uint16_t kHasFilter = 0x4000;
  static constexpr uint16_t kHasWholeSize = 0x2000;
  void visit_fields(auto&& write) const {
    const int present = (high_paths.empty() ? 0 : kHasHighPaths) | (filter ? kHasFilter : 0) |
                        (whole_size > 0 ? kHasWholeSize : 0);
    write(index, static_cast<uint16_t>(flags | present), paths);
    if (!high_paths.empty()) write(high_paths);
    if (is_reduced()) write(record_size);
    if (filter) write(*filter);
    if (whole_size > 0) write(whole_size);
  }
  bool visit_fields(auto&& read) {
    uint16_t all_flags = 0;
    if (!read(index, all_flags, paths)) return false;
    flags = all_flags & ~(kHasHighPaths | kHasFilter | kHasWholeSize);
    return ((all_flags & kHasHighPaths) == 0 ||
            (read(high_paths) && !high_paths.empty() &&
             is_valid_path_list(high_paths, kMaskPathCount, kMaxPathCount))) &&
           (!is_reduced() || read(record_size)) &&
           ((all_flags & kHasFilter) == 0 || read(filter.emplace())) &&
           ((all_flags & kHasWholeSize) == 0 || (read(whole_size) && whole_size > 0));
  }
};

/// The final outcome of consecutive events. An event that is not in `kept` is rejected. A kept
/// event is incomplete with kEventIncomplete, rejected with kEventReduced, and accepted otherwise.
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
  /// Not encoded. Set in each part of a KeptEvents: the range from its first to its last event.
  std::optional<EventInterval> batch_events;
  TALVIK_FIELDS(run, first_event, event_count, filter, assignment_count, payload_bytes, batch_id,
                storage_nodes, kept, missing)

  EventInterval get_events() const { return {first_event, first_event + event_count}; }
  EventInterval get_batch_events() const { return batch_events.value_or(get_events()); }
  BatchKey get_batch_key() const { return {run, get_batch_events().first, batch_id}; }
};

/// The final outcome of selected events that share a batch, and are not consecutive or have several
/// filters. It decides only the events in `batch.kept`, among them the first and the last one of
/// `batch`. They lack the same masked sources, and no other.
struct KeptEvents {
  BlockOutcome batch;
  TALVIK_FIELDS(batch)
};

/// Encodes `count`, and then `details` unless all are 0. The count's top bit says whether they
/// follow, so the encoding equals that of the releases which had only the count.
void write_count(auto&& write, uint64_t count, const auto&... details) {
  if (((details == 0) && ...)) return write(count);
  write(count | uint64_t{1} << 63, details...);
}
bool read_count(auto&& read, uint64_t& count, auto&... details) {
  if (!read(count)) return false;
  const bool has_details = count >> 63 != 0;
  count &= UINT64_MAX >> 1;
  return !has_details || read(details...);
}

struct OutcomeCounts {
  uint64_t accepted = 0;
  uint64_t rejected = 0;
  uint64_t incomplete = 0;
  uint64_t reassigned = 0;
  uint64_t payload_bytes = 0;
  uint64_t reduced = 0;        ///< The part of `rejected` that has a record.
  uint64_t reduced_bytes = 0;  ///< Of one copy of those records.

  void add_outcome(const BlockOutcome& outcome);

  void visit_fields(auto&& write) const {
    write(accepted);
    write_count(write, rejected, reduced, reduced_bytes);
    write(incomplete, reassigned, payload_bytes);
  }
  bool visit_fields(auto&& read) {
    return read(accepted) && read_count(read, rejected, reduced, reduced_bytes) &&
           read(incomplete, reassigned, payload_bytes);
  }
};

/// Estimates one copy of the kept events. Each whole one has `header_bytes` beside its payload.
uint64_t estimate_kept_bytes(const BlockOutcome& outcome, uint64_t header_bytes = 0);

/// The largest outcome that a filter reports; it splits a block whose outcome would be larger.
inline constexpr size_t kMaxOutcomeSize = 384 << 10;

/// Returns an upper bound of the encoded size.
size_t estimate_encoded_size(const BlockOutcome& outcome);
/// Checks the ranges of all indices, and that exactly the events that miss a source are incomplete
/// or, if every missing source is masked, rejected, with or without a record.
bool is_well_formed(const BlockOutcome& outcome, uint16_t source_count);
/// True if only a KeptEvents, and no BlockOutcome, can commit `batch`.
bool has_several_parts(const BlockOutcome& batch);
/// True if the indices of `kept` ascend from the first to the last event of the batch, and only
/// masked sources are missing.
bool is_well_formed(const KeptEvents& kept);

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

/// `talvik upgrade finalize`. All later entries, and the data that nodes store once they know of
/// this one, have the cluster version `version`.
struct VersionChange {
  uint16_t version = 0;
  TALVIK_FIELDS(version)
};

/// The state of a `talvik ctl restart`: at its start, after each step, and at its failure.
struct NodeRestart {
  uint64_t id = 0;                      ///< The sequence number of the command's entry.
  std::vector<NodeId> remaining_nodes;  ///< Sorted. A readout process is named by its first source.
  bool has_trial_readout = false;       ///< One readout process has been restarted.
  std::string error;                    ///< Why it has ended before `remaining_nodes`.
  TALVIK_FIELDS(id, remaining_nodes, has_trial_readout, error)

  bool is_in_progress() const { return !remaining_nodes.empty() && error.empty(); }
};

/// The index of an alternative is its stored tag: add new ones at the end.
using LedgerRecord =
    std::variant<BlockOutcome, RunStart, RunStateChange, LuminosityBlock, SourceChange,
                 StorageChange, Relocation, RunPrune, OperatorAction, FilterChange,
                 TriggerReservation, TriggerRestart, RejectedEvents, LuminosityBlockPrune,
                 RunCheckpoint, RunRetirement, Resync, Notice, MenuRecord, PrescaleChange,
                 PrescaleStart, PathCounts, TriggerProgress, DestinationRecord, DeletionReceipt,
                 TransferProgress, SourceFailure, ConditionsRecord, LedgerIdentity, MenuGeneration,
                 EventLoss, StateChangeTime, NodeMounts, PrescaleDelay, PendingEdit, StateChangeAge,
                 UnknownTypeCount, EventRecovery, StorageRetirement, PrescaleRequest, NodeDisk,
                 RawBatch, EventTimings, KeptEvents, VersionChange, NodeRestart>;

using OutcomeFunction = std::function<void(const BlockOutcome&)>;
/// Calls `function` with one outcome for each range of `rejected`, in event order. They share the
/// record's payload bytes in proportion to their event counts.
void for_each_outcome(const RejectedEvents& rejected, const OutcomeFunction& function);
/// Likewise for each range of consecutive events of one filter in `kept`, if it is well formed.
void for_each_outcome(const KeptEvents& kept, const OutcomeFunction& function);
/// Adds `part`, which is the next outcome of its batch in event order, to `batch`. The result
/// describes the batch as far as its parts are known. `batch` is empty for the first part.
void add_batch_part(BlockOutcome& batch, const BlockOutcome& part);
/// Calls `function` with each outcome that `record` holds, if any.
void for_each_outcome(const LedgerRecord& record, const OutcomeFunction& function);

/// Returns the events of `run` that `records` decide, sorted by first event. A set of decided
/// events takes them in one add_intervals, whose cost grows with the set's gaps.
std::vector<EventInterval> list_decided_intervals(std::span<const LedgerRecord> records,
                                                  RunNumber run);

/// Returns the outcome that describes how `batch` is stored. It decides no event.
BlockOutcome create_outcome(const RawBatch& batch);
/// Calls `function` with the description of the batch that `record` commits, if any. Its events
/// outside `kept` need not be rejected.
void for_each_batch(const LedgerRecord& record, const OutcomeFunction& function);

/// Identifies a prefix of the ledger. The empty ledger is {0, 0}.
struct LedgerPosition {
  uint64_t sequence = 0;
  uint64_t chain_hash = 0;  ///< compute_crc64 of the encoded entry `sequence`.
  TALVIK_FIELDS(sequence, chain_hash)
  bool operator==(const LedgerPosition&) const = default;
};

struct LedgerEntry {
  static constexpr bool kHasOwnVersion = true;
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
