#pragma once

#include <deque>

#include "roles/storage/intake/staging_area.h"

namespace talvik::storage {

/// Reads and verifies staged or published batches for other nodes. A copy that turns out to be
/// damaged is taken out of service, and `report_loss` is called.
class BatchReader {
 public:
  /// `batch` is empty if the node has no synced and intact copy, and unset after a disk error.
  using Completion = std::function<void(std::optional<ByteView> batch, Time now)>;

  BatchReader(StagingArea& staging, DiskQueue& maintenance_queue, std::function<void()> report_loss)
      : staging_(staging), queue_(maintenance_queue), report_loss_(std::move(report_loss)) {}

  void read(const BatchKey& key, Completion completion);

  struct CachedSegment {
    SegmentPath path;
    std::map<BatchKey, SegmentEntry> entries;  ///< Outdated if the file has been rewritten.
  };

  /// The segments of the latest reads, the newest first. Consecutive batches alternate between the
  /// files of the write queues and of repairs.
  using SegmentCache = std::deque<CachedSegment>;

  /// The argument is `std::nullopt` after a disk error.
  using ProbeCompletion = std::function<void(std::optional<bool>)>;
  /// Determines whether the node has the batch. Without `verifies`, an index may suffice.
  /// The probes that arrive during a disk job share the next one.
  void probe_batch(const BatchKey& key, bool verifies, ProbeCompletion completion);

 private:
  struct Probe {
    BatchKey key;
    bool verifies = false;
    ProbeCompletion completion;
  };
  void start_probe_job();
  void handle_damage(const BatchKey& key, const std::optional<StagingArea::Location>& staged);

  StagingArea& staging_;
  DiskQueue& queue_;
  std::function<void()> report_loss_;
  // Used only on the maintenance queue.
  std::shared_ptr<SegmentCache> cache_ = std::make_shared<SegmentCache>();
  std::deque<Probe> probes_;      // The first ones are in the running job, which exists if any do.
  bool has_failed_read_ = false;  ///< An index may then list a batch that cannot be read.
};

}  // namespace talvik::storage
