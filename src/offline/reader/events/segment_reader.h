#pragma once

#include "offline/reader/node_files.h"

namespace talvik {

/// Reads the header and the index of a segment of `run`. Throws std::runtime_error if they are
/// damaged or contradict the file's name.
SegmentIndex read_segment_index(const NodeFiles& node, RunNumber run, const SegmentFile& file);

/// Page-aligned memory that is not initialized and can be reused.
class ReadBuffer {
 public:
  /// Returns `size` bytes. The previous contents are lost.
  MutableByteView allocate_bytes(size_t size);
  size_t get_capacity() const { return capacity_; }

 private:
  std::unique_ptr<uint8_t, decltype(&free)> memory_{nullptr, &free};
  size_t capacity_ = 0;
};

/// Returns a buffer that an earlier user may have released, which saves its page faults.
/// Thread-safe.
std::shared_ptr<ReadBuffer> acquire_read_buffer();

struct BatchLocation {
  SegmentName segment;
  SegmentEntry entry;
};

/// Verifies every checksum and stamp in `bytes`, the batch at `location`, and returns views into
/// them. Throws std::runtime_error on any defect.
BatchView verify_batch(ByteView bytes, RunNumber run, const BatchLocation& location);

/// Returns the sources below `source_count` that have no fragment in `event`.
std::vector<SourceId> list_missing_sources(const StoredEventView& event, uint16_t source_count);

}  // namespace talvik
