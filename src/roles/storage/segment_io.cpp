#include "roles/storage/segment_io.h"

#include <fmt/core.h>
#include "base/log.h"

#include <algorithm>
#include <charconv>

#include "roles/storage/file_io.h"
#include "wire/node.h"

namespace talvik::storage {
namespace {

/// A rewrite syncs this often, so that it never queues much ahead of other processes' syncs.
constexpr uint64_t kRewriteSyncBytes = 8 << 20;
constexpr std::string_view kQuarantineSuffix = ".damaged-";

bool covers_any_key(const SegmentPath& path, const std::set<BatchKey>& keys) {
  const auto first = keys.lower_bound({path.run, path.name.lowest_event, 0});
  return first != keys.end() && first->run == path.run && path.name.covers(first->first_event);
}

std::set<RunNumber> get_runs(const std::set<BatchKey>& keys) {
  std::set<RunNumber> runs;
  for (const BatchKey& key : keys) runs.insert(key.run);
  return runs;
}

SegmentSearch search_listings(FileSystem& disk,
                              const std::map<RunNumber, std::vector<SegmentPath>>& listings,
                              const std::set<BatchKey>& keys) {
  SegmentSearch search;
  for (const auto& [run, paths] : listings) {
    for (const SegmentPath& path : paths) {
      if (!covers_any_key(path, keys)) continue;
      const std::unique_ptr<File> file = open_existing_file(disk, path.to_string());
      if (!file) continue;
      const std::optional<SegmentIndex> index = read_segment_index(*file, run);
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
  while (open_existing_file(disk, path.to_string())) ++path.name.segment_id;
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
  try {
    return read_batch(file, run, entry, buffer);
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::io_error) throw;
    return false;
  }
}

std::vector<SegmentEntry> scan_entries(File& file) {
  std::vector<SegmentEntry> entries;
  for (const ScannedBatch& batch : scan_batches(file)) entries.push_back(batch.entry);
  return entries;
}

void quarantine_segment(FileSystem& disk, const SegmentPath& path) {
  std::string target;
  for (int attempt = 1; target.empty() || open_existing_file(disk, target); ++attempt) {
    target = fmt::format("{}{}{}", path.to_string(), kQuarantineSuffix, attempt);
  }
  spdlog::warn("{} is damaged, and is kept as {}", path.to_string(), target);
  disk.rename_file(path.to_string(), target);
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

/// Publishes the intact batches of a quarantined file that are in `keys`, and erases them there.
void restore_batches(FileSystem& disk, const std::string& quarantined_path, const SegmentPath& path,
                     std::set<BatchKey>& keys) {
  const std::unique_ptr<File> source = disk.open_file(quarantined_path, OpenMode::kExisting);
  const std::optional<SegmentIndex> index = read_segment_index(*source, path.run);
  std::vector<SegmentEntry> entries = index ? index->entries : scan_entries(*source);
  std::erase_if(entries, [&](const SegmentEntry& entry) {
    return !keys.contains({path.run, entry.first_event, entry.batch_id});
  });
  if (!entries.empty()) entries = copy_batches(disk, *source, path.run, entries);
  if (entries.empty()) return disk.remove_file(kRewritePath);
  for (const SegmentEntry& entry : entries)
    keys.erase({path.run, entry.first_event, entry.batch_id});
  add_segment(disk, kRewritePath, path);
  disk.sync_directory(get_event_directory(path.run));
}

}  // namespace

std::string get_staging_path(uint64_t segment_id) {
  return fmt::format("{}/{:016x}.tvs", kStagingDirectory, segment_id);
}

std::optional<uint64_t> parse_staging_name(std::string_view name) {
  uint64_t segment_id = 0;
  std::from_chars(name.data(), name.data() + name.size(), segment_id, 16);
  if (fmt::format("{:016x}.tvs", segment_id) != name) return std::nullopt;
  return segment_id;
}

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

std::vector<ScannedBatch> scan_batches(File& file) {
  std::vector<ScannedBatch> batches;
  Bytes buffer;
  BatchHeader header;
  const MutableByteView header_bytes(reinterpret_cast<uint8_t*>(&header), sizeof header);
  for (uint64_t offset = kSegmentAlignment; file.read(offset, header_bytes) == sizeof header;) {
    const SegmentEntry entry{header.first_event, header.batch_id, offset, header.size};
    if (header.magic == kBatchMagic && header.checksum == compute_header_checksum(header) &&
        read_batch(file, header.run, entry, buffer)) {
      batches.push_back({header, entry});
      offset = entry.get_padded_end();
    } else {
      offset += kSegmentAlignment;
    }
  }
  return batches;
}

SegmentSearch find_published_batches(FileSystem& disk, const std::set<BatchKey>& keys) {
  return SegmentFinder().find_batches(disk, keys);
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
  const std::unique_ptr<File> source = open_existing_file(disk, path.to_string());
  if (!source) return false;
  const std::optional<SegmentIndex> index = read_segment_index(*source, path.run);
  std::vector<SegmentEntry> entries = index ? index->entries : scan_entries(*source);
  std::erase_if(entries, [&](const SegmentEntry& entry) {
    return removed.contains({path.run, entry.first_event, entry.batch_id});
  });
  const size_t copied_count =
      entries.empty() ? 0 : copy_batches(disk, *source, path.run, entries).size();
  const bool damaged = !index || copied_count < entries.size();
  if (damaged) quarantine_segment(disk, path);
  if (copied_count > 0) {
    disk.rename_file(kRewritePath, path.to_string());
  } else {
    disk.remove_file(path.to_string());
    disk.remove_file(kRewritePath);
  }
  disk.sync_directory(get_event_directory(path.run));
  return damaged;
}

bool remove_published_batches(FileSystem& disk, const std::set<BatchKey>& keys) {
  const SegmentSearch search = find_published_batches(disk, keys);
  std::map<std::string, SegmentPath> paths;
  for (const PublishedBatch& batch : search.batches) paths[batch.path.to_string()] = batch.path;
  for (const SegmentPath& path : search.damaged) paths[path.to_string()] = path;
  bool damaged = false;
  for (const auto& [name, path] : paths) damaged |= rewrite_segment(disk, path, keys);
  return damaged;
}

void restore_quarantined_batches(FileSystem& disk, std::set<BatchKey> keys) {
  for (const RunNumber run : get_runs(keys)) {
    const std::string directory = get_event_directory(run) + "/";
    for (const std::string& name : disk.list_directory(get_event_directory(run))) {
      const size_t suffix = name.find(kQuarantineSuffix);
      if (suffix == std::string::npos) continue;
      const std::optional<SegmentName> original = parse_segment_name(name.substr(0, suffix));
      if (!original || !covers_any_key({run, *original}, keys)) continue;
      try {
        restore_batches(disk, directory + name, {run, *original}, keys);
      } catch (const std::system_error& error) {
        // An unreadable file must not keep the caller from fetching the batches from a peer.
        spdlog::warn("cannot restore batches from {}: {}", name, error.what());
      }
    }
  }
}

void publish_segment(FileSystem& disk, RunNumber run, uint64_t segment_id,
                     const std::vector<SegmentEntry>& entries) {
  const std::string staging_path = get_staging_path(segment_id);
  if (entries.empty()) return disk.remove_file(staging_path);
  disk.create_directories(get_event_directory(run));
  // The file is missing if an earlier attempt failed after the rename.
  if (const std::unique_ptr<File> file = open_existing_file(disk, staging_path)) {
    finish_segment(*file, run, entries);
    const auto [lowest, highest] = std::ranges::minmax(entries, {}, &SegmentEntry::first_event);
    add_segment(disk, staging_path, {run, {lowest.first_event, highest.first_event, segment_id}});
  }
  disk.sync_directory(get_event_directory(run));
  disk.sync_directory(kStagingDirectory);
}

}  // namespace talvik::storage
