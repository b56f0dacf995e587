#pragma once

#include <utility>

#include "roles/storage/disk/segment_io.h"
#include "roles/storage/intake/segment_writer.h"

namespace talvik::storage {

/// Holds batches from their arrival until the ledger places them here or rules that out, and
/// publishes each segment once that is known for all of its batches.
class StagingArea {
 public:
  /// A RelocationRequest of `kept_node` may name the batch while `term` is that node's term.
  struct CopyClaim {
    uint16_t kept_node = 0;
    uint64_t term = 0;
  };
  struct Arrival {
    BatchHeader header;
    std::shared_ptr<BufferPool::Buffer> buffer;  ///< Verified.
    bool from_peer = false;
    std::optional<CopyClaim> claim;
    std::function<void(bool synced, Time now)> acknowledge;
  };
  struct Location {
    uint64_t segment_id = 0;
    SegmentEntry entry;
  };

  /// `report_loss` is called when a batch that the ledger places here may have been lost.
  StagingArea(const Context& context, SegmentWriter& writer, DiskQueue& maintenance_queue,
              std::function<void()> report_loss);

  /// True once the segments of earlier processes have been read.
  bool is_loaded() const { return loaded_; }
  /// Returns the highest sequence number up to which no placed batch awaits publication.
  uint64_t get_published_sequence() const;
  /// Notes that the archive has `block`, so no further raw batch of that block can be committed.
  void close_block(const LuminosityBlock& block) {
    closed_run_ = block.run;
    closed_block_count_ = block.interval.luminosity_block + 1;
  }
  /// Returns the location of a synced batch.
  std::optional<Location> find_batch(const BatchKey& key) const;
  uint64_t get_staged_bytes() const { return staged_bytes_; }
  bool has_quarantined_file() const { return has_quarantined_file_; }
  /// Returns the bytes published since the last call.
  uint64_t take_published_bytes() { return std::exchange(published_bytes_, 0); }

  void add_batch(Arrival arrival, Time now);
  /// Records that entry `sequence` places the batch here. Returns false if it is not staged.
  bool place_batch(const BatchKey& key, uint64_t sequence);
  /// Records that the batch was relocated away. Returns false if it is already being published.
  bool unplace_batch(const BatchKey& key);
  /// Called once place_batch has been called for every recovered batch that belongs here.
  void release_recovered_batches() {
    keep_recovered_ = false;
    resolved_sequence_.reset();
  }
  /// Call it when ledger files below `file_end` are passed over. They may place any staged batch of
  /// their runs, so a segment with an unplaced one is quarantined instead of published.
  void protect_unplaced_batches(uint64_t file_end);
  /// Call it before release_recovered_batches for each batch that belongs here and was not found. A
  /// recovered segment that may hide it is quarantined too, because the read may have been wrong.
  void protect_missing_batch(const BatchKey& key);
  /// Forgets a batch whose staged copy turned out to be damaged.
  void discard_damaged_batch(const BatchKey& key, uint64_t segment_id);
  Time advance(Time now);

 private:
  struct Batch {
    Location location;
    bool synced = false;
    bool recovered = false;
    std::vector<CopyClaim> claims;
    std::vector<std::function<void(bool, Time)>> acknowledgements;
  };
  struct Segment {
    RunNumber run = 0;
    size_t queue_index = 0;  ///< Of the SegmentWriter.
    bool from_peer = false;
    bool is_raw = false;  ///< Raw batches would keep the events in their segment from being pruned.
    bool open = true;
    bool frozen = false;  ///< A publication job has been submitted, so its batches are fixed.
    uint32_t failed_publication_count = 0;
    bool may_duplicate = false;  ///< Its batches may be in a published segment too.
    bool is_durable = true;      ///< False if it was recovered from a read-only file system.
    bool has_gaps = false;       ///< It is recovered, and has bytes outside the intact batches.
    /// Unless this batch is pruned, the segment is quarantined instead of published.
    std::optional<BatchKey> last_protected_key;
    uint64_t size = kSegmentAlignment;
    size_t unsynced_count = 0;
    std::set<BatchKey> keys;
    std::set<BatchKey> unplaced_keys;      ///< A subset of `keys`.
    uint64_t first_sequence = UINT64_MAX;  ///< Of the earliest entry that placed one of `keys`.
    Time open_time;
    Time write_time;
    Time retry_time;  ///< After a failed publication, which must not hold up other segments.

    void protect_batch(const BatchKey& key) {
      last_protected_key = std::max(last_protected_key.value_or(key), key);
    }
  };

  void load_segments();
  uint64_t select_segment(const Arrival& arrival, Time now);
  void insert_batch(const BatchHeader& header, Batch batch);
  void finish_write(const BatchKey& key, const Location& location, bool synced, Time now);
  void erase_batch(const BatchKey& key);
  bool may_be_placed(const BatchKey& key) const;
  void erase_losing_batches();
  Time get_close_time(const Segment& segment) const;
  bool must_quarantine(const Segment& segment) const;
  /// Returns the first of `segment_ids`, and those that can share its disk job.
  std::vector<uint64_t> select_publication_group(const std::vector<uint64_t>& segment_ids) const;
  void submit_publication(const std::vector<uint64_t>& segment_ids);
  void finish_publication(uint64_t segment_id, bool has_succeeded, Time now);

  const Context& context_;
  SegmentWriter& writer_;
  DiskQueue& queue_;
  std::function<void()> report_loss_;
  std::map<BatchKey, Batch> batches_;
  std::map<uint64_t, Segment> segments_;
  uint64_t segment_count_ = 0;
  uint64_t staged_bytes_ = 0;  // Of `batches_`.
  uint64_t published_bytes_ = 0;
  RunNumber closed_run_ = 0;
  uint32_t closed_block_count_ = 0;  // Of `closed_run_`, as far as this process has seen.
  uint32_t load_count_ = 0;
  bool loaded_ = false;
  bool keep_recovered_ = true;
  bool has_quarantined_file_ = false;
  bool job_running_ = false;
  Time load_time_;
  // The ledger position of the last erase_losing_batches. Unset if a batch needs it again.
  std::optional<uint64_t> resolved_sequence_;
};

}  // namespace talvik::storage
