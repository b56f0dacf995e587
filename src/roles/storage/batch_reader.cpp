#include "roles/storage/batch_reader.h"

#include "roles/storage/file_io.h"

namespace talvik::storage {
namespace {

struct ReadResult {
  Bytes batch;
  bool damaged = false;
};

ReadResult read_entry(File& file, RunNumber run, const SegmentEntry& entry) {
  ReadResult result;
  if (!read_batch(file, run, entry, result.batch)) return {.damaged = true};
  return result;
}

std::optional<ReadResult> read_from_segment(FileSystem& disk, const SegmentPath& path,
                                            const BatchKey& key) {
  if (path.run != key.run || !path.name.covers(key.first_event)) return std::nullopt;
  const std::unique_ptr<File> file = open_existing_file(disk, path.to_string());
  const auto index = file ? read_segment_index(*file, key.run) : std::nullopt;
  if (!index) return std::nullopt;
  for (const SegmentEntry& entry : index->entries) {
    if (entry.first_event != key.first_event || entry.batch_id != key.batch_id) continue;
    ReadResult result = read_entry(*file, key.run, entry);
    if (result.damaged) rewrite_segment(disk, path, {});
    return result;
  }
  return std::nullopt;
}

ReadResult read_published_batch(FileSystem& disk, const BatchKey& key, SegmentPath& recent) {
  if (auto result = read_from_segment(disk, recent, key)) return std::move(*result);
  for (const SegmentPath& path : list_segments(disk, key.run)) {
    if (auto result = read_from_segment(disk, path, key)) {
      recent = path;
      return std::move(*result);
    }
  }
  return {};
}

}  // namespace

void BatchReader::read(const BatchKey& key, Completion completion) {
  const std::optional<StagingArea::Location> staged = staging_.find_batch(key);
  submit_job(
      queue_,
      [key, staged, recent = recent_segment_](FileSystem& disk) {
        const auto file =
            staged ? open_existing_file(disk, get_staging_path(staged->segment_id)) : nullptr;
        return file ? read_entry(*file, key.run, staged->entry)
                    : read_published_batch(disk, key, *recent);
      },
      [=, this, completion = std::move(completion)](std::optional<ReadResult>& result, Time now) {
        if (result && result->damaged) {
          if (staged) staging_.discard_damaged_batch(key, staged->segment_id);
          report_loss_();
        }
        completion(result ? ByteView(result->batch) : ByteView{}, now);
      });
}

}  // namespace talvik::storage
