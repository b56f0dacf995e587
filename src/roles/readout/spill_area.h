#pragma once

#include <functional>

#include "roles/readout/buffer_layout.h"

namespace talvik {

/// Decides whether a fragment that a previous process has left is kept.
using RecoveryFilter = std::function<bool(EventNumber event, MutableByteView fragment)>;

/// Copies of fragments, in chunks that are never lent to the source or compacted.
class SpillArea {
 public:
  static constexpr size_t kMaxHeldSize = 64 << 20;

  /// `area_index` is below BufferLayout::kSpillAreaCount.
  SpillArea(MutableByteView memory, const BufferLayout& layout, size_t area_index);

  size_t get_held_size() const { return held_size_; }
  /// False if it holds kMaxHeldSize already, or has no room for `size` bytes.
  bool can_add(size_t size) const;
  /// `fragment` is in this area or before it.
  bool contains(ByteView fragment) const {
    return fragment.data() >= chunks_.front().get_bytes().data();
  }
  std::span<const Chunk> get_chunks() const { return chunks_; }

  /// Returns the copy, or an empty view if there is no room.
  MutableByteView add_copy(EventNumber event, ByteView fragment);
  /// No later process finds it.
  void remove_copy(ByteView copy);
  /// Call one of these first, unless the memory is zero-filled.
  void recover_fragments(const RecoveryFilter& should_keep);
  void discard_previous_fragments();

 private:
  std::vector<Chunk> chunks_;
  size_t held_size_ = 0;
};

}  // namespace talvik
