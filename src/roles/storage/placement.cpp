#include "roles/storage/placement.h"

#include "roles/storage/file_io.h"

namespace talvik::storage {
namespace {

void add_outcome(const BlockOutcome& outcome, uint16_t node, uint64_t sequence,
                 Placements& placements) {
  const auto [first, second] = outcome.storage_nodes;
  if (outcome.kept.empty() || (first != node && second != node)) return;
  placements[{outcome.run, outcome.first_event, outcome.batch_id}] = {
      first == node ? second : first, sequence, outcome.kept.front().index,
      outcome.kept.back().index, static_cast<uint32_t>(outcome.kept.size())};
}

void add_relocation(const Relocation& relocation, uint16_t node, uint64_t sequence,
                    Placements& placements) {
  Placement placement{std::nullopt, sequence};
  if (node == relocation.kept_node) {
    placement.other_holder = relocation.new_node;
  } else if (node == relocation.new_node) {
    placement.other_holder = relocation.kept_node;
  } else if (node != relocation.old_node) {
    return;
  }
  for (const BatchKey& key : relocation.batches) placements[key] = placement;
}

/// Adds every relocated batch of `entry`, and each new one whose holders are both down. Only a
/// batch with two such holders gets an `other_holder`.
void add_unavailable_batches(const LedgerSummary& ledger, const LedgerEntry& entry,
                             Placements& placements) {
  const auto place = [&](uint16_t first, uint16_t second) {
    const bool are_down =
        ledger.get_storage_node(first).down && ledger.get_storage_node(second).down;
    return Placement{are_down ? std::optional(second) : std::nullopt};
  };
  for (const LedgerRecord& record : entry.records) {
    if (const auto* outcome = std::get_if<BlockOutcome>(&record)) {
      const Placement placement = place(outcome->storage_nodes[0], outcome->storage_nodes[1]);
      if (outcome->kept.empty() || !placement.other_holder) continue;
      placements[{outcome->run, outcome->first_event, outcome->batch_id}] = placement;
    } else if (const auto* relocation = std::get_if<Relocation>(&record)) {
      for (const BatchKey& key : relocation->batches) {
        placements[key] = place(relocation->kept_node, relocation->new_node);
      }
    }
  }
}

using EntryReader = std::function<void(const LedgerEntry&, Placements&)>;

/// True if `ledger` has pruned every batch of its prefix `earlier`.
bool has_pruned_prefix(const LedgerSummary& ledger, const LedgerSummary& earlier) {
  const EventNumber decided_end = earlier.decided.empty() ? 0 : earlier.decided.back().end;
  if (earlier.run == 0 || decided_end >= ledger.get_pruned_end(earlier.run)) return false;
  for (RunNumber run = earlier.run - 1; run > ledger.retention.last_retired_run; --run) {
    if (!ledger.is_pruned(run)) return false;
  }
  return true;
}

/// Returns nothing, and sets `inventory.damaged_ledger_file`, if the file is damaged.
Placements read_placements(FileSystem& disk, const LedgerSummary& ledger, uint64_t file_index,
                           const EntryReader& read_entry, Inventory& inventory) {
  const Bytes contents = read_ledger_file(disk, file_index);
  inventory.read_bytes += contents.size();
  const std::optional<LedgerFile> file = parse_ledger_file(contents, file_index);
  const uint64_t entry_count =
      std::min(kLedgerFileEntries, ledger.position.sequence - file_index * kLedgerFileEntries);
  if (!file || file->entries.size() < entry_count) {
    inventory.damaged_ledger_file = file_index;
    return {};
  }
  inventory.are_earlier_files_pruned |= has_pruned_prefix(ledger, file->summary);
  Placements placements;
  for (const ByteView encoded : std::span(file->entries).first(entry_count)) {
    if (const auto entry = decode<LedgerEntry>(encoded)) read_entry(*entry, placements);
  }
  return placements;
}

std::set<uint64_t> find_later_relocation_files(const LedgerSummary& ledger, uint64_t file_index,
                                               const Placements& placements) {
  std::set<uint64_t> file_indexes;
  for (const RelocationSpan& span : ledger.relocations) {
    const auto first = placements.lower_bound({span.run, span.lowest_event, 0});
    if (span.file_index > file_index && first != placements.end() && first->first.run == span.run &&
        first->first.first_event <= span.highest_event) {
      file_indexes.insert(span.file_index);
    }
  }
  return file_indexes;
}

/// Omits the batches that are pruned, or for which a later file has a placement.
Placements read_latest_placements(FileSystem& disk, const LedgerSummary& ledger,
                                  uint64_t file_index, const EntryReader& read_entry,
                                  Inventory& inventory) {
  Placements placements = read_placements(disk, ledger, file_index, read_entry, inventory);
  std::erase_if(placements, [&](const auto& pair) { return ledger.is_pruned(pair.first); });
  for (const uint64_t later_index : find_later_relocation_files(ledger, file_index, placements)) {
    for (const auto& later : read_placements(disk, ledger, later_index, read_entry, inventory)) {
      placements.erase(later.first);
    }
  }
  return placements;
}

}  // namespace

void add_placements(const LedgerEntry& entry, uint16_t node, Placements& placements) {
  const uint64_t sequence = entry.previous.sequence + 1;
  for (const LedgerRecord& record : entry.records) {
    if (const auto* outcome = std::get_if<BlockOutcome>(&record)) {
      add_outcome(*outcome, node, sequence, placements);
    } else if (const auto* relocation = std::get_if<Relocation>(&record)) {
      add_relocation(*relocation, node, sequence, placements);
    }
  }
}

Inventory take_inventory(FileSystem& disk, const LedgerSummary& ledger, uint64_t file_index,
                         uint16_t node, SegmentFinder& finder) {
  Inventory inventory;
  if (file_index < ledger.retention.get_first_kept_file())
    return {.are_earlier_files_pruned = true};
  Placements& placements = inventory.placements;
  const auto read_entry = [node](const LedgerEntry& entry, Placements& found) {
    add_placements(entry, node, found);
  };
  placements = read_latest_placements(disk, ledger, file_index, read_entry, inventory);
  if (std::ranges::count_if(ledger.storage_nodes, &StorageNodeSummary::down) >= 2) {
    inventory.unavailable_count = std::ranges::count_if(
        read_latest_placements(disk, ledger, file_index,
                               std::bind_front(add_unavailable_batches, std::cref(ledger)),
                               inventory),
        [](const auto& pair) { return pair.second.other_holder.has_value(); });
  }
  if (inventory.damaged_ledger_file) return inventory;

  std::set<BatchKey> keys;
  for (const auto& [key, placement] : placements) keys.insert(keys.end(), key);
  SegmentSearch search = finder.find_batches(disk, keys);
  if (!search.damaged.empty()) {
    for (const SegmentPath& path : search.damaged) rewrite_segment(disk, path, {});
    inventory.found_damaged_segment = true;
    search = find_published_batches(disk, keys);
  }
  for (const PublishedBatch& batch : search.batches) inventory.published.insert(batch.key);

  std::erase_if(keys, [&](const BatchKey& key) {
    return inventory.published.contains(key) || !placements.at(key).other_holder;
  });
  restore_quarantined_batches(disk, keys);
  for (const PublishedBatch& batch : find_published_batches(disk, keys).batches) {
    inventory.published.insert(batch.key);
  }
  // A restored or rewritten file whose directory sync failed is not yet a durable copy.
  std::set<RunNumber> runs;
  for (const BatchKey& key : inventory.published) runs.insert(key.run);
  // Nor is the removal of a relocated copy durable, if its process was killed before the sync.
  const std::vector<RunNumber> stored_runs = list_runs(disk);
  for (const auto& [key, placement] : placements) {
    if (!placement.other_holder && !runs.contains(key.run) &&
        std::ranges::count(stored_runs, key.run) > 0) {
      runs.insert(key.run);
    }
  }
  for (const RunNumber run : runs) disk.sync_directory(get_event_directory(run));
  return inventory;
}

}  // namespace talvik::storage
