#include "roles/readout/spill_area.h"

namespace talvik {
namespace {

auto find_chunk_with_room(auto& chunks, size_t size) {
  return std::ranges::find_if(
      chunks, [size](const Chunk& chunk) { return chunk.get_free_bytes().size() >= size; });
}

}  // namespace

SpillArea::SpillArea(MutableByteView memory, const BufferLayout& layout, size_t area_index) {
  const size_t first = layout.get_chunk_count() + area_index * BufferLayout::kSpillAreaChunkCount;
  for (size_t index = 0; index < BufferLayout::kSpillAreaChunkCount; ++index)
    chunks_.push_back(layout.create_chunk(memory, first + index));
}

bool SpillArea::can_add(size_t size) const {
  return held_size_ < kMaxHeldSize && find_chunk_with_room(chunks_, size) != chunks_.end();
}

MutableByteView SpillArea::add_copy(EventNumber event, ByteView fragment) {
  const auto chunk = find_chunk_with_room(chunks_, fragment.size());
  if (chunk == chunks_.end()) return {};
  const MutableByteView copy = chunk->get_free_bytes().first(fragment.size());
  std::ranges::copy(fragment, copy.begin());
  chunk->used_size += copy.size();
  chunk->add_fragment(event, copy);
  held_size_ += copy.size();
  return copy;
}

void SpillArea::remove_copy(ByteView copy) {
  const ByteView first = chunks_.front().get_bytes();
  Chunk& chunk = chunks_.at(static_cast<size_t>(copy.data() - first.data()) / first.size());
  chunk.erase_entry(copy);
  chunk.remove_fragment(copy);
  if (chunk.get_held_size() == 0) chunk.used_size = 0;
  held_size_ -= copy.size();
}

void SpillArea::recover_fragments(const RecoveryFilter& should_keep) {
  for (Chunk& chunk : chunks_) {
    chunk.rewrite_directory([&](EventNumber event, MutableByteView fragment) {
      return should_keep(event, fragment) ? fragment : ByteView();
    });
    held_size_ += chunk.get_held_size();
  }
}

void SpillArea::discard_previous_fragments() {
  for (Chunk& chunk : chunks_) chunk.clear();
}

}  // namespace talvik
