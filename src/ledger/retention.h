// The records that delete data from the cluster once it is safe elsewhere, and their sum.
#pragma once

#include "ledger/event_intervals.h"

namespace talvik {

/// Precedes the OperatorAction::command of a deletion in the entry that announces it.
inline constexpr const char* kPreparationPrefix = "prepare ";

/// Storage nodes delete the batches of `run` whose first event is below `end_event`. Those hold
/// only events of the first `block_count` luminosity blocks. They also delete those blocks' raw
/// batches.
struct LuminosityBlockPrune {
  RunNumber run = 0;
  uint32_t block_count = 0;
  EventNumber end_event = 0;
  /// Some of the events were transferred only to streams that keep a part of their fragments.
  bool drops_raw_data = false;
  TALVIK_FIELDS(run, block_count, end_event, drops_raw_data)
};

/// `sums` has at most one element for each run.
void add_block_prune(std::vector<LuminosityBlockPrune>& sums, const LuminosityBlockPrune& prune);
/// Returns a prune of no block if `run` has none.
LuminosityBlockPrune get_block_prune(const std::vector<LuminosityBlockPrune>& sums, RunNumber run);

std::vector<EventInterval> create_block_set(const std::vector<uint32_t>& blocks);

/// Luminosity blocks that were transferred without some kept events. A later EventRecovery or
/// DeletionReceipt revokes it for the blocks that it covers.
struct EventLoss {
  RunNumber run = 0;
  std::vector<EventInterval> blocks;  ///< The set of their numbers.
  TALVIK_FIELDS(run, blocks)
};

/// Luminosity blocks of an EventLoss that have since been transferred with all kept events. It has
/// no effect on pruned blocks.
struct EventRecovery {
  RunNumber run = 0;
  std::vector<EventInterval> blocks;
  TALVIK_FIELDS(run, blocks)
};

/// Shares an entry with the RunStart of `run`, so that reading the run needs no earlier file.
struct RunCheckpoint {
  RunNumber run = 0;
  Bytes state;  ///< The encoded LedgerState before the entry, without requests and menus.
  TALVIK_FIELDS(run, state)
};

/// The nodes delete the trigger record and the ledger files of `run`, and keep its summary. The run
/// is pruned, every earlier one is retired, and a later one has started.
struct RunRetirement {
  RunNumber run = 0;
  TALVIK_FIELDS(run)
};

/// The effect of the records above in a prefix of the ledger.
struct Retention {
  struct CheckpointLocation {
    RunNumber run = 0;
    uint64_t file_index = 0;
    TALVIK_FIELDS(run, file_index)
  };

  RunNumber last_retired_run = 0;
  std::vector<CheckpointLocation> checkpoints;  ///< Of the runs that are not retired, in order.
  /// The sum for each run. That of a wholly pruned run stays only if it dropped raw data.
  std::vector<LuminosityBlockPrune> block_prunes;
  TALVIK_FIELDS(last_retired_run, checkpoints, block_prunes)

  LuminosityBlockPrune get_prune(RunNumber run) const { return get_block_prune(block_prunes, run); }
  /// Returns the first ledger file that a reader of `run`, which is not retired, needs. That is
  /// file 0 for a run of a release that wrote no RunCheckpoint.
  uint64_t get_first_file(RunNumber run) const;
  /// Returns a ledger file after which no entry belongs to `run`, or UINT64_MAX.
  uint64_t get_last_file(RunNumber run) const;
  /// The files below this one are deleted.
  uint64_t get_first_kept_file() const { return get_first_file(last_retired_run + 1); }
};

}  // namespace talvik
