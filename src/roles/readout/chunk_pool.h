#pragma once

#include <optional>
#include <set>

#include "roles/readout/fragment_index.h"
#include "roles/readout/spill_area.h"
#include "talvik/source.h"

namespace talvik {

/// A readout's memory, in chunks of equal size. The source fills a lent chunk in order of arrival.
/// A chunk is free again when all its fragments are removed, or when the remaining ones have been
/// moved to its start. The chunk of the base that was freed last is lent first, and otherwise the
/// lowest of the extension, so the pool touches only as much memory as the occupancy needs.
class ChunkPool {
 public:
  /// `memory` has `layout`. Unless it is zero-filled, call recover_fragments or
  /// discard_previous_fragments before the first assign_buffers. A slot is the room for `slot_size`
  /// bytes, by default for a fragment of the maximum size.
  ChunkPool(MutableByteView memory, const BufferLayout& layout,
            std::optional<size_t> slot_size = {});

  /// Only the chunks within the first `size` bytes are lent and give slots. Initially it is the
  /// size of the base, which is also the minimum. A chunk that is lent already stays so.
  void set_usable_size(size_t size);
  /// The chunks of the base from `offset` on are lent only after those of the extension, because
  /// their memory is never returned.
  void set_reserve_offset(size_t offset) {
    reserve_index_ = round_up(offset, chunk_size_) / chunk_size_;
  }
  size_t get_usable_size() const { return usable_count_ * chunk_size_; }
  /// No later byte of the extension is lent or holds a fragment, not even of a previous process.
  size_t get_used_size() const { return used_count_ * chunk_size_; }
  size_t get_capacity_bytes() const { return std::max(get_usable_size(), get_used_size()); }
  size_t get_max_fragment_size() const { return max_fragment_size_; }
  size_t get_slot_size() const { return slot_size_; }
  /// The most slots that a fragment of `size` bytes takes.
  size_t count_needed_slots(size_t size) const { return round_up(size, slot_size_) / slot_size_; }
  /// While it is above 0, a fragment of the maximum size fits.
  size_t get_free_slot_count() const;
  /// The same, if the usable size were that of the base.
  size_t count_free_base_slots() const;
  size_t count_empty_base_slots() const { return base_count_ * count_slots(0); }
  size_t get_spilled_slot_count() const { return count_needed_slots(spill_area_.get_held_size()); }
  /// The fragments in the chunks that are larger than a slot.
  size_t get_large_fragment_count() const { return large_fragment_count_; }
  size_t get_held_bytes() const { return held_bytes_ + spill_area_.get_held_size(); }
  /// For held fragments that take no slot. The pool releases and discards them like the others.
  SpillArea& get_spill_area() { return spill_area_; }
  /// For ConflictingFragments. The pool counts none of them.
  SpillArea& get_conflict_area() { return conflict_area_; }
  /// Likewise for RawFragmentQueue.
  SpillArea& get_raw_area() { return raw_area_; }

  /// Returns up to `count` buffers for talvik_fragment_batch, and none if the pool is full. The
  /// span is valid until the next call.
  std::span<const talvik_buffer> assign_buffers(size_t count);
  /// Takes back the lent memory up to the end of `bytes`. Returns false, and changes nothing, if
  /// they are not an aligned part of a lent buffer.
  [[nodiscard]] bool reclaim_bytes(ByteView bytes);
  /// Keeps `fragment`, which was the last to be taken back, until it is released or discarded.
  void keep_fragment(EventNumber event, ByteView fragment);
  /// Removes `fragment`, whose event is decided. A later process may still find it.
  void release_fragment(ByteView fragment);
  /// Removes `fragment`, so that no later process finds it.
  void discard_fragment(ByteView fragment);

  /// Moves fragments, and updates `index`, until the gaps between them are at most a quarter of the
  /// memory. With `needs_slot`, also until a slot is free or no move can free one. Call it between
  /// reclaim_bytes and the next assign_buffers.
  void compact_chunks(FragmentIndex& index, bool needs_slot);
  /// Moves the fragment of `event` to the spill area, and updates `index`. Returns false if that is
  /// full.
  bool spill_fragment(FragmentIndex& index, EventNumber event);

  /// Restores the fragment that a previous process was moving over itself when it was killed. Call
  /// it before any fragment of that process is read.
  void repair_interrupted_move();
  /// Calls `handler(chunk)` for each chunk that recover_fragments reads.
  void visit_chunks(const auto& handler) const {
    std::ranges::for_each(spill_area_.get_chunks(), handler);
    std::ranges::for_each(chunks_, handler);
  }
  /// Keeps each fragment of a previous process for which `should_keep(event, fragment)` is true. It
  /// reads no fragment.
  void recover_fragments(const RecoveryFilter& should_keep);
  void discard_previous_fragments();

 private:
  struct PoolChunk : Chunk {
    enum State : uint8_t { kFree, kLent, kFull } state = kFree;
  };

  PoolChunk& find_chunk(ByteView fragment);
  size_t get_index(const PoolChunk& chunk) const { return &chunk - chunks_.data(); }
  size_t count_slots(size_t used_size) const {
    const size_t free_size = chunk_size_ - used_size;
    return free_size < max_fragment_size_ ? 0 : (free_size - max_fragment_size_) / slot_size_ + 1;
  }
  size_t count_usable_slots(const PoolChunk& chunk) const {
    return chunk.state == PoolChunk::kFree && get_index(chunk) < usable_count_
               ? count_slots(chunk.used_size)
               : 0;
  }
  void count_held_fragment(ByteView fragment);
  void classify_chunks();
  void shrink_used_count();
  PoolChunk* take_free_chunk();
  void add_free_chunk(PoolChunk& chunk);
  void close_first_assigned_chunk();
  void compact_chunk(PoolChunk& chunk, FragmentIndex& index);
  ByteView create_backup(EventNumber event, ByteView fragment);
  void remove_backup(ByteView backup);

  size_t max_fragment_size_;
  size_t slot_size_;
  size_t chunk_size_;
  size_t base_count_;
  size_t reserve_index_ = base_count_;
  size_t usable_count_ = base_count_;
  size_t used_count_ = base_count_;
  std::vector<PoolChunk> chunks_;
  std::vector<PoolChunk*> free_base_chunks_;
  std::set<PoolChunk*> free_extension_chunks_;
  std::vector<PoolChunk*> assigned_chunks_;
  std::vector<talvik_buffer> buffers_;
  size_t free_chunk_slot_count_ = 0;
  SpillArea spill_area_;
  SpillArea conflict_area_;
  SpillArea raw_area_;
  Chunk backup_chunk_;
  size_t held_bytes_ = 0;
  size_t large_fragment_count_ = 0;
  size_t gap_bytes_ = 0;  // Used but not held, in the full chunks.
};

}  // namespace talvik
