// Derives from the archive which batches belong on a node, one ledger file at a time.
#pragma once

#include <map>
#include <set>

#include "base/disk.h"
#include "ledger/ledger_file.h"
#include "roles/storage/disk/segment_io.h"

namespace talvik::storage {

struct Placement {
  /// The node with the second copy, or `std::nullopt` if the batch was relocated away from here.
  std::optional<uint16_t> other_holder;
  uint64_t sequence = 0;  ///< Of the entry that says so.
  /// The offsets of its first and last stored event from the key's `first_event`, and the number
  /// of its events. A Relocation does not state them; take_inventory adds them for a missing batch.
  uint32_t first_index = 0;
  uint32_t last_index = 0;
  uint32_t event_count = 0;
  /// Of a batch that was relocated away: the nodes that hold it now. take_inventory sets them.
  std::array<uint16_t, 2> holders{};
};
using Placements = std::map<BatchKey, Placement>;

/// Adds what `entry` says about the batches of `node` to `placements`.
void add_placements(const LedgerEntry& entry, uint16_t node, Placements& placements);

inline bool has_two_down_nodes(const LedgerSummary& ledger) {
  return std::ranges::count_if(ledger.storage_nodes, &StorageNodeSummary::down) >= 2;
}

struct Inventory {
  /// The batches for which the ledger file has the latest record that involves the node.
  Placements placements;
  std::set<BatchKey> published;  ///< Those of `placements` that are in a segment's index.
  /// A ledger file that was needed but is damaged. Nothing else is valid then.
  std::optional<uint64_t> damaged_ledger_file;
  uint64_t unavailable_count = 0;  ///< Its batches on any two nodes that are both down.
  bool has_changed_files = false;
  /// An operation failed, so the disk may not be as the ledger demands, or not durably.
  bool is_incomplete = false;
  bool are_earlier_files_pruned = false;  ///< They place no batch that is still stored.
  uint64_t read_bytes = 0;                ///< Of ledger files.
};

/// The ledger as a node knows it: its archive, and the entries that it could not append.
struct KnownLedger {
  LedgerSummary summary;  ///< Includes `unarchived_entries`.
  uint64_t archived_sequence = 0;
  /// In order, with only the Relocations and the outcomes that name the node.
  std::vector<std::shared_ptr<const LedgerEntry>> unarchived_entries;
};

/// Blocking. Compares ledger file `file_index`, as of `ledger`, with the published segments.
/// Rewrites the segments whose index is damaged, restores what it can from quarantined files, and
/// removes duplicates.
Inventory take_inventory(FileSystem& disk, const KnownLedger& ledger, uint64_t file_index,
                         uint16_t node, SegmentFinder& finder);

}  // namespace talvik::storage
