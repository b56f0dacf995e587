#include "roles/readout/chunk_pool.h"

#include <algorithm>

namespace talvik {
namespace {

constexpr size_t kMaxChunkSize = 4 << 20;
constexpr size_t kMinChunkCount = 32;
constexpr size_t kMinChunkSlots = 4;

size_t choose_chunk_size(size_t memory_size, size_t max_fragment_size) {
  const size_t size = std::max(std::min(memory_size / kMinChunkCount, kMaxChunkSize),
                               std::min(kMinChunkSlots * max_fragment_size, memory_size / 2));
  return size / max_fragment_size * max_fragment_size;
}

}  // namespace

ChunkPool::ChunkPool(MutableByteView memory, size_t max_fragment_size)
    : max_fragment_size_(max_fragment_size),
      chunk_size_(choose_chunk_size(memory.size(), max_fragment_size)) {
  for (size_t index = memory.size() / chunk_size_; index-- > 0;) {
    free_chunks_.push_back(&memory[index * chunk_size_]);
  }
}

size_t ChunkPool::get_free_slot_count() const {
  const size_t open_size = used_chunks_.empty() ? 0 : chunk_size_ - used_chunks_.back().used_size;
  return (free_chunks_.size() * chunk_size_ + open_size) / max_fragment_size_;
}

uint8_t* ChunkPool::prepare_slot() {
  if (used_chunks_.empty() || chunk_size_ - used_chunks_.back().used_size < max_fragment_size_) {
    used_chunks_.push_back({free_chunks_.back()});
    free_chunks_.pop_back();
  }
  return used_chunks_.back().data + used_chunks_.back().used_size;
}

void ChunkPool::commit_slot(EventNumber event, size_t size) {
  Chunk& chunk = used_chunks_.back();
  chunk.used_size += size;
  chunk.last_event = std::max(chunk.last_event, event);
  held_bytes_ += size;
}

void ChunkPool::release_below(EventNumber event) {
  while (!used_chunks_.empty() && used_chunks_.front().last_event < event) {
    held_bytes_ -= used_chunks_.front().used_size;
    free_chunks_.push_back(used_chunks_.front().data);
    used_chunks_.pop_front();
  }
}

}  // namespace talvik
