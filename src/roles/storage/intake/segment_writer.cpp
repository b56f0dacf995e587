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

// Under a rate limit, a backlog does not wait for the disk.
SegmentWriter::SegmentWriter(const StorageConfig& config,
                             std::function<std::unique_ptr<DiskQueue>()> create_queue)
    : config_(config),
      create_queue_(std::move(create_queue)),
      queues_(config.max_write_rate > 0 ? 1 : kMaxQueueCount) {
  queues_.front().disk = create_queue_();
}

bool SegmentWriter::is_writable() const {
  return !failing_ && space_.free_bytes >= config_.reserved_space + unsynced_bytes_;
}

Duration SegmentWriter::predict_write_latency(Time now) const {
  const Duration limit_wait = rate_limit_.get_state(now).get_wait_time();
  const Time start_time =
      std::ranges::min_element(queues_, {}, &Queue::sync_start_time)->sync_start_time;
  if (start_time == kNever) return limit_wait + sync_time_;
  const Duration elapsed = now - start_time;
  return std::max(limit_wait, sync_time_ - elapsed) + std::max(sync_time_, elapsed);
}

size_t SegmentWriter::select_queue() const {
  return std::ranges::min_element(queues_, {},
                                  [this](const Queue& queue) {
                                    return std::max(queue.unsynced_bytes + 1, get_group_size());
                                  }) -
         queues_.begin();
}

void SegmentWriter::add_write(Write write) {
  Queue& queue = queues_.at(write.queue_index);
  if (!queue.disk) queue.disk = create_queue_();
  unsynced_bytes_ += write.buffer->size;
  queue.unsynced_bytes += write.buffer->size;
  queue.writes.push_back(std::move(write));
}

void SegmentWriter::write_group(Queue& queue, Time now) {
  std::map<uint64_t, std::vector<Extent>> group;
  for (const Write& write : queue.writes) {
    if (queue.submitted_count > 0 &&
        (queue.submitted_bytes >= get_group_size() ||
         submitted_bytes_ + write.buffer->size > config_.max_unsynced_size)) {
      break;
    }
    group[write.segment_id].push_back({write.offset, write.buffer});
    queue.submitted_bytes += write.buffer->size;
    submitted_bytes_ += write.buffer->size;
    rate_limit_.charge_batch(write.buffer->size, now);
    ++queue.submitted_count;
  }
  queue.has_directory_sync = std::ranges::any_of(
      group, [](const auto& entry) { return entry.second.front().offset == kSegmentAlignment; });
  queue.group_number = ++group_count_;
  queue.sync_start_time = now;
  queue.job_running = true;
  measurement_requested_ = false;
  // The syncs of other processes, such as etcd, wait behind the system calls of all busy queues.
  StorageConfig config = config_;
  config.max_write_size /=
      std::ranges::count_if(queues_, [](const Queue& other) { return !other.writes.empty(); });
  submit_job(
      *queue.disk,
      [config, group = std::move(group)](FileSystem& disk) {
        for (const auto& [segment_id, extents] : group) {
          write_extents(disk, config, segment_id, extents);
        }
        return disk.get_space();
      },
      [this, &queue](std::optional<DiskSpace> space, Time time) {
        // A failure in another queue may have taken the error of the directory's sync.
        finish_job(queue, failing_ ? std::nullopt : space, time);
      });
}

void SegmentWriter::probe_disk(Time now) {
  Queue& queue = queues_.front();
  const bool is_measured = std::exchange(measurement_requested_, false);
  if (is_measured) queue.sync_start_time = now;
  queue.job_running = true;
  submit_job(
      *queue.disk,
      [should_write = failing_ || is_measured,
       reserved_bytes = config_.reserved_space](FileSystem& disk) {
        const DiskSpace space = disk.get_space();
        if (should_write && space.free_bytes >= reserved_bytes) write_probe_file(disk);
        return space;
      },
      [this, &queue](std::optional<DiskSpace> space, Time now) { finish_job(queue, space, now); });
}

void SegmentWriter::finish_job(Queue& queue, std::optional<DiskSpace> space, Time now) {
  const bool was_writable = is_writable();
  queue.job_running = false;
  if (queue.sync_start_time != kNever)
    sync_time_ = now - std::exchange(queue.sync_start_time, kNever);
  if (std::exchange(queue.has_directory_sync, false)) sync_time_ /= 2;
  submitted_bytes_ -= std::exchange(queue.submitted_bytes, 0);
  failing_ = !space;
  space_ = space.value_or(space_);
  next_probe_time_ = now + kRetryInterval;
  complete_writes(queue, std::exchange(queue.submitted_count, 0), now);
  // Linux marks pages clean when their write-back fails, so a repeated sync would prove nothing.
  for (Queue& other : queues_) {
    if (failing_ && !other.job_running) complete_writes(other, other.writes.size(), now);
  }
  if (is_writable() != was_writable) {
    spdlog::info("writable={}: failing={} free_bytes={} reserved_space={}", !was_writable, failing_,
                 space_.free_bytes, config_.reserved_space);
  }
}

void SegmentWriter::complete_writes(Queue& queue, size_t count, Time now) {
  for (; count > 0; --count, queue.writes.pop_front()) {
    unsynced_bytes_ -= queue.writes.front().buffer->size;
    queue.unsynced_bytes -= queue.writes.front().buffer->size;
    queue.writes.front().completion(!failing_, now);
  }
}

Time SegmentWriter::advance(Time now) {
  const auto is_ready = [](const Queue& queue) {
    return !queue.job_running && !queue.writes.empty();
  };
  // The queues take turns, so that none waits forever for room for a large batch.
  while (true) {
    Queue& queue = *std::ranges::min_element(queues_, {}, [&](const Queue& candidate) {
      return std::pair(!is_ready(candidate), candidate.group_number);
    });
    if (!is_ready(queue)) break;
    if (submitted_bytes_ > 0 &&
        submitted_bytes_ + queue.writes.front().buffer->size > config_.max_unsynced_size) {
      return kNever;
    }
    const Duration wait_time = rate_limit_.get_state(now).get_wait_time();
    if (wait_time > 0ns) return now + wait_time;
    write_group(queue, now);
  }
  if (std::ranges::any_of(queues_, &Queue::job_running)) return kNever;
  if (now < next_probe_time_) return next_probe_time_;
  probe_disk(now);
  return kNever;
}

}  // namespace talvik::storage
