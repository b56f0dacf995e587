// The [storage] table.
#pragma once

#include "base/types.h"

namespace talvik {

/// The storage nodes that hold each batch. The ledger format fixes it.
inline constexpr size_t kCopyCount = 2;

struct StorageConfig {
  Duration timeout = 10s;       ///< The silence after which a node's copies are restored elsewhere.
  uint64_t memory = 256 << 20;  ///< For batches in transit. One larger batch is admitted alone.
  uint64_t resident_memory = 0;  ///< Not a key: the part of `memory` that is allocated at start.
  /// Writes stop below this much free space, which is left to the ledger and to rewrites.
  uint64_t reserved_space = 1'000'000'000;

  uint64_t segment_size = 256 << 20;  ///< A segment is closed at this size,
  Duration segment_idle_time = 2s;    ///< after this long without a write,
  Duration segment_max_age = 30s;     ///< or at this age.

  uint64_t max_unsynced_size = 16 << 20;  ///< The most that is written and not synced.
  uint64_t max_write_size = 4 << 20;      ///< The most in all running system calls.
  /// Buffered writes took three times the CPU time for at most half the bandwidth, but leave new
  /// files in the page cache for a reader on the same host (journal/storage-write-path.md).
  bool direct_io = true;
  /// Allocates `segment_size` for each new segment. It raised buffered bandwidth 1.4 to 2.1 times.
  /// It is off because direct I/O gained nothing measurable, and it holds unused disk space. Turn
  /// it on with `direct_io` off (journal/storage-write-path.md).
  bool preallocate = false;

  // In bytes per second.
  double max_write_rate = 0;  ///< 0 means no limit.
  double repair_rate = 200e6;
  double scrub_rate = 20e6;
  Duration scrub_interval = 30s;  ///< The wait before each pass over all files.
};

}  // namespace talvik
