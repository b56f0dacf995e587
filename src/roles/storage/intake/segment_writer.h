#pragma once

#include <deque>
#include <map>

#include "format/segment_file.h"
#include "roles/storage/intake/buffer_pool.h"
#include "roles/storage/intake/write_rate_limit.h"

namespace talvik::storage {

/// Appends to staging segments. All writes that arrive during one sync share the next. A backlog
/// spreads over several queues. Each has its own segments, because file systems serialize the
/// appends to one file.
class SegmentWriter {
 public:
  static constexpr size_t kMaxQueueCount = 4;

  struct Write {
    size_t queue_index = 0;  ///< The same for all writes of a segment.
    uint64_t segment_id = 0;
    uint64_t offset = 0;
    std::shared_ptr<BufferPool::Buffer> buffer;
    /// With `synced`, the data and the file's name are durable. Without, the contents of the
    /// segment from `offset` on are unknown, and every queued write fails too.
    std::function<void(bool synced, Time now)> completion;
  };

  /// Calls `create_queue` at once, and again whenever the load needs a further queue.
  SegmentWriter(const StorageConfig& config,
                std::function<std::unique_ptr<DiskQueue>()> create_queue);

  /// False until the first probe, after a failure until a probe succeeds, and while the free space
  /// is within `reserved_space`.
  bool is_writable() const;
  /// True if it is writable, and a write of `size_bytes` leaves `reserve_bytes` free.
  bool has_room(uint64_t size_bytes, std::optional<uint64_t> reserve_bytes) const {
    return is_writable() &&
           (!reserve_bytes || space_.free_bytes >= *reserve_bytes + unsynced_bytes_ + size_bytes);
  }
  uint64_t get_free_bytes() const { return space_.free_bytes; }
  uint64_t get_capacity_bytes() const { return space_.capacity_bytes; }
  uint64_t get_unsynced_bytes() const { return unsynced_bytes_; }
  /// The time until a small write that arrives `now` is synced. It includes the wait for the rate
  /// limit, but not the time that the limit charges for the queued writes.
  Duration predict_write_latency(Time now) const;
  /// Of the latest group of writes.
  Duration get_sync_time() const { return sync_time_; }
  const WriteRateLimit& get_rate_limit() const { return rate_limit_; }
  uint64_t get_queued_bytes() const { return unsynced_bytes_ - submitted_bytes_; }
  /// Makes the next probe sync a block, unless a write comes first. A node that filters avoid
  /// would otherwise never learn that its disk is fast again.
  void request_measurement() { measurement_requested_ = true; }

  /// Returns the first queue without a backlog, or else the one with the least.
  size_t select_queue() const;
  /// The first write to a segment must have the offset kSegmentAlignment.
  void add_write(Write write);
  Time advance(Time now);

 private:
  struct Queue {
    std::deque<Write> writes;
    uint64_t unsynced_bytes = 0;
    size_t submitted_count = 0;  // The first elements of `writes`.
    uint64_t submitted_bytes = 0;
    uint64_t group_number = 0;  // Of its latest group, among those of all queues.
    bool job_running = false;
    bool has_directory_sync = false;  // The running job starts a segment, and so syncs twice.
    Time sync_start_time = kNever;    // Of the running job, if it writes.
    std::unique_ptr<DiskQueue> disk;  // Last: its running job shares the buffers of `writes`.
  };

  uint64_t get_group_size() const { return config_.max_unsynced_size / queues_.size(); }
  void write_group(Queue& queue, Time now);
  void probe_disk(Time now);
  void finish_job(Queue& queue, std::optional<DiskSpace> space, Time now);
  void complete_writes(Queue& queue, size_t count, Time now);

  const StorageConfig& config_;
  std::function<std::unique_ptr<DiskQueue>()> create_queue_;
  std::deque<Queue> queues_;
  uint64_t group_count_ = 0;
  uint64_t submitted_bytes_ = 0;
  uint64_t unsynced_bytes_ = 0;
  DiskSpace space_;
  bool failing_ = true;
  bool measurement_requested_ = true;
  Duration sync_time_{};
  WriteRateLimit rate_limit_{config_};
  Time next_probe_time_;
};

}  // namespace talvik::storage
