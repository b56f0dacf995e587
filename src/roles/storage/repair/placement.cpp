#include "roles/storage/repair/placement.h"

#include "roles/storage/disk/file_io.h"

namespace talvik::storage {
namespace {

void add_outcome(const BlockOutcome& outcome, uint16_t node, uint64_t sequence,
                 Placements& placements) {
  const auto [first, second] = outcome.storage_nodes;
  if (outcome.kept.empty() || (first != node && second != node)) return;
  placements[outcome.get_batch_key()] = {first == node ? second : first, sequence,
                                         outcome.kept.front().index, outcome.kept.back().index,
                                         static_cast<uint32_t>(outcome.kept.size())};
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
    for_each_batch(record, [&](const BlockOutcome& outcome) {
      const Placement placement = place(outcome.storage_nodes[0], outcome.storage_nodes[1]);
      if (placement.other_holder) placements[outcome.get_batch_key()] = placement;
    });
    if (const auto* relocation = std::get_if<Relocation>(&record)) {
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
  return std::ranges::none_of(earlier.relocations, [&](const RelocationSpan& span) {
    return is_raw_batch(span.highest_event) &&
           ledger.skip_pruned_batches(span.run, std::max(span.lowest_event, kFirstRawEvent)) <=
               span.highest_event;
  });
}

/// Returns the entries up to `archived_sequence`, or `std::nullopt` if the file is damaged.
std::optional<LedgerFile> parse_archived_entries(ByteView contents, uint64_t file_index,
                                                 uint64_t archived_sequence) {
  std::optional<LedgerFile> file = parse_ledger_file(contents, file_index);
  const uint64_t entry_count =
      std::min(kLedgerFileEntries, archived_sequence - file_index * kLedgerFileEntries);
  if (!file || file->entries.size() < entry_count) return std::nullopt;
  file->entries.resize(entry_count);
  return file;
}

void read_entries(const LedgerFile& file, const EntryReader& read_entry, Placements& placements) {
  for (const ByteView encoded : file.entries) {
    if (const auto entry = decode<LedgerEntry>(encoded)) read_entry(*entry, placements);
  }
}

void truncate_ledger_file(FileSystem& disk, uint64_t file_index, uint64_t size) {
  const auto file = disk.open_file(get_ledger_file_path(file_index), OpenMode::kExisting);
  file->truncate(size);
  file->sync();
}

/// Returns nothing, and sets `inventory.damaged_ledger_file`, if the file is damaged.
Placements read_placements(FileSystem& disk, const KnownLedger& ledger, uint64_t file_index,
                           const EntryReader& read_entry, Inventory& inventory) {
  Placements placements;
  if (file_index * kLedgerFileEntries < ledger.archived_sequence) {
    const Bytes contents = read_uncached_file(disk, get_ledger_file_path(file_index));
    inventory.read_bytes += contents.size();
    const auto file = parse_archived_entries(contents, file_index, ledger.archived_sequence);
    if (!file) {
      inventory.damaged_ledger_file = file_index;
      return {};
    }
    if (file->entries.size() == kLedgerFileEntries && file->valid_size < contents.size()) {
      inventory.is_incomplete |=
          !try_logged_operation([&] { truncate_ledger_file(disk, file_index, file->valid_size); });
    }
    inventory.are_earlier_files_pruned |= has_pruned_prefix(ledger.summary, file->summary);
    read_entries(*file, read_entry, placements);
  }
  for (const auto& entry : ledger.unarchived_entries) {
    if (get_ledger_file_index(entry->previous.sequence + 1) == file_index) {
      read_entry(*entry, placements);
    }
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
Placements read_latest_placements(FileSystem& disk, const KnownLedger& ledger, uint64_t file_index,
                                  const EntryReader& read_entry, Inventory& inventory) {
  Placements placements = read_placements(disk, ledger, file_index, read_entry, inventory);
  std::erase_if(placements, [&](const auto& pair) { return ledger.summary.is_pruned(pair.first); });
  for (const uint64_t later_index :
       find_later_relocation_files(ledger.summary, file_index, placements)) {
    for (const auto& later : read_placements(disk, ledger, later_index, read_entry, inventory)) {
      placements.erase(later.first);
    }
  }
  return placements;
}

/// Sets `holders` in those of `inventory.placements` that were relocated away.
void add_holders(FileSystem& disk, const KnownLedger& ledger, uint64_t file_index,
                 Inventory& inventory) {
  Placements& placements = inventory.placements;
  const auto has_other_holder = [](const auto& pair) { return !!pair.second.other_holder; };
  if (std::ranges::all_of(placements, has_other_holder)) return;
  const auto read_entry = [&](const LedgerEntry& entry, Placements& /*found*/) {
    for (const LedgerRecord& record : entry.records) {
      const auto* relocation = std::get_if<Relocation>(&record);
      if (relocation == nullptr) continue;
      for (const BatchKey& key : relocation->batches) {
        if (const auto placement = placements.find(key); placement != placements.end())
          placement->second.holders = {relocation->kept_node, relocation->new_node};
      }
    }
  };
  read_placements(disk, ledger, file_index, read_entry, inventory);
  for (const uint64_t index : find_later_relocation_files(ledger.summary, file_index, placements))
    read_placements(disk, ledger, index, read_entry, inventory);
}

/// Returns the file with the outcome of `key`, unless a damaged file misleads the search.
uint64_t find_outcome_file(FileSystem& disk, const KnownLedger& ledger, const BatchKey& key) {
  uint64_t first = ledger.summary.retention.get_first_kept_file();
  for (uint64_t last = get_ledger_file_index(ledger.archived_sequence); first < last;) {
    const uint64_t middle = last - (last - first) / 2;
    const auto summary = parse_ledger_summary(read_ledger_file(disk, middle));
    if (summary && summary->is_decided(key)) {
      last = middle - 1;
    } else {
      first = middle;
    }
  }
  return first;
}

/// Completes those `placements` of `keys` that come from a Relocation.
void add_event_ranges(FileSystem& disk, const KnownLedger& ledger, const std::set<BatchKey>& keys,
                      Placements& placements) {
  const auto add_outcomes = [](const LedgerEntry& entry, Placements& found) {
    for (const LedgerRecord& record : entry.records) {
      for_each_batch(record, [&](const BlockOutcome& outcome) {
        add_outcome(outcome, outcome.storage_nodes[0], 0, found);
      });
    }
  };
  Placements outcomes;
  for (const BatchKey& key : keys) {
    Placement& placement = placements.at(key);
    if (is_raw_batch(key.first_event)) placement.event_count = 1;
    if (placement.event_count > 0) continue;
    if (!outcomes.contains(key)) {
      Inventory ignored;
      outcomes = read_placements(disk, ledger, find_outcome_file(disk, ledger, key), add_outcomes,
                                 ignored);
    }
    const auto outcome = outcomes.find(key);
    if (outcome == outcomes.end()) return;  // `ledger_loss` reports the file that has it.
    placement.first_index = outcome->second.first_index;
    placement.last_index = outcome->second.last_index;
    placement.event_count = outcome->second.event_count;
  }
}

/// Sets `inventory.published`, after it has repaired what it can without a peer.
void find_segments(FileSystem& disk, SegmentFinder& finder, Inventory& inventory) {
  const auto try_repair = [&](const std::function<void()>& operation) {
    inventory.is_incomplete |= !try_logged_operation(operation);
  };
  std::set<BatchKey> keys;
  for (const auto& [key, placement] : inventory.placements) keys.insert(keys.end(), key);
  SegmentSearch search = finder.find_batches(disk, keys);
  if (!search.damaged.empty()) {
    for (const SegmentPath& path : search.damaged)
      try_repair([&] { rewrite_segment(disk, path, {}); });
    search = find_published_batches(disk, keys);
  }
  try_repair([&] { inventory.has_changed_files = remove_duplicate_batches(disk, search.batches); });
  for (const PublishedBatch& batch : search.batches) inventory.published.insert(batch.key);

  // A copy from a quarantined file would be a duplicate if the damaged file reads again. The check
  // repeats until then, and removes the duplicates of fetched copies.
  const auto set_aside_unreadable = [&](const std::vector<SegmentPath>& damaged) {
    inventory.is_incomplete |= !damaged.empty();
    std::erase_if(keys, [&](const BatchKey& key) {
      if (inventory.published.contains(key)) return true;
      const bool is_unreadable = std::ranges::any_of(damaged, [&](const SegmentPath& path) {
        return path.run == key.run && path.name.covers(key.first_event);
      });
      return is_unreadable || !inventory.placements.at(key).other_holder;
    });
  };
  set_aside_unreadable(search.damaged);
  restore_quarantined_batches(disk, keys);
  search = find_published_batches(disk, keys);
  inventory.has_changed_files |= !search.batches.empty();
  for (const PublishedBatch& batch : search.batches) inventory.published.insert(batch.key);
  set_aside_unreadable(search.damaged);
}

void sync_event_directories(FileSystem& disk, const Inventory& inventory) {
  // A restored or rewritten file whose directory sync failed is not yet a durable copy.
  std::set<RunNumber> runs;
  for (const BatchKey& key : inventory.published) runs.insert(key.run);
  // Nor is the removal of a relocated copy durable, if its process was killed before the sync.
  const std::vector<RunNumber> stored_runs = list_runs(disk);
  for (const auto& [key, placement] : inventory.placements) {
    if (!placement.other_holder && !runs.contains(key.run) &&
        std::ranges::count(stored_runs, key.run) > 0) {
      runs.insert(key.run);
    }
  }
  for (const RunNumber run : runs) disk.sync_directory(get_event_directory(run));
}

}  // namespace

void add_placements(const LedgerEntry& entry, uint16_t node, Placements& placements) {
  const uint64_t sequence = entry.previous.sequence + 1;
  for (const LedgerRecord& record : entry.records) {
    for_each_batch(record,
                   [&](const auto& outcome) { add_outcome(outcome, node, sequence, placements); });
    if (const auto* relocation = std::get_if<Relocation>(&record)) {
      add_relocation(*relocation, node, sequence, placements);
    }
  }
}

Inventory take_inventory(FileSystem& disk, const KnownLedger& ledger, uint64_t file_index,
                         uint16_t node, SegmentFinder& finder) {
  Inventory inventory;
  const LedgerSummary& summary = ledger.summary;
  if (file_index < summary.retention.get_first_kept_file())
    return {.are_earlier_files_pruned = true};
  const auto read_entry = [node](const LedgerEntry& entry, Placements& found) {
    add_placements(entry, node, found);
  };
  inventory.placements = read_latest_placements(disk, ledger, file_index, read_entry, inventory);
  add_holders(disk, ledger, file_index, inventory);
  if (has_two_down_nodes(summary)) {
    inventory.unavailable_count = std::ranges::count_if(
        read_latest_placements(disk, ledger, file_index,
                               std::bind_front(add_unavailable_batches, std::cref(summary)),
                               inventory),
        [](const auto& pair) { return pair.second.other_holder.has_value(); });
  }
  if (inventory.damaged_ledger_file) return inventory;

  find_segments(disk, finder, inventory);
  inventory.is_incomplete |=
      !try_logged_operation([&] { sync_event_directories(disk, inventory); });
  std::set<BatchKey> missing;
  for (const auto& [key, placement] : inventory.placements) {
    if (placement.other_holder && !inventory.published.contains(key)) missing.insert(key);
  }
  try_logged_operation([&] { add_event_ranges(disk, ledger, missing, inventory.placements); });
  return inventory;
}

}  // namespace talvik::storage
