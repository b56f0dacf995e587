#include "roles/storage/repair/batch_reader.h"

#include "roles/storage/disk/file_io.h"

namespace talvik::storage {
namespace {

constexpr size_t kMaxCachedSegmentCount = 8;

struct ReadResult {
  Bytes batch;
  bool damaged = false;
};

ReadResult read_entry(File& file, RunNumber run, const SegmentEntry& entry) {
  ReadResult result;
  if (!read_batch(file, run, entry, result.batch)) return {.damaged = true};
  return result;
}

/// Returns `std::nullopt` if `segment`, which lists `key`, is null, or its file does not exist.
std::optional<ReadResult> read_from_segment(FileSystem& disk,
                                            const BatchReader::CachedSegment* segment,
                                            const BatchKey& key) {
  if (segment == nullptr) return std::nullopt;
  const std::unique_ptr<File> file = open_existing_file(disk, segment->path.to_string());
  return file ? std::optional(read_entry(*file, key.run, segment->entries.at(key))) : std::nullopt;
}

/// Returns null unless a cached index lists `key`.
const BatchReader::CachedSegment* find_cached_segment(BatchReader::SegmentCache& cache,
                                                      const BatchKey& key) {
  const auto segment =
      std::ranges::find_if(cache, [&](const auto& cached) { return cached.entries.contains(key); });
  if (segment == cache.end()) return nullptr;
  std::rotate(cache.begin(), segment, std::next(segment));
  return &cache.front();
}

/// Reads the index of `path`, and keeps it only if it lists `key`. Returns null otherwise.
const BatchReader::CachedSegment* load_segment(FileSystem& disk, const SegmentPath& path,
                                               const BatchKey& key,
                                               BatchReader::SegmentCache& cache) {
  std::erase_if(cache, [&](const auto& cached) {
    return cached.entries.contains(key) || cached.path.to_string() == path.to_string();
  });
  BatchReader::CachedSegment segment{path};
  const std::unique_ptr<File> file = open_existing_file(disk, path.to_string());
  if (const auto index = file ? read_segment_index(*file, path.run) : std::nullopt) {
    for (const SegmentEntry& entry : index->entries) {
      segment.entries[{path.run, entry.first_event, entry.batch_id}] = entry;
    }
  }
  if (!segment.entries.contains(key)) return nullptr;
  if (cache.size() == kMaxCachedSegmentCount) cache.pop_back();
  return &cache.emplace_front(std::move(segment));
}

ReadResult read_published_batch(FileSystem& disk, const BatchKey& key,
                                BatchReader::SegmentCache& cache) {
  std::optional<ReadResult> result;
  try_operation([&] { result = read_from_segment(disk, find_cached_segment(cache, key), key); },
                is_file_fault);
  if (result && !result->damaged) return std::move(*result);
  result.reset();
  const auto search_segments = [&] {
    for_each_despite_errors(list_segments(disk, key.run), [&](const SegmentPath& path) {
      if (result || !path.name.covers(key.first_event)) return;
      result = read_from_segment(disk, load_segment(disk, path, key, cache), key);
      if (result && result->damaged) rewrite_segment(disk, path, {});
    });
  };
  // The failure of another file does not matter once the batch is read.
  try_operation(search_segments, [&](const auto& /*error*/) { return result && !result->damaged; });
  return std::move(result).value_or(ReadResult{});
}

/// Reads only indices. Throws if no segment lists `key`, and one that may have it cannot be read.
bool is_batch_published(FileSystem& disk, const BatchKey& key, BatchReader::SegmentCache& cache) {
  bool is_listed = false;
  try_operation(
      [&] {
        const BatchReader::CachedSegment* segment = find_cached_segment(cache, key);
        is_listed =
            segment != nullptr && open_existing_file(disk, segment->path.to_string()) != nullptr;
      },
      is_file_fault);
  if (is_listed) return true;
  const auto search_segments = [&] {
    for_each_despite_errors(list_segments(disk, key.run), [&](const SegmentPath& path) {
      if (is_listed || !path.name.covers(key.first_event)) return;
      is_listed = load_segment(disk, path, key, cache) != nullptr;
    });
  };
  try_operation(search_segments, [&](const auto& /*error*/) { return is_listed; });
  return is_listed;
}

ReadResult read_stored_batch(FileSystem& disk, const BatchKey& key,
                             const std::optional<StagingArea::Location>& staged,
                             BatchReader::SegmentCache& cache) {
  const auto file =
      staged ? open_existing_file(disk, get_staging_path(staged->segment_id)) : nullptr;
  return file ? read_entry(*file, key.run, staged->entry) : read_published_batch(disk, key, cache);
}

struct ProbeTask {
  BatchKey key;
  std::optional<StagingArea::Location> staged;
  bool reads_batch = false;
  bool is_started = false;
  std::optional<bool> is_present;  ///< Unset if the task has not started, or has failed.
  bool is_damaged = false;
};

/// Starts no further task after a disk error, or after reading kMaxReadBytes of batches.
void run_probe_tasks(FileSystem& disk, std::vector<ProbeTask>& tasks,
                     BatchReader::SegmentCache& cache) {
  constexpr size_t kMaxReadBytes = 1 << 20;
  size_t read_bytes = 0;
  for (ProbeTask& task : tasks) {
    if (read_bytes >= kMaxReadBytes) return;
    task.is_started = true;
    if (!task.reads_batch) {
      task.is_present = is_batch_published(disk, task.key, cache);
      continue;
    }
    const ReadResult result = read_stored_batch(disk, task.key, task.staged, cache);
    task.is_present = !result.batch.empty();
    task.is_damaged = result.damaged;
    read_bytes += result.batch.size();
  }
}

}  // namespace

void BatchReader::probe_batch(const BatchKey& key, bool verifies, ProbeCompletion completion) {
  probes_.push_back({key, verifies, std::move(completion)});
  if (probes_.size() == 1) start_probe_job();
}

void BatchReader::start_probe_job() {
  const auto tasks = std::make_shared<std::vector<ProbeTask>>();
  for (const Probe& probe : probes_) {
    const std::optional<StagingArea::Location> staged = staging_.find_batch(probe.key);
    tasks->push_back({probe.key, staged, probe.verifies || has_failed_read_ || staged});
  }
  tasks->front().is_started = true;  // It gets the error of a job that fails without running.
  queue_.submit(
      [tasks, cache = cache_](FileSystem& disk) { run_probe_tasks(disk, *tasks, *cache); },
      [this, tasks](std::error_code /*error*/, Time /*now*/) {
        for (const ProbeTask& task : *tasks) {
          if (!task.is_started) break;
          has_failed_read_ |= task.reads_batch && !task.is_present.has_value();
          if (task.is_damaged) handle_damage(task.key, task.staged);
          probes_.front().completion(task.is_present);
          probes_.pop_front();
        }
        if (!probes_.empty()) start_probe_job();
      });
}

void BatchReader::handle_damage(const BatchKey& key,
                                const std::optional<StagingArea::Location>& staged) {
  if (staged) staging_.discard_damaged_batch(key, staged->segment_id);
  report_loss_();
}

void BatchReader::read(const BatchKey& key, Completion completion) {
  const std::optional<StagingArea::Location> staged = staging_.find_batch(key);
  submit_job(
      queue_,
      [key, staged, cache = cache_](FileSystem& disk) {
        return read_stored_batch(disk, key, staged, *cache);
      },
      [=, this, completion = std::move(completion)](std::optional<ReadResult>& result, Time now) {
        has_failed_read_ |= !result;
        if (result && result->damaged) handle_damage(key, staged);
        completion(result ? std::optional<ByteView>(result->batch) : std::nullopt, now);
      });
}

}  // namespace talvik::storage
