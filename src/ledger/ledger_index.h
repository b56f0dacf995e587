// What a reader must know about the ledger before it streams the outcomes of one run.
#pragma once

#include <map>

#include "ledger/records.h"

namespace talvik {

/// Throws std::runtime_error if `encoded_entry` is malformed.
LedgerEntry decode_entry(ByteView encoded_entry);

struct MissingCount {
  SourceId source = 0;
  uint64_t event_count = 0;
  TALVIK_FIELDS(source, event_count)
};

struct LuminositySummary {
  TriggerInterval interval;
  /// Of the outcomes that precede the luminosity block's record in the ledger.
  uint64_t accepted = 0;
  uint64_t rejected = 0;
  uint64_t incomplete = 0;
  std::vector<MissingCount> missing_sources;  ///< For any reason but a mask; by source.
  Bytes path_counts;                          ///< See add_path_counts.
  uint64_t reduced = 0;                       ///< The part of `rejected` that has a record.

  uint64_t count_kept_events() const { return accepted + incomplete + reduced; }

  void visit_fields(auto&& write) const {
    write(interval, accepted);
    write_count(write, rejected, reduced);
    write(incomplete, missing_sources, path_counts);
  }
  bool visit_fields(auto&& read) {
    return read(interval, accepted) && read_count(read, rejected, reduced) &&
           read(incomplete, missing_sources, path_counts);
  }
};

/// What decides, with its LuminositySummary, whether a luminosity block is fit for analysis.
struct LuminosityBlockQuality {
  uint64_t selection_errors = 0;
  Uncertainty uncertainty;                   ///< Its `event_count` includes each UnknownTypeCount.
  std::vector<MissingCount> masked_sources;  ///< By source.
  bool has_progress = false;  ///< It has TriggerProgress records, which no disk loss can affect.
  std::vector<std::string> conditions_versions;  ///< Distinct, in ledger order.
  TALVIK_FIELDS(selection_errors, uncertainty, masked_sources, has_progress, conditions_versions)
};

/// The events that a SourceChange of kind kDown, kGap or kMask covers.
struct SourceOutage {
  static constexpr EventNumber kOpenEnd = UINT64_MAX;
  SourceId source = 0;
  SourceChange::Kind kind = SourceChange::kDown;
  EventNumber first_event = 0;
  EventNumber end_event = kOpenEnd;
  TALVIK_FIELDS(source, kind, first_event, end_event)
};

struct BatchMove {
  uint64_t batch_id = 0;
  EventNumber first_event = 0;
  uint16_t old_node = 0;
  uint16_t new_node = 0;
  TALVIK_FIELDS(batch_id, first_event, old_node, new_node)
};

inline BatchMove create_move(const Relocation& relocation, const BatchKey& key) {
  return {key.batch_id, key.first_event, relocation.old_node, relocation.new_node};
}

struct LuminosityBlockVetoes {
  uint32_t luminosity_block = 0;
  uint64_t paused_count = 0;     ///< Counted in paused time, so they are no offered triggers.
  uint64_t uncertain_count = 0;  ///< See Uncertainty::vetoed_count.
  std::vector<TypeDeadTime> type_dead_times;  ///< Of this block. It omits a type without any.
  TALVIK_FIELDS(luminosity_block, paused_count, uncertain_count, type_dead_times)

  bool is_empty() const {
    return paused_count == 0 && uncertain_count == 0 && type_dead_times.empty();
  }
};

/// The sources that the first event of a run would lack, as of some ledger entry.
struct InitialOutages {
  uint32_t block_count = 0;  ///< The luminosity blocks that are closed at that entry.
  std::vector<SourceId> masked_sources;
  std::vector<SourceId> down_sources;  ///< Without the masked ones.
  TALVIK_FIELDS(block_count, masked_sources, down_sources)
};

/// What the ledger adds to the intervals of a run. Since run summary version 3.
struct TriggerDetails {
  Duration start_delay{};                           ///< See CounterCorrections.
  std::vector<LuminosityBlockVetoes> block_vetoes;  ///< In order. It omits those that are empty.
  Duration start_paused_time{};                     ///< See CounterCorrections.
  std::vector<TypeDeadTime> type_dead_times;        ///< Likewise.
  /// Those that a SourceChange has replaced after further blocks were closed, in order.
  std::vector<InitialOutages> replaced_outages;
  /// Since version 4. The last TriggerProgress::checksum of each block, also of the open ones.
  std::vector<uint64_t> checksums;
  Duration uncounted_time{};  ///< Since version 4. See CounterCorrections.
  TALVIK_FIELDS(start_delay, block_vetoes, start_paused_time, type_dead_times, replaced_outages,
                checksums, uncounted_time)

