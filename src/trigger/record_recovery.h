// Reads the uncommitted part of the trigger record after a restart, and repairs it.
#pragma once

#include <map>

#include "protocol/disk.h"
#include "protocol/ledger_file.h"

namespace talvik {

struct RecoveredRecord {
  /// The chunks from the last committed luminosity block on, which shows whether the run has ended.
  std::vector<TriggerChunk> chunks;
  /// Spans the damaged chunks that intact ones follow. Chunks without times have replaced them.
  std::optional<EventInterval> damaged_events;
  bool is_new = false;                      ///< No earlier process has opened the run on this disk.
  std::map<uint32_t, uint64_t> file_sizes;  ///< By uncommitted luminosity block.
};

/// `origin` is the empty interval after the last committed luminosity block. Cuts off a torn last
/// chunk, keeps every intact one, and syncs the result. Throws std::system_error.
RecoveredRecord recover_record(FileSystem& file_system, RunNumber run,
                               const TriggerInterval& origin);

}  // namespace talvik
