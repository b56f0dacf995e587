#include "roles/storage/intake/segment_writer.h"

#include <utility>

#include "base/log.h"
#include "roles/storage/disk/segment_io.h"

namespace talvik::storage {
namespace {

static_assert(kSegmentAlignment % kDirectIoAlignment == 0);

struct Extent {
  uint64_t offset = 0;
  std::shared_ptr<BufferPool::Buffer> buffer;
};

/// Each direct write waits for the device, so consecutive small batches are copied into one.
class ExtentMerger {
 public:
  /// Removes at least one of `extents` from its front, and returns their padded bytes. The view is
  /// valid until the next call.
  ByteView merge_first(std::span<const Extent>& extents) {
    const std::span<const Extent> merged = extents.first(count_mergeable(extents));
    extents = extents.subspan(merged.size());
    if (merged.size() == 1) return merged.front().buffer->get_padded_view();
    pages_.clear();
    for (const Extent& extent : merged) {
      const ByteView data = extent.buffer->get_padded_view();
      const auto* first = reinterpret_cast<const Page*>(data.data());
      pages_.insert(pages_.end(), first, first + data.size() / sizeof(Page));
    }
    return {pages_.front().bytes.data(), pages_.size() * sizeof(Page)};
  }

 private:
  struct alignas(kSegmentAlignment) Page {
    std::array<uint8_t, kSegmentAlignment> bytes;
  };

  static size_t count_mergeable(std::span<const Extent> extents) {
    constexpr size_t kMaxExtentSize = 128 << 10;
    constexpr size_t kMaxMergedSize = 1 << 20;
    size_t count = 0;
    for (size_t size = 0; count < extents.size() && size < kMaxMergedSize; ++count) {
      const Extent& extent = extents[count];
      if (extent.buffer->size > kMaxExtentSize || extent.offset != extents[0].offset + size) break;
      size += extent.buffer->get_padded_view().size();
    }
    return std::max<size_t>(count, 1);
  }