  LuminosityBlockVetoes get_block_vetoes(uint32_t luminosity_block) const;
};

struct RunIndex {
  RunStart start;
  RunState state = RunState::kRunning;
  bool pruned = false;
  uint64_t start_sequence = 0;
  uint64_t end_sequence = 0;   ///< The last entry before the next run starts.
  uint64_t last_sequence = 0;  ///< The last entry that changes its state, outcomes or locations.
  OutcomeCounts counts;
  std::vector<LuminositySummary> luminosity_blocks;
  std::vector<SourceOutage> outages;
  std::vector<BatchMove> moves;  ///< In ledger order.
  std::vector<OperatorAction> actions;
  std::vector<TriggerRestart> trigger_restarts;
  std::vector<Notice> notices;
  RunMenu menus;
  /// One for each of `luminosity_blocks`; none in a run summary of version 1.
  std::vector<LuminosityBlockQuality> block_qualities;
  /// The part of `counts.rejected` that lacks a source; 0 in a run summary of version 1.
  uint64_t masked_rejected_count = 0;
  TriggerDetails trigger_details;  ///< Empty in a run summary before version 3.
  /// For each of `actions`, the number of `notices` committed before it. Not encoded, so a run
  /// summary has none.
  std::vector<size_t> action_positions;
  /// It comes from a run summary before version 3, although needs_replaced_outages(). Not encoded.
  bool lacks_replaced_outages = false;
  PendingLuminosityBlocks pending_blocks;  ///< Not encoded, because a stopped run has none.
  // Not encoded. They can change after the run, so readers take them from the LedgerSummary.
  LuminosityBlockPrune pruned_blocks;
  bool retired = false;
  std::vector<EventInterval> lost_blocks;  ///< See EventLoss.
  TALVIK_FIELDS(start, state, pruned, start_sequence, end_sequence, last_sequence, counts,
                luminosity_blocks, outages, moves, actions, trigger_restarts, notices, menus,
                block_qualities, masked_rejected_count, trigger_details)

  /// Returns the committed time of the whole run, with that of `pending_blocks`.
  TriggerInterval sum_intervals() const;
  /// Without `block_qualities`, the result has no selection errors, because they are not known.
  LuminosityBlockQuality get_block_quality(size_t index) const;
  /// Returns them as of the entry that closed block `index`, or as of now if it is not closed.
  /// With `lacks_replaced_outages`, returns all that may have applied.
  InitialOutages get_initial_outages(size_t index) const;
  /// Erases the `outages` of the sources at or above `start.source_count`, as LedgerState does.
  void erase_removed_source_outages();
  /// True if `outages` alone does not determine the InitialOutages of its empty first blocks.
  bool needs_replaced_outages() const;
  /// True if it comes from a run summary that lacks a field which the ledger files would give.
  bool is_outdated_summary() const { return lacks_block_qualities() || lacks_replaced_outages; }
  /// True if it comes from a run summary of version 1.
  bool lacks_block_qualities() const { return block_qualities.size() < luminosity_blocks.size(); }
  /// False for a run that began before ledger version 4.
  bool has_progress() const { return !block_qualities.empty() && block_qualities[0].has_progress; }
};

struct LedgerIndex {
  LedgerPosition position;
  std::vector<RunIndex> runs;  ///< In ledger order.
  /// The outcomes and luminosity blocks of a run that is not the current one, or is stopped.
  uint64_t misplaced_record_count = 0;
  TALVIK_FIELDS(position, runs, misplaced_record_count)

  /// Returns null if the ledger has no such run.
  const RunIndex* find_run(RunNumber run) const;
  /// Throws InputError if the ledger has no such run.
  const RunIndex& get_run(RunNumber run) const;
};

/// Extends a LedgerIndex entry by entry. It holds the outcomes of one luminosity block at most.
/// It may begin at any entry, and then describes the runs that start with a RunCheckpoint.
class LedgerIndexBuilder {
 public:
  /// Adds the next entry; `position` is the position after it.
  void add_entry(const LedgerEntry& entry, LedgerPosition position);
  const LedgerIndex& get_index() const { return index_; }
  /// Holds only the actions and notices before run 1, whose index also gets them.
  const RunIndex& get_initial_index() const { return initial_index_; }

