// What the ledger says about the files of a run's trigger record, and their verification.
#pragma once

#include "offline/reader/ledger.h"

namespace talvik {

/// The file of one luminosity block.
struct TriggerFile {
  std::optional<Bytes> contents;     ///< Unset if it does not exist.
  std::vector<TriggerChunk> chunks;  ///< Empty unless the ledger confirms the file.
  bool is_whole = false;  ///< `chunks` are all of `contents`, and end the luminosity block.
  /// No other file has more times: it has the committed checksum, or it is a whole file of an
  /// earlier release in which no chunk stands for lost ones.
  bool is_original = false;
  bool is_damaged = false;  ///< `chunks` are the intact ones of a damaged file, and may have gaps.
  /// The storage nodes whose copies could not be read. Empty if `is_original`.
  std::vector<uint16_t> failed_nodes;

  /// True if it is whole and `other` is not, or else if it has more times.
  bool is_better_than(const TriggerFile& other) const;
};

struct TriggerIndex {
  RunNumber run = 0;
  TriggerOrigin origin;
  /// The last committed checksum of each luminosity block. Earlier releases committed none.
  std::map<uint32_t, uint64_t> checksums;
  /// The totals of the closed blocks that have no checksum.
  std::map<uint32_t, TriggerInterval> released_totals;
  // These confirm a file whose last committed chunk is damaged.
  uint32_t closed_block_count = 0;
  int64_t start_unix_time_ns = 0;           ///< Of the RunStart.
  std::vector<EventInterval> lost_records;  ///< That a TriggerRestart has declared.

  /// Returns the highest luminosity block that has either, plus 1.
  uint32_t count_blocks() const;
  /// With a checksum, it cuts `contents` after the committed chunks.
  TriggerFile parse_file(std::optional<Bytes> contents, uint32_t block) const;
  /// Throws std::runtime_error if `node` cannot be read.
  TriggerFile read_file(const NodeFiles& node, uint32_t block) const;
  /// Returns a file without contents if `node` cannot be read.
  TriggerFile try_read_file(const NodeFiles& node, uint32_t block) const;
};

/// An `earlier` index of the same run saves the search for the origin.
TriggerIndex create_trigger_index(const Ledger& ledger, const RunIndex& run,
                                  const TriggerIndex* earlier = nullptr);
/// Reads the summary of `run`, or else its entries. It skips those that are lost.
TriggerIndex read_trigger_index(const Ledger& ledger, RunNumber run);

/// Returns the progress that has committed `event`, whose outcome is in entry `sequence`. Returns
/// `std::nullopt` if that has no checksum, or cannot be read.
std::optional<TriggerProgress> find_trigger_progress(const Ledger& ledger, RunNumber run,
                                                     EventNumber event, uint64_t sequence);

}  // namespace talvik
