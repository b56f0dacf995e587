// The ledger's copy of the trigger's totals. It commits with the count of the events, so that the
// trigger's disk holds nothing that a luminosity needs. See journal/durable-luminosity.md.
#pragma once

#include "format/trigger_record.h"

namespace talvik {

/// The first ledger version whose TriggerProgress has a checksum.
inline constexpr uint16_t kTriggerChecksumVersion = 6;

/// The totals of one luminosity block so far. It replaces the earlier record of that block.
struct TriggerProgress {
  RunNumber run = 0;
  TriggerInterval interval;  ///< From the start of the block.
  Uncertainty uncertainty;
  bool ends_in_pause = false;
  bool ends_luminosity_block = false;
  bool ends_run = false;
  CounterCorrections corrections;  ///< Since ledger version 5. They hold at the end of `interval`.
  /// The TriggerChunk::checksum of the last chunk, which an empty block has from the previous one.
  /// 0 before the first chunk, and before kTriggerChecksumVersion.
  uint64_t checksum = 0;

  /// The bits of the encoded byte that was `ends_run` alone before version 5.
  static constexpr uint8_t kEndsRun = 1;
  /// `corrections` and `uncertainty.vetoed_count` follow, and are not both the default.
  static constexpr uint8_t kHasCorrections = 2;
  static constexpr uint8_t kHasChecksum = 4;       ///< `checksum` follows, and is not 0.
  static constexpr uint8_t kHasUncountedTime = 8;  ///< Likewise, `corrections.uncounted_time`.
  bool has_corrections() const {
    return corrections != CounterCorrections{} || uncertainty.vetoed_count > 0;
  }
  void visit_fields(auto&& write) const {
    const uint8_t flags = (ends_run ? kEndsRun : 0) | (has_corrections() ? kHasCorrections : 0) |
                          (checksum != 0 ? kHasChecksum : 0) |
                          (corrections.uncounted_time != 0ns ? kHasUncountedTime : 0);
    write(run, interval, uncertainty, ends_in_pause, ends_luminosity_block, flags);
    if (has_corrections()) write(corrections, uncertainty.vetoed_count);
    if (checksum != 0) write(checksum);
    if (corrections.uncounted_time != 0ns) write(corrections.uncounted_time);
  }
  bool visit_fields(auto&& read) {
    uint8_t flags = 0;
    if (!read(run, interval, uncertainty, ends_in_pause, ends_luminosity_block, flags) ||
        flags > (kEndsRun | kHasCorrections | kHasChecksum | kHasUncountedTime)) {
      return false;
    }
    ends_run = (flags & kEndsRun) != 0;
    Duration& uncounted_time = corrections.uncounted_time;
    return ((flags & kHasCorrections) == 0 || read(corrections, uncertainty.vetoed_count)) &&
           ((flags & kHasChecksum) == 0 || (read(checksum) && checksum != 0)) &&
           ((flags & kHasUncountedTime) == 0 || (read(uncounted_time) && uncounted_time != 0ns)) &&
           has_corrections() == ((flags & kHasCorrections) != 0);
  }

  RecordPosition get_end() const { return get_end_position(interval, ends_luminosity_block); }
  /// Returns the empty block that follows this one.
  TriggerProgress start_next_block() const;
  /// True if this is a later state of the open block `earlier`.
  bool extends(const TriggerProgress& earlier) const;
};

/// The luminosity blocks of a run that have no LuminosityBlock record yet.
struct PendingLuminosityBlocks {
  std::vector<TriggerProgress> closed;  ///< In order. They wait for outcomes.
  TriggerProgress open;                 ///< It stays empty after the run's end.
  TALVIK_FIELDS(closed, open)

  /// Returns `closed`, and `open` unless it is empty.
  std::vector<TriggerProgress> list_blocks() const;
  void add_progress(const TriggerProgress& progress);
  /// Erases the closed blocks below `luminosity_block`.
  void release_below(uint32_t luminosity_block);
};

}  // namespace talvik