 private:
  void add_record(const BlockOutcome& outcome);
  void add_record(const RejectedEvents& rejected);
  void add_record(const KeptEvents& kept);
  void add_record(const RawBatch& /*batch*/) {}
  void add_record(const RunStart& start);
  void add_record(const RunStateChange& change);
  void add_record(const StateChangeTime& /*time*/) {}
  void add_record(const StateChangeAge& /*age*/) {}
  void add_record(const LuminosityBlock& block);
  void add_record(const SourceChange& change);
  void add_record(const StorageChange& /*change*/) {}
  void add_record(const EventTimings& /*timings*/) {}
  void add_record(const LedgerIdentity& /*identity*/) {}
  void add_record(const Relocation& relocation);
  void add_record(const RunPrune& prune);
  void add_record(const LuminosityBlockPrune& /*prune*/) {}
  void add_record(const EventLoss& /*loss*/) {}
  void add_record(const EventRecovery& /*recovery*/) {}
  void add_record(const StorageRetirement& /*retirement*/) {}
  void add_record(const NodeMounts& /*mounts*/) {}
  void add_record(const NodeDisk& /*disk*/) {}
  void add_record(const VersionChange& /*change*/) {}
  void add_record(const NodeRestart& /*restart*/) {}
  void add_record(const RunCheckpoint& /*checkpoint*/) {}
  void add_record(const RunRetirement& /*retirement*/) {}
  void add_record(const DestinationRecord& /*record*/) {}
  void add_record(const DeletionReceipt& /*receipt*/) {}
  void add_record(const TransferProgress& /*progress*/) {}
  void inherit_outages(const RunCheckpoint& checkpoint);
  void add_record(const FilterChange& /*change*/) {}
  void add_record(const OperatorAction& action);
  void add_record(const TriggerReservation& /*reservation*/) {}
  void add_record(const TriggerRestart& restart);
  void add_record(const TriggerProgress& progress);
  void add_record(const MenuRecord& record);
  void add_record(const MenuGeneration& /*record*/) {}
  void add_record(const PrescaleRequest& /*request*/) {}
  void add_record(const PrescaleChange& change);
  void add_record(const PrescaleDelay& delay);
  void add_record(const PendingEdit& /*edit*/) {}
  void add_record(const PrescaleStart& start);
  void add_record(const PathCounts& record);
  void add_record(const UnknownTypeCount& record);
  void add_record(const ConditionsRecord& record);
  void add_record(const Notice& notice);
  void add_record(const Resync& /*resync*/) {}
  void add_record(const SourceFailure& /*failure*/) {}

  std::vector<MissingCount> close_masked_events(const TriggerInterval& block);
  /// Returns null if there is no such run. Otherwise records that the current entry changes it.
  RunIndex* update_run(RunNumber run);
  /// Returns the index that lists the actions and notices of `run`, or null.
  RunIndex* find_history(RunNumber run);
  /// Returns the run in progress if its number is `run`. Otherwise counts a misplaced record.
  RunIndex* update_current_run(RunNumber run);

  LedgerIndex index_;
  RunIndex initial_index_;
  bool has_first_entry_ = false;
  // The outcomes with events after the last luminosity block. A duplicate is listed twice.
  std::vector<EventInterval> unclosed_events_;
  std::vector<EventInterval> unclosed_accepted_;
  std::vector<EventInterval> unclosed_incomplete_;
  std::vector<EventInterval> unclosed_reduced_;
  std::vector<EventInterval> unclosed_errors_;
  uint64_t paused_vetoed_count_ = 0;  // In the closed blocks of the current run.
  std::map<uint32_t, Uncertainty> unclosed_uncertainties_;            // By luminosity block.
  std::map<uint32_t, uint64_t> unclosed_unknown_type_counts_;         // By luminosity block.
  std::map<uint32_t, std::vector<PathCount>> unclosed_path_counts_;   // By luminosity block.
  std::map<uint32_t, std::vector<std::string>> unclosed_conditions_;  // By luminosity block.
  std::map<SourceId, std::vector<EventInterval>> unclosed_missing_;
  std::map<std::vector<SourceId>, std::vector<EventInterval>> unclosed_masked_;  // By their masks.
  std::vector<SourceOutage> inherited_outages_;  ///< Those with which the next run starts.
};

/// Applies the relocations of a run to its outcomes.
class BatchLocator {
 public:
  explicit BatchLocator(const RunIndex& run);
  /// Returns the two nodes that now hold the batch of `outcome`.
  std::array<uint16_t, 2> get_holders(const BlockOutcome& outcome) const;

 private:
  std::vector<BatchMove> moves_;  ///< By first event, then in ledger order.
};

}  // namespace talvik
