#pragma once

#include "ledger/ledger_file.h"
#include "ledger/missing_events.h"

namespace talvik {

struct SourceMask {
  static constexpr EventNumber kOpen = UINT64_MAX;
  SourceId source = 0;
  EventInterval events;  ///< `end` is kOpen until the source is unmasked.
  /// At most `events.end`. See SourceChange::kScheduledUnmask. Since version 6.
  EventNumber scheduled_end = kOpen;
  TALVIK_FIELDS(source, events, scheduled_end)
};

struct StorageState {
  bool up = false;
  bool known = false;  ///< The ledger has a StorageChange for the node.
  uint64_t incarnation = 0;
  uint64_t relocation_sequence = 0;  ///< Of the last Relocation in which it kept its copy.
  TALVIK_FIELDS(up, known, incarnation, relocation_sequence)
};

struct CommittedRequest {
  uint64_t request_id = 0;
  RunNumber run = 0;
  EventNumber event = 0;
  TALVIK_FIELDS(request_id, run, event)
};

struct CommittedStateChange {
  uint64_t sequence = 0;
  RunState state = RunState::kRunning;
  std::optional<Duration> run_time;   ///< See StateChangeTime.
  std::optional<Duration> start_age;  ///< See StateChangeAge.
  TALVIK_FIELDS(sequence, state, run_time, start_age)
};

struct CommittedFilterChange {
  uint64_t sequence = 0;
  uint16_t filter = 0;
  TALVIK_FIELDS(sequence, filter)
};

/// Everything that a manager needs to know of a ledger prefix. Its size does not depend on the
/// length of the prefix; its encoding is the checkpoint in the outcome log.
struct LedgerState {
  static constexpr bool kHasOwnVersion = true;
  uint16_t version = kLedgerVersion;  ///< The cluster version: that of the next entry.
  LedgerPosition position;
  RunNumber run = 0;
  RunState state = RunState::kReady;
  EventNumber first_event = 0;
  uint16_t source_count = 0;
  Duration run_duration{};
  uint64_t run_stop_sequence = 0;
  EventNumber decided_below = 0;
  std::vector<EventInterval> decided_above;  ///< Sorted, with gaps before and between them.
  OutcomeCounts counts;
  /// The sum of the committed luminosity blocks; `luminosity_block` is their number.
  TriggerInterval luminosity;
  std::vector<SourceId> down_sources;  ///< Sorted.
  std::vector<EventNumber> gap_ends;   ///< By source.
  std::vector<SourceMask> masks;       ///< In the order of their records. They may overlap.
  std::vector<StorageState> storage;
  uint64_t storage_change_sequence = 0;
  std::vector<uint16_t> draining_filters;
  std::vector<CommittedRequest> recent_requests;
  TriggerReservation reservation;  ///< Since version 2. The next five fields are since version 3.
  RunNumber last_retired_run = 0;
  std::vector<EventInterval> pruned_runs;  ///< A set of run numbers.
  TriggerState trigger;
  MenuState menus;
  std::vector<Notice> open_alarms;
  PendingLuminosityBlocks pending_blocks;  ///< This and the next five fields are since version 4.
  DestinationTable destinations;
  TransferBacklog transfer_backlog;
  /// The sum for each run that is partly pruned. It lacks what was pruned before version 4.
  std::vector<LuminosityBlockPrune> block_prunes;
  uint64_t masked_rejected_count = 0;  ///< The part of `counts.rejected` that lacks a source.
  std::vector<SourceFailure> source_failures;  ///< Sorted by source. Only kSilent has kNone.
  LedgerId ledger_id = 0;                      ///< This and all later fields are since version 5.
  uint64_t run_menu_generation = 0;
  uint64_t latest_menu_generation = 0;
  /// The open run's pauses, resumes and stop, from the first that `pending_blocks` may not reflect.
  std::vector<CommittedStateChange> state_changes;
  /// The set of the runs in each `transfer_backlog.followed_runs` that a later one has replaced.
  std::vector<EventInterval> earlier_followed_runs;
  std::vector<CommittedFilterChange> filter_changes;  ///< The latest of each filter in this run.
  std::vector<uint16_t> retired_storage_nodes;  ///< This and all later fields are since version 6.
  std::optional<PrescaleRequest> pending_prescales;  ///< Until its PrescaleChange.
  /// Up to two versions of each block since the last committed one; sorted by block.
  std::vector<ConditionsRecord> conditions;
  std::vector<NodeDisk> node_disks;            ///< All, in the order of their records.
  Since<7, NodeRestart> restart;               ///< The latest.
  Since<7, MissingEventTable> missing_events;  ///< Of the latest run.
  TALVIK_FIELDS(version, position, run, state, first_event, source_count, run_duration,
                run_stop_sequence, decided_below, decided_above, counts, luminosity, down_sources,
                gap_ends, masks, storage, storage_change_sequence, draining_filters,
                recent_requests, reservation, last_retired_run, pruned_runs, trigger, menus,
                open_alarms, pending_blocks, destinations, transfer_backlog, block_prunes,
                masked_rejected_count, source_failures, ledger_id, run_menu_generation,
                latest_menu_generation, state_changes, earlier_followed_runs, filter_changes,
                retired_storage_nodes, pending_prescales, conditions, node_disks, restart,
                missing_events)

