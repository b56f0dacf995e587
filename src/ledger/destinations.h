// What the ledger records about the destinations of transfers (docs/reference/transfer.md).
#pragma once

#include "ledger/event_intervals.h"

namespace talvik {

/// Random. A destination holds its own in a file.
using DestinationId = uint64_t;

/// Returns 16 hexadecimal digits.
std::string format_destination_id(DestinationId id);
std::optional<DestinationId> parse_destination_id(std::string_view text);

/// The directory `paths` is the destination `id`, and no longer any other.
struct DestinationRecord {
  DestinationId id = 0;
  std::vector<std::string> paths;  ///< Absolute: as given, and without symbolic links.
  /// The run numbers that a transfer follows from now on. Empty if it only makes one pass.
  EventInterval followed_runs;
  TALVIK_FIELDS(id, paths, followed_runs)
};

/// Shares an entry with the prune or retirement that it justifies. The files of the luminosity
/// blocks from `first_block` to `end_block` have just been verified at each of `destinations`, and
/// so have the run's records unless the entry has a LuminosityBlockPrune.
struct DeletionReceipt {
  RunNumber run = 0;
  std::string run_id;  ///< That the destinations name; see `compute_run_id`.
  std::vector<DestinationId> destinations;
  uint32_t first_block = 0;
  uint32_t end_block = 0;
  uint64_t event_count = 0;  ///< In those files, or listed there as lost.
  uint64_t size_bytes = 0;   ///< Of those files, at one destination.
  TALVIK_FIELDS(run, run_id, destinations, first_block, end_block, event_count, size_bytes)
};

/// What a ledger archive says about a range of a run's luminosity blocks.
struct RecordedLuminosityBlocks {
  std::string run_id;
  uint32_t block_count = 0;   ///< The closed blocks of the whole run.
  uint32_t pruned_count = 0;  ///< Likewise, the pruned ones.
  uint64_t event_count = 0;   ///< The kept events of the range.
  EventNumber end_event = 0;  ///< Of the last block below the range's end; 0 if there is none.
  /// The batches with a lower first event hold no event from `end_event` on.
  EventNumber prunable_end = 0;
};

/// A transfer that does not prune has written the first `block_count` luminosity blocks of `run`.
struct TransferProgress {
  RunNumber run = 0;
  uint32_t block_count = 0;
  TALVIK_FIELDS(run, block_count)
};

/// The destinations in a prefix of the ledger.
struct DestinationTable {
  struct Destination {
    DestinationId id = 0;
    std::vector<std::string> paths;
    std::vector<EventInterval> runs;  ///< The set of the run numbers of its receipts.
    TALVIK_FIELDS(id, paths, runs)
  };

  std::vector<Destination> destinations;  ///< The most recently used ones, the latest last.
  TALVIK_FIELDS(destinations)

  void apply(const DestinationRecord& record);
  void apply(const DeletionReceipt& receipt);
  /// These return null if there is no such destination.
  const Destination* find_by_id(DestinationId id) const;
  const Destination* find_by_path(const std::string& path) const;
};

/// The closed luminosity blocks that no transfer has confirmed, in a bounded size.
struct TransferBacklog {
  /// The blocks of `run` below `end_block` that are in no earlier span.
  struct Span {
    RunNumber run = 0;
    uint32_t end_block = 0;
    int64_t unix_time_ns = 0;  ///< When the first of them ended.
    uint64_t size_bytes = 0;   ///< An estimate of the payload of their kept events.
    TALVIK_FIELDS(run, end_block, unix_time_ns, size_bytes)
  };

  std::vector<Span> spans;      ///< In order.
  EventInterval followed_runs;  ///< Of the last DestinationRecord that has any.
  uint64_t open_bytes = 0;      ///< Kept since the last block was closed.
  TALVIK_FIELDS(spans, followed_runs, open_bytes)

  void add_block(RunNumber run, uint32_t block, int64_t unix_time_ns);
  void remove_blocks(RunNumber run, uint32_t block_count = UINT32_MAX);
  bool is_followed(RunNumber run) const {
    return followed_runs.first <= run && run < followed_runs.end;
  }
};

}  // namespace talvik