  std::vector<Page> pages_;
};

void write_extents(FileSystem& disk, const StorageConfig& config, uint64_t segment_id,
                   std::span<const Extent> extents) {
  thread_local ExtentMerger merger;
  const bool is_new = extents.front().offset == kSegmentAlignment;
  const std::unique_ptr<File> file = disk.open_file(
      get_staging_path(segment_id), config.direct_io ? OpenMode::kCreateDirect : OpenMode::kCreate);
  if (!is_new && file->get_size() == 0) {
    // It was deleted. Its index would list the earlier batches, which this file lacks.
    disk.remove_file(get_staging_path(segment_id));
    throw std::system_error(std::make_error_code(std::errc::no_such_file_or_directory),
                            get_staging_path(segment_id));
  }
  if (is_new && config.preallocate) file->allocate(config.segment_size);
  const uint64_t sync_bytes = round_up(config.max_unsynced_size, kSegmentAlignment);
  const uint64_t write_bytes = round_up(config.max_write_size, kSegmentAlignment);
  uint64_t unsynced_bytes = 0;
  while (!extents.empty()) {
    const uint64_t offset = extents.front().offset;
    const ByteView data = merger.merge_first(extents);
    for (size_t written = 0; written < data.size();) {
      if (unsynced_bytes == sync_bytes) {
        file->sync();
        unsynced_bytes = 0;
      }
      const size_t size =
          std::min({data.size() - written, write_bytes, sync_bytes - unsynced_bytes});
      file->write(offset + written, data.subspan(written, size));
      written += size;
      unsynced_bytes += size;
    }
  }
  file->sync();
  if (is_new) disk.sync_directory(kStagingDirectory);
}

void write_probe_file(FileSystem& disk) {
  const std::string path = std::string(kStagingDirectory) + "/probe.tmp";
  disk.create_directories(kStagingDirectory);
  const std::unique_ptr<File> file = disk.open_file(path);
  disk.remove_file(path);
  file->write(0, Bytes(kSegmentAlignment));
  file->sync();
}

}  // namespace

bool SegmentWriter::is_writable() const {
  return !failing_ && space_.free_bytes >= config_.reserved_space + unsynced_bytes_;
}

Duration SegmentWriter::predict_write_latency(Time now) const {
  const Duration limit_wait = rate_limit_.get_state(now).get_wait_time();
  if (sync_start_time_ == kNever) return limit_wait + sync_time_;
  const Duration elapsed = now - sync_start_time_;
  return std::max(limit_wait, sync_time_ - elapsed) + std::max(sync_time_, elapsed);
}

void SegmentWriter::add_write(Write write) {
  unsynced_bytes_ += write.buffer->size;
  writes_.push_back(std::move(write));
}

void SegmentWriter::write_group(Time now) {
  std::map<uint64_t, std::vector<Extent>> group;
  uint64_t group_bytes = 0;
  for (const Write& write : writes_) {
    if (group_bytes > 0 && group_bytes + write.buffer->size > config_.max_unsynced_size) break;
    group[write.segment_id].push_back({write.offset, write.buffer});
    group_bytes += write.buffer->size;
    rate_limit_.charge_batch(write.buffer->size, now);
    ++submitted_count_;
  }
  has_directory_sync_ = std::ranges::any_of(
      group, [](const auto& entry) { return entry.second.front().offset == kSegmentAlignment; });
  submitted_bytes_ = group_bytes;
  sync_start_time_ = now;
  measurement_requested_ = false;
  job_running_ = true;
  submit_job(
      queue_,
      [config = config_, group = std::move(group)](FileSystem& disk) {
        for (const auto& [segment_id, extents] : group) {
          write_extents(disk, config, segment_id, extents);
        }
        return disk.get_space();
      },
      [this](std::optional<DiskSpace> space, Time time) { finish_job(space, time); });
}

void SegmentWriter::probe_disk(Time now) {
  const bool is_measured = std::exchange(measurement_requested_, false);
  if (is_measured) sync_start_time_ = now;
  job_running_ = true;
  submit_job(
      queue_,
      [should_write = failing_ || is_measured,
       reserved_bytes = config_.reserved_space](FileSystem& disk) {
        const DiskSpace space = disk.get_space();
        if (should_write && space.free_bytes >= reserved_bytes) write_probe_file(disk);
        return space;
      },
      [this](std::optional<DiskSpace> space, Time now) { finish_job(space, now); });
}

void SegmentWriter::finish_job(std::optional<DiskSpace> space, Time now) {
  const bool was_writable = is_writable();
  job_running_ = false;
  if (sync_start_time_ != kNever) sync_time_ = now - std::exchange(sync_start_time_, kNever);
  if (std::exchange(has_directory_sync_, false)) sync_time_ /= 2;
  submitted_bytes_ = 0;
  failing_ = !space;
  space_ = space.value_or(space_);
  next_probe_time_ = now + kRetryInterval;
  // Linux marks pages clean when their write-back fails, so a repeated sync would prove nothing.
  if (failing_) submitted_count_ = writes_.size();
  for (; submitted_count_ > 0; --submitted_count_, writes_.pop_front()) {
    unsynced_bytes_ -= writes_.front().buffer->size;
    writes_.front().completion(!failing_, now);
  }
  if (is_writable() != was_writable) {
    spdlog::info("writable={}: failing={} free_bytes={} reserved_space={}", !was_writable, failing_,
                 space_.free_bytes, config_.reserved_space);
  }
}

Time SegmentWriter::advance(Time now) {
  if (job_running_) return kNever;
  const Time due_time =
      writes_.empty() ? next_probe_time_ : now + rate_limit_.get_state(now).get_wait_time();
  if (now < due_time) return due_time;
  if (writes_.empty()) {
    probe_disk(now);
  } else {
    write_group(now);
  }
  return kNever;
}

}  // namespace talvik::storage