  /// Applies the next entry, after which the ledger is at `next_position`. A committed entry cannot
  /// be withdrawn, so it accepts any; see `find_entry_defect`.
  void apply_entry(const LedgerEntry& entry, LedgerPosition next_position);

  bool is_run_open() const { return state != RunState::kReady && state != RunState::kStopped; }
  EventNumber get_decided_end() const;
  /// Returns the first undecided interval that ends after `event`, clipped to start there.
  EventInterval find_undecided(EventNumber event) const;
  uint64_t count_undecided_below(EventNumber end_event) const;
  /// Returns the undecided event that has `count` undecided events below it.
  EventNumber skip_undecided_events(uint64_t count) const;
  /// Has the longest intervals of decided events.
  ReleaseState get_release_state() const;
  /// Has the latest decided intervals instead of the longest. A readout remembers the earlier ones,
  /// so successive states release any number of intervals.
  ReleaseState get_latest_release_state() const;
  bool is_down(SourceId source) const;
  bool is_masked(SourceId source, EventNumber event) const;
  /// Returns the sources that are masked for `event`, sorted.
  std::vector<SourceId> get_masked_sources(EventNumber event) const;
  /// Returns the first event from `event` on for which `source` is not masked, or
  /// SourceMask::kOpen.
  EventNumber find_mask_end(SourceId source, EventNumber event) const;
  /// Returns the first event after `event` at which a mask begins or ends.
  EventNumber find_mask_boundary(EventNumber event) const;
  SourceFailure get_source_failure(SourceId source) const;
  /// Returns 0 if `node` has had no disk.
  uint64_t get_disk_id(NodeId node) const;
  bool is_replaced_disk(const NodeDisk& disk) const;
  StorageState get_storage(uint16_t node) const;

 private:
  void add_decided(std::span<const EventInterval> intervals);
  void apply(const BlockOutcome& outcome);
  void apply(const RejectedEvents& rejected);
  void apply(const KeptEvents& kept);
  void apply(const RawBatch& /*batch*/) {}
  void apply(const RunStart& start);
  void apply(const RunStateChange& change);
  void apply(const LuminosityBlock& block);
  void apply(const SourceChange& change);
  void apply(const SourceFailure& failure);
  void apply(const StorageChange& change);
  void apply(const StorageRetirement& record) { retired_storage_nodes.push_back(record.node); }
  void apply(const NodeMounts& /*mounts*/) {}
  void apply(const Relocation& relocation);
  void apply(const RunPrune& prune);
  void apply(const LuminosityBlockPrune& prune);
  void apply(const DestinationRecord& record);
  void apply(const DeletionReceipt& receipt) { destinations.apply(receipt); }
  void apply(const EventLoss& /*loss*/) {}
  void apply(const EventRecovery& /*recovery*/) {}
  void apply(const TransferProgress& progress);
  void apply(const RunCheckpoint& /*checkpoint*/) {}
  void apply(const RunRetirement& retirement) { last_retired_run = retirement.run; }
  void apply(const FilterChange& change);
  void apply(const OperatorAction& action);
  void apply(const TriggerReservation& next);
  void apply(const Notice& notice) { update_open_alarms(open_alarms, notice); }
  void apply(const TriggerRestart& restart);
  void apply(const Resync& resync);
  void apply(const TriggerProgress& progress);
  void apply(const StateChangeTime& time);
  void apply(const StateChangeAge& age);
  void apply(const MenuRecord& record);
  void apply(const PendingEdit& /*edit*/) {}
  void apply(const MenuGeneration& record);
  void apply(const PrescaleRequest& request) { pending_prescales = request; }
  void apply(const PrescaleChange& change);
  void apply(const PrescaleDelay& delay);
  void apply(const PrescaleStart& start) { menus.apply(start); }
  void apply(const PathCounts& record) { menus.apply(record); }
  void apply(const UnknownTypeCount& /*record*/) {}
  void apply(const EventTimings& /*timings*/) {}
  void apply(const ConditionsRecord& record);
  void apply(const NodeDisk& disk) { node_disks.push_back(disk); }
  void apply(const VersionChange& change) { version = std::max(version, change.version); }
  void apply(const NodeRestart& next) { restart.value = next; }
  void apply(const LedgerIdentity& identity) { ledger_id = identity.id; }
};

Bytes encode_checkpoint(const LedgerState& state);
/// Returns `std::nullopt` if `checkpoint` is malformed or of an unknown version.
std::optional<LedgerState> decode_checkpoint(ByteView checkpoint);

/// True if `record`, which is an element of `entry`, begins a mask that the manager may end.
bool is_automatic_mask(const LedgerEntry& entry, const LedgerRecord& record);

}  // namespace talvik
