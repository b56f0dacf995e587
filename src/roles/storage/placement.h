// Derives from the archive which batches belong on a node, one ledger file at a time.
#pragma once

#include <map>
#include <set>

#include "base/disk.h"
#include "ledger/ledger_file.h"
#include "roles/storage/segment_io.h"

namespace talvik::storage {

struct Placement {
  /// The node with the second copy, or `std::nullopt` if the batch was relocated away from here.
  std::optional<uint16_t> other_holder;
  uint64_t sequence = 0;  ///< Of the entry that says so.
  /// The offsets of its first and last stored event from the key's `first_event`, and the number
  /// of its events. A Relocation does not state them.
  uint32_t first_index = 0;
  uint32_t last_index = 0;
  uint32_t event_count = 1;
};
using Placements = std::map<BatchKey, Placement>;

/// Adds what `entry` says about the batches of `node` to `placements`.
void add_placements(const LedgerEntry& entry, uint16_t node, Placements& placements);

struct Inventory {
  /// The batches for which the ledger file has the latest record that involves the node.
  Placements placements;
  std::set<BatchKey> published;  ///< Those of `placements` that are in a segment's index.
  /// A ledger file that was needed but is damaged. Nothing else is valid then.
  std::optional<uint64_t> damaged_ledger_file;
  uint64_t unavailable_count = 0;  ///< Its batches on any two nodes that are both down.
  bool found_damaged_segment = false;
  bool are_earlier_files_pruned = false;  ///< They place no batch that is still stored.
  uint64_t read_bytes = 0;                ///< Of ledger files.
};

/// Blocking. Compares ledger file `file_index`, as of `ledger`, with the published segments.
/// Rewrites the segments whose index is damaged, and restores what it can from quarantined files.
Inventory take_inventory(FileSystem& disk, const LedgerSummary& ledger, uint64_t file_index,
                         uint16_t node, SegmentFinder& finder);

}  // namespace talvik::storage
