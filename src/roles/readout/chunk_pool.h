#pragma once

#include <optional>

#include "format/fragment.h"
#include "roles/readout/fragment_index.h"
#include "talvik/source.h"

namespace talvik {

/// A readout's memory, in chunks of equal size. The source fills a lent chunk in order of arrival.
/// A chunk is free again when all its fragments are removed, or when the remaining ones have been
/// moved to its start. The chunk that was freed last is lent first, so the pool touches only as
/// much memory as the occupancy needs.
class ChunkPool {
 public:
  /// `memory` is 8-byte aligned, and holds at least two fragments of `max_fragment_size` bytes.
  /// A slot is the room for `slot_size` bytes, which is by default the same.
  ChunkPool(MutableByteView memory, size_t max_fragment_size, std::optional<size_t> slot_size = {});

  size_t get_capacity_bytes() const { return chunks_.size() * chunk_size_; }
  size_t get_max_fragment_size() const { return max_fragment_size_; }
  size_t get_slot_size() const { return slot_size_; }
  /// The most slots that a fragment of `size` bytes takes.
  size_t count_needed_slots(size_t size) const { return round_up(size, slot_size_) / slot_size_; }
  /// While it is above 0, a fragment of the maximum size fits.
  size_t get_free_slot_count() const;
  size_t get_spilled_slot_count() const { return count_needed_slots(spilled_bytes_); }
  /// The fragments in the chunks that are larger than a slot.
  size_t get_large_fragment_count() const { return large_fragment_count_; }
  /// False if the heap already holds as much as the pool may use.
  bool can_spill() const;
  size_t get_held_bytes() const { return held_bytes_ + spilled_bytes_; }

  /// Returns up to `count` buffers for talvik_fragment_batch, and none if the pool is full. The
  /// span is valid until the next call.
  std::span<const talvik_buffer> assign_buffers(size_t count);
  /// Takes back the lent memory up to the end of `bytes`. Returns false, and changes nothing, if
  /// they are not an aligned part of a lent buffer.
  [[nodiscard]] bool reclaim_bytes(ByteView bytes);
  /// Keeps `fragment`, which was the last to be taken back, until remove_fragment.
  void keep_fragment(EventNumber event, ByteView fragment);
  void remove_fragment(ByteView fragment);

  /// Moves fragments, and updates `index`, until the gaps between them are at most a quarter of the
  /// memory. With `needs_slot`, also until a slot is free or no move can free one. Call it between
  /// reclaim_bytes and the next assign_buffers.
  void compact_chunks(FragmentIndex& index, bool needs_slot);
  /// Moves the fragment of `event` to the heap, and updates `index`. Returns false unless
  /// can_spill.
  bool spill_fragment(FragmentIndex& index, EventNumber event);
  /// Keeps a copy of `fragment` on the heap, until remove_fragment gets the result.
  MutableByteView add_spilled_copy(ByteView fragment);

 private:
  struct Chunk {
    uint8_t* data = nullptr;
    size_t used_size = 0;
    size_t held_size = 0;
    bool is_full = false;             // It is neither lent nor free.
    std::vector<EventNumber> events;  // Of its fragments, some of which may have been removed.
  };

  Chunk& find_chunk(ByteView fragment);
  size_t count_slots(size_t used_size) const {
    const size_t free_size = chunk_size_ - used_size;
    return free_size < max_fragment_size_ ? 0 : (free_size - max_fragment_size_) / slot_size_ + 1;
  }
  void close_first_assigned_chunk();
  void free_chunk(Chunk& chunk);
  void compact_chunk(Chunk& chunk, FragmentIndex& index);

  size_t max_fragment_size_;
  size_t slot_size_;
  size_t chunk_size_;
  std::vector<Chunk> chunks_;
  std::vector<Chunk*> free_chunks_;
  std::vector<Chunk*> assigned_chunks_;
  std::vector<talvik_buffer> buffers_;
  size_t free_chunk_slot_count_ = 0;
  std::map<const uint8_t*, Bytes> spilled_fragments_;
  size_t spilled_bytes_ = 0;
  size_t held_bytes_ = 0;
  size_t large_fragment_count_ = 0;
  size_t gap_bytes_ = 0;  // Used but not held, in the full chunks.
};

}  // namespace talvik
