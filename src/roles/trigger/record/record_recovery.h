// Reads the uncommitted part of the trigger record after a restart, and repairs it. Only files that
// have a committed checksum are continued; see journal/trigger-checksums.md.
#pragma once

#include <map>

#include "base/disk.h"
#include "ledger/trigger_progress.h"

namespace talvik {

/// The state of the ledger from which the process `incarnation` continues a run.
struct RecordOrigin {
  RunNumber run = 0;
  PendingLuminosityBlocks pending_blocks;
  uint64_t previous_incarnation = 0;  ///< The holder of the reservation, or 0.
  uint64_t incarnation = 0;
  uint64_t run_id = 0;  ///< Differs between runs with one number. 0 if the ledger has none.

  /// The TriggerChunk::record_id of the process `writer`: 32 bits of the run, and 32 of `writer`.
  uint64_t get_record_id(uint64_t writer) const {
    return (run_id != 0 ? run_id : run) << 32 | static_cast<uint32_t>(writer);
  }
};

/// Where the next chunk is written.
struct RecordEnd {
  uint32_t luminosity_block = 0;  ///< Of the last file that has chunks.
  uint64_t file_size = 0;
  uint64_t file_checksum = 0;
  uint64_t previous_checksum = 0;  ///< See TriggerChunk.
  /// If set, the files from the ledger's open block on are of another history. Before the next
  /// chunk, they are renamed, and the file of `luminosity_block` gets these contents.
  std::optional<Bytes> replacement;
};

struct RecoveredRecord {
  /// The chunks from the last committed luminosity block on, which shows whether the run has ended.
  /// Lost chunks are replaced by chunks without times; see `repair_chunks`.
  std::vector<TriggerChunk> chunks;
  bool is_missing = false;  ///< The disk lacks the record that the ledger has committed.
  RecordEnd end;
  /// By luminosity block: the contents of the files in which `chunks` differ from those on the
  /// disk. An outdated manager takes closed files for open ones, so write them only after the
  /// claim.
  std::map<uint32_t, Bytes> repaired_files;
};

/// Cuts off a torn last chunk, keeps every intact one, and syncs the result. It changes no intact
/// chunk, because `origin` may be from an outdated manager. Throws std::system_error.
RecoveredRecord recover_record(FileSystem& file_system, const RecordOrigin& origin);

/// Writes RecoveredRecord::repaired_files, each atomically. Throws std::system_error.
void write_repaired_files(FileSystem& file_system, RunNumber run,
                          const std::map<uint32_t, Bytes>& files);

/// Renames the files from the ledger's open block on. They keep times that exist nowhere else.
void rename_superseded_files(FileSystem& file_system, const RecordOrigin& origin);

}  // namespace talvik
