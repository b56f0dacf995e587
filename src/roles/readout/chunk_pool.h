#pragma once

#include <deque>

#include "format/fragment.h"

namespace talvik {

/// Stores fragments in arrival order in fixed-size chunks. A released chunk is reused first, so
/// the pool touches only as much memory as the occupancy needs.
class ChunkPool {
 public:
  /// `memory` must hold at least two fragments of `max_fragment_size` bytes.
  ChunkPool(MutableByteView memory, size_t max_fragment_size);

  /// The number of fragments of the maximum size that fit now. It falls by at most 1 per commit.
  size_t get_free_slot_count() const;
  size_t get_held_bytes() const { return held_bytes_; }

  /// Returns room for one fragment of the maximum size. Requires a free slot.
  uint8_t* prepare_slot();
  /// Keeps the first `size` bytes of the prepared slot until `event` is released.
  void commit_slot(EventNumber event, size_t size);
  /// Frees the chunks that hold only events below `event`.
  void release_below(EventNumber event);

 private:
  struct Chunk {
    uint8_t* data;
    size_t used_size = 0;
    EventNumber last_event = 0;
  };

  size_t max_fragment_size_;
  size_t chunk_size_;
  size_t held_bytes_ = 0;
  std::vector<uint8_t*> free_chunks_;
  std::deque<Chunk> used_chunks_;
};

}  // namespace talvik
