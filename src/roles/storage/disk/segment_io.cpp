#include "roles/storage/disk/segment_io.h"

#include <fmt/core.h>
#include "base/log.h"

#include <algorithm>
#include <charconv>
#include <utility>

#include "roles/storage/disk/file_io.h"
#include "wire/node.h"

namespace talvik::storage {
namespace {

/// A rewrite syncs this often, so that it never queues much ahead of other processes' syncs.
constexpr uint64_t kRewriteSyncBytes = 8 << 20;

bool covers_any_key(const SegmentPath& path, const std::set<BatchKey>& keys) {
  const auto first = keys.lower_bound({path.run, path.name.lowest_event, 0});
  return first != keys.end() && first->run == path.run && path.name.covers(first->first_event);
}

std::set<RunNumber> get_runs(const std::set<BatchKey>& keys) {
  std::set<RunNumber> runs;
  for (const BatchKey& key : keys) runs.insert(key.run);
  return runs;
}

struct OpenSegment {
  bool exists = true;
  std::unique_ptr<File> file;         ///< Null if it cannot be opened.
  std::optional<SegmentIndex> index;  ///< Unset if it is damaged or unreadable.
};

OpenSegment open_segment(FileSystem& disk, const std::string& path, RunNumber run) {
  OpenSegment segment;
  const auto read_index = [&] {
    segment.file = open_existing_file(disk, path);
    segment.exists = segment.file != nullptr;
    if (segment.file) segment.index = read_segment_index(*segment.file, run);
  };
  try_operation(read_index, is_file_fault);
  return segment;
}

SegmentSearch search_listings(FileSystem& disk,
                              const std::map<RunNumber, std::vector<SegmentPath>>& listings,
                              const std::set<BatchKey>& keys) {
  SegmentSearch search;
  for (const auto& [run, paths] : listings) {
    for (const SegmentPath& path : paths) {
      if (!covers_any_key(path, keys)) continue;
      const auto [exists, file, index] = open_segment(disk, path.to_string(), run);
      if (!exists) continue;
      if (!index) {
        search.damaged.push_back(path);
        continue;
      }
      for (const SegmentEntry& entry : index->entries) {
        const BatchKey key{run, entry.first_event, entry.batch_id};
        if (keys.contains(key)) search.batches.push_back({key, path, entry});
      }
    }
  }
  return search;
}

/// Renames `source_path` to `path`, or to the next segment id that is unused.
void add_segment(FileSystem& disk, const std::string& source_path, SegmentPath path) {
  while (open_segment(disk, path.to_string(), path.run).exists) ++path.name.segment_id;
  disk.rename_file(source_path, path.to_string());
}

/// Makes `file`, which holds `entries`, a complete and synced segment.
void finish_segment(File& file, RunNumber run, const std::vector<SegmentEntry>& entries) {
  uint64_t end = kSegmentAlignment;
  for (const SegmentEntry& entry : entries) {
    if (entry.offset > end) file.punch_hole(end, entry.offset - end);
    end = entry.get_padded_end();
  }
  const Bytes index = encode_segment_index(entries);
  file.write(0, encode_segment_header({run, end}));
  file.write(end, index);
  file.truncate(end + index.size());
  file.sync();
}

/// Like read_batch, but an unreadable sector counts as damage.
bool salvage_batch(File& file, RunNumber run, const SegmentEntry& entry, Bytes& buffer) {
  bool is_intact = false;
  try_operation([&] { is_intact = read_batch(file, run, entry, buffer); }, is_file_fault);
  return is_intact;
}

/// Returns the intact batch at `offset`, if there is one.
std::optional<ScannedBatch> read_batch_at(File& file, uint64_t offset, Bytes& buffer) {
  BatchHeader header;
  if (file.read(offset, {reinterpret_cast<uint8_t*>(&header), sizeof header}) != sizeof header) {
    return std::nullopt;
  }
  const SegmentEntry entry{header.first_event, header.batch_id, offset, header.size};
  const bool is_intact = header.magic == kBatchMagic &&
                         header.checksum == compute_header_checksum(header) &&
                         read_batch(file, header.run, entry, buffer);
  return is_intact ? std::optional(ScannedBatch{header, entry}) : std::nullopt;
}

std::vector<ScannedBatch> scan_readable_batches(File& file, bool skips_unreadable) {
  std::vector<ScannedBatch> batches;
  Bytes buffer;
  const uint64_t size = file.get_size();
  for (uint64_t offset = kSegmentAlignment; offset < size;) {
    std::optional<ScannedBatch> batch;
    try_operation([&] { batch = read_batch_at(file, offset, buffer); },
                  [&](const auto& error) { return skips_unreadable && is_file_fault(error); });
    if (batch) batches.push_back(*batch);
    offset = batch ? batch->entry.get_padded_end() : offset + kSegmentAlignment;
  }
  return batches;
}

/// Returns the index of `segment`, or else the batches of `run` that a scan can read.
std::vector<SegmentEntry> list_entries(const OpenSegment& segment, RunNumber run) {
  if (segment.index) return segment.index->entries;
  std::vector<SegmentEntry> entries;
  if (!segment.file) return entries;
  for (const ScannedBatch& batch : scan_readable_batches(*segment.file, true)) {
    if (batch.header.run == run) entries.push_back(batch.entry);
  }
  return entries;
}

/// Copies the intact ones of `entries` to a new segment at kRewritePath, and returns them.
std::vector<SegmentEntry> copy_batches(FileSystem& disk, File& source, RunNumber run,
                                       const std::vector<SegmentEntry>& entries) {
  disk.remove_file(kRewritePath);
  const std::unique_ptr<File> target = disk.open_file(kRewritePath);
  std::vector<SegmentEntry> copied;
  Bytes buffer;
  uint64_t offset = kSegmentAlignment;
  uint64_t synced_offset = 0;
  for (SegmentEntry entry : entries) {
    if (!salvage_batch(source, run, entry, buffer)) continue;
    entry.offset = offset;
    target->write(offset, buffer);
    copied.push_back(entry);
    offset = entry.get_padded_end();
    if (offset - synced_offset >= kRewriteSyncBytes) {
      target->sync();
      synced_offset = offset;
    }
  }
  finish_segment(*target, run, copied);
  return copied;
}

SegmentPath create_segment_path(RunNumber run, uint64_t segment_id,
                                const std::vector<SegmentEntry>& entries) {
  const auto [lowest, highest] = std::ranges::minmax(entries, {}, &SegmentEntry::first_event);
  return {run, {lowest.first_event, highest.first_event, segment_id}};
}

/// First syncs the file of `copy`, unless it is in `synced_paths`: an operator may have restored it
/// without a sync.
bool is_durable_and_intact(FileSystem& disk, const PublishedBatch& copy,
                           std::set<std::string>& synced_paths) {
  const std::unique_ptr<File> file = disk.open_file(copy.path.to_string(), OpenMode::kReadOnly);
  if (synced_paths.insert(copy.path.to_string()).second) {
    file->sync();
    file->drop_cache();
    disk.sync_directory(get_event_directory(copy.path.run));
  }
  Bytes buffer;
  return salvage_batch(*file, copy.path.run, copy.entry, buffer);
}

void remove_if_redundant(FileSystem& disk, const std::string& quarantined_path, RunNumber run) {
  const OpenSegment source = open_segment(disk, quarantined_path, run);
  if (!source.index) return;
  std::set<BatchKey> keys;
  for (const SegmentEntry& entry : source.index->entries)
    keys.insert({run, entry.first_event, entry.batch_id});
  const std::vector<PublishedBatch> copies = find_published_batches(disk, keys).batches;
  if (copies.size() < keys.size()) return;
  Bytes buffer;
  for (const SegmentEntry& entry : source.index->entries) {
    if (!salvage_batch(*source.file, run, entry, buffer)) return;
  }
  std::set<std::string> synced_paths;
  for (const PublishedBatch& copy : copies) {
    if (is_durable_and_intact(disk, copy, synced_paths)) keys.erase(copy.key);
  }
  if (!keys.empty()) return;
  disk.remove_file(quarantined_path);
  spdlog::info("{} is removed: it has no damage, and its batches are published", quarantined_path);
}

/// Publishes the intact batches of a quarantined file that are in `keys`, and erases them there.
/// `original` is the name that the file had in `events/`, if it was published.
void restore_batches(FileSystem& disk, const std::string& quarantined_path, RunNumber run,
                     const std::optional<SegmentName>& original, std::set<BatchKey>& keys) {
  const OpenSegment source = open_segment(disk, quarantined_path, run);
  std::vector<SegmentEntry> entries = list_entries(source, run);
  std::erase_if(entries, [&](const SegmentEntry& entry) {
    return !keys.contains({run, entry.first_event, entry.batch_id});
  });
  if (entries.empty()) return;
  entries = copy_batches(disk, *source.file, run, entries);
  if (entries.empty()) return disk.remove_file(kRewritePath);
  for (const SegmentEntry& entry : entries) keys.erase({run, entry.first_event, entry.batch_id});
  disk.create_directories(get_event_directory(run));
  add_segment(disk, kRewritePath,
              original ? SegmentPath{run, *original} : create_segment_path(run, 0, entries));
  disk.sync_directory(get_event_directory(run));
  remove_if_redundant(disk, quarantined_path, run);
}

}  // namespace

std::string SegmentPath::to_string() const {
  return get_event_directory(run) + "/" + format_segment_name(name);
}

std::vector<RunNumber> list_runs(FileSystem& disk) {
  std::vector<RunNumber> runs;
  for (const std::string& name : disk.list_directory(kEventDirectory)) {
    if (const auto run = parse_run_directory_name(name)) runs.push_back(*run);
  }
  return runs;
}

std::vector<SegmentPath> list_segments(FileSystem& disk, RunNumber run) {
  std::vector<SegmentPath> paths;
  for (const std::string& name : disk.list_directory(get_event_directory(run))) {
    if (const auto parsed = parse_segment_name(name)) paths.push_back({run, *parsed});
  }
  return paths;
}

std::optional<SegmentIndex> read_segment_index(File& file, RunNumber run) {
  const auto header = parse_segment_header(read_range(file, 0, kSegmentAlignment));
  if (!header || header->run != run) return std::nullopt;
  return parse_segment_index(*header, read_range(file, header->index_offset, kMaxPayloadSize));
}

bool read_batch(File& file, RunNumber run, const SegmentEntry& entry, Bytes& buffer) {
  if (entry.size > kMaxPayloadSize) return false;
  buffer.resize(entry.size);
  return file.read(entry.offset, buffer) == entry.size &&
         std::holds_alternative<BatchView>(parse_segment_batch(buffer, run, entry));
}

std::vector<ScannedBatch> scan_batches(File& file) { return scan_readable_batches(file, false); }

SegmentSearch find_published_batches(FileSystem& disk, const std::set<BatchKey>& keys) {
  return SegmentFinder().find_batches(disk, keys);
}

bool has_readable_index(FileSystem& disk, const SegmentPath& path) {
  return open_segment(disk, path.to_string(), path.run).index.has_value();
}

// An outdated listing can only hide batches, so it suffices whenever it leads to all of `keys`.
SegmentSearch SegmentFinder::find_batches(FileSystem& disk, const std::set<BatchKey>& keys) {
  if (keys.empty()) return {};
  const std::set<RunNumber> runs = get_runs(keys);
  std::erase_if(listings_, [&](const auto& listing) { return !runs.contains(listing.first); });
  SegmentSearch search = search_listings(disk, listings_, keys);
  std::set<BatchKey> found_keys;
  for (const PublishedBatch& batch : search.batches) found_keys.insert(batch.key);
  if (found_keys == keys) return search;
  for (const RunNumber run : runs) listings_[run] = list_segments(disk, run);
  return search_listings(disk, listings_, keys);
}

bool rewrite_segment(FileSystem& disk, const SegmentPath& path, const std::set<BatchKey>& removed) {
  const OpenSegment source = open_segment(disk, path.to_string(), path.run);
  if (!source.exists) return false;
  std::vector<SegmentEntry> entries = list_entries(source, path.run);
  std::erase_if(entries, [&](const SegmentEntry& entry) {
    return removed.contains({path.run, entry.first_event, entry.batch_id});
  });
  const size_t copied_count =
      entries.empty() ? 0 : copy_batches(disk, *source.file, path.run, entries).size();
  const bool damaged = !source.index || copied_count < entries.size();
  if (damaged) quarantine_file(disk, path.to_string());
  if (copied_count > 0) {
    disk.rename_file(kRewritePath, path.to_string());
  } else {
    disk.remove_file(path.to_string());
    disk.remove_file(kRewritePath);
  }
  disk.sync_directory(get_event_directory(path.run));
  return damaged;
}

bool remove_published_batches(FileSystem& disk, const std::set<BatchKey>& keys,
                              bool skips_unreadable) {
  SegmentSearch search = find_published_batches(disk, keys);
  if (skips_unreadable) search.damaged.clear();
  std::map<std::string, SegmentPath> paths;
  for (const PublishedBatch& batch : search.batches) paths[batch.path.to_string()] = batch.path;
  for (const SegmentPath& path : search.damaged) paths[path.to_string()] = path;
  bool damaged = false;
  for_each_despite_errors(
      paths, [&](const auto& pair) { damaged |= rewrite_segment(disk, pair.second, keys); });
  return damaged;
}

bool remove_duplicate_batches(FileSystem& disk, const std::vector<PublishedBatch>& batches) {
  std::map<BatchKey, std::vector<const PublishedBatch*>> copies_by_key;
  for (const PublishedBatch& batch : batches) copies_by_key[batch.key].push_back(&batch);
  std::map<std::string, std::pair<SegmentPath, std::set<BatchKey>>> removals;
  std::set<std::string> synced_paths;
  for (const auto& [key, copies] : copies_by_key) {
    if (copies.size() == 1) continue;
    const auto kept = std::ranges::find_if(copies, [&](const PublishedBatch* copy) {
      return is_durable_and_intact(disk, *copy, synced_paths);
    });
    if (kept == copies.end()) continue;  // The scrub replaces them all.
    for (const PublishedBatch* copy : copies) {
      if (copy->path.to_string() == (*kept)->path.to_string()) continue;
      auto& [path, keys] = removals[copy->path.to_string()];
      path = copy->path;
      keys.insert(key);
    }
  }
  for_each_despite_errors(removals, [&](const auto& pair) {
    rewrite_segment(disk, pair.second.first, pair.second.second);
  });
  return !removals.empty();
}

void restore_quarantined_batches(FileSystem& disk, std::set<BatchKey> keys) {
  for (const RunNumber run : get_runs(keys)) {
    for (const std::string& directory :
         {get_event_directory(run), std::string(kStagingDirectory)}) {
      for (const std::string& name : disk.list_directory(directory)) {
        const size_t suffix = name.find(kQuarantineSuffix);
        if (suffix == std::string::npos || keys.empty()) continue;
        const std::optional<SegmentName> original = parse_segment_name(name.substr(0, suffix));
        if (original && !covers_any_key({run, *original}, keys)) continue;
        // A failure must not keep the caller from fetching the batches from a peer.
        try_logged_operation([&] {
          restore_batches(disk, fmt::format("{}/{}", directory, name), run, original, keys);
        });
      }
    }
  }
}

void remove_redundant_quarantined_files(FileSystem& disk, RunNumber run) {
  const std::string directory = get_event_directory(run);
  for (const std::string& name : disk.list_directory(directory)) {
    if (name.find(kQuarantineSuffix) == std::string::npos) continue;
    try_logged_operation(
        [&] { remove_if_redundant(disk, fmt::format("{}/{}", directory, name), run); });
  }
}

void publish_segments(FileSystem& disk, RunNumber run, const StagedEntries& segments) {
  bool has_entries = false;
  for (const auto& [segment_id, entries] : segments) {
    const std::string staging_path = get_staging_path(segment_id);
    if (entries.empty()) {
      disk.remove_file(staging_path);
      continue;
    }
    if (!std::exchange(has_entries, true)) disk.create_directories(get_event_directory(run));
    // The file is missing if an earlier attempt failed after the rename.
    if (!open_existing_file(disk, staging_path)) continue;
    finish_segment(*disk.open_file(staging_path, OpenMode::kExisting), run, entries);
    add_segment(disk, staging_path, create_segment_path(run, segment_id, entries));
  }
  if (!has_entries) return;
  disk.sync_directory(get_event_directory(run));
  disk.sync_directory(kStagingDirectory);
}

}  // namespace talvik::storage
