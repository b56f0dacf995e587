// Reads the uncommitted part of the trigger record after a restart, and repairs it.
#pragma once

#include <map>

#include "base/disk.h"
#include "format/trigger_lineage.h"
#include "ledger/ledger_file.h"

namespace talvik {

/// The state of the ledger from which the process `incarnation` continues a run.
struct RecordOrigin {
  RunNumber run = 0;
  PendingLuminosityBlocks pending_blocks;
  uint64_t previous_incarnation = 0;  ///< The holder of the reservation, or 0.
  uint64_t incarnation = 0;
  bool is_stopped = false;
  uint64_t run_id = 0;  ///< Differs between runs with one number. 0 if the ledger has none.

  /// The first luminosity block without a LuminosityBlock record.
  uint32_t get_first_block() const {
    return pending_blocks.open.interval.luminosity_block - pending_blocks.closed.size();
  }
};

struct RecoveredRecord {
  /// The chunks from the last committed luminosity block on, which shows whether the run has ended.
  /// Lost chunks are replaced by chunks without times; see `repair_chunks`.
  std::vector<TriggerChunk> chunks;
  bool is_new = false;  ///< The previous process has not opened the run on this disk.
  TriggerLineage lineage;
  std::map<uint32_t, uint64_t> file_sizes;  ///< By uncommitted luminosity block.
};

/// Renames the files that a process on another disk has superseded, cuts off a torn last chunk,
/// keeps every intact one, extends the lineage, and syncs the result. Throws std::system_error.
RecoveredRecord recover_record(FileSystem& file_system, const RecordOrigin& origin);

/// Replaces the lineage of `run` atomically, without syncing its directory.
void write_lineage(FileSystem& file_system, RunNumber run, const TriggerLineage& lineage);

}  // namespace talvik
