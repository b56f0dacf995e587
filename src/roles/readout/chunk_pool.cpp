#include "roles/readout/chunk_pool.h"

#include <algorithm>
#include <cstring>

#include "base/assert.h"

namespace talvik {
namespace {

constexpr size_t kMaxChunkSize = 4 << 20;
constexpr size_t kMinChunkCount = 32;
constexpr size_t kMinChunkSlots = 4;
constexpr size_t kMaxSpilledBytes = 64 << 20;
constexpr size_t kMaxGapDivisor = 4;

size_t choose_chunk_size(size_t memory_size, size_t max_fragment_size) {
  TALVIK_ASSERT(memory_size >= 2 * max_fragment_size, "memory_size={} max_fragment_size={}",
                memory_size, max_fragment_size);
  const size_t size = std::max(std::min(memory_size / kMinChunkCount, kMaxChunkSize),
                               std::min(kMinChunkSlots * max_fragment_size, memory_size / 2));
  return size / max_fragment_size * max_fragment_size;
}

/// `part` may point anywhere.
bool contains(ByteView whole, ByteView part) {
  const uintptr_t offset =
      reinterpret_cast<uintptr_t>(part.data()) - reinterpret_cast<uintptr_t>(whole.data());
  return offset <= whole.size() && part.size() <= whole.size() - offset;
}

}  // namespace

ChunkPool::ChunkPool(MutableByteView memory, size_t max_fragment_size,
                     std::optional<size_t> slot_size)
    : max_fragment_size_(max_fragment_size),
      slot_size_(slot_size.value_or(max_fragment_size)),
      chunk_size_(choose_chunk_size(memory.size(), max_fragment_size)),
      chunks_(memory.size() / chunk_size_),
      free_chunk_slot_count_(chunks_.size() * count_slots(0)) {
  for (size_t index = chunks_.size(); index-- > 0;) {
    chunks_[index].data = &memory[index * chunk_size_];
    free_chunks_.push_back(&chunks_[index]);
  }
}

size_t ChunkPool::get_free_slot_count() const {
  size_t count = free_chunk_slot_count_;
  for (const Chunk* chunk : assigned_chunks_) count += count_slots(chunk->used_size);
  return count;
}

bool ChunkPool::can_spill() const { return spilled_bytes_ < kMaxSpilledBytes; }

std::span<const talvik_buffer> ChunkPool::assign_buffers(size_t count) {
  for (; assigned_chunks_.size() < count && !free_chunks_.empty(); free_chunks_.pop_back()) {
    assigned_chunks_.push_back(free_chunks_.back());
    free_chunk_slot_count_ -= count_slots(free_chunks_.back()->used_size);
  }
  buffers_.clear();
  for (const Chunk* chunk : assigned_chunks_) {
    buffers_.push_back({chunk->data + chunk->used_size, chunk_size_ - chunk->used_size});
    TALVIK_ASSERT(buffers_.back().size >= max_fragment_size_, "used_size={} chunk_size={}",
                  chunk->used_size, chunk_size_);
  }
  return buffers_;
}

bool ChunkPool::reclaim_bytes(ByteView bytes) {
  const auto match = std::ranges::find_if(assigned_chunks_, [&](const Chunk* chunk) {
    return contains({chunk->data + chunk->used_size, chunk_size_ - chunk->used_size}, bytes);
  });
  if (match == assigned_chunks_.end() || reinterpret_cast<uintptr_t>(bytes.data()) % 8 != 0) {
    return false;
  }
  Chunk& chunk = **match;
  while (assigned_chunks_.front() != &chunk) close_first_assigned_chunk();
  chunk.used_size = static_cast<size_t>(bytes.data() - chunk.data) + bytes.size();
  return true;
}

void ChunkPool::keep_fragment(EventNumber event, ByteView fragment) {
  Chunk& chunk = *assigned_chunks_.front();
  chunk.events.push_back(event);
  chunk.held_size += fragment.size();
  held_bytes_ += fragment.size();
  large_fragment_count_ += fragment.size() > slot_size_ ? 1 : 0;
}

void ChunkPool::remove_fragment(ByteView fragment) {
  if (spilled_bytes_ > 0 && spilled_fragments_.erase(fragment.data()) > 0) {
    spilled_bytes_ -= fragment.size();
    return;
  }
  Chunk& chunk = find_chunk(fragment);
  TALVIK_ASSERT(fragment.size() <= chunk.held_size, "fragment_size={} held_size={}",
                fragment.size(), chunk.held_size);
  chunk.held_size -= fragment.size();
  held_bytes_ -= fragment.size();
  large_fragment_count_ -= fragment.size() > slot_size_ ? 1 : 0;
  if (chunk.held_size == 0) chunk.events.clear();
  if (!chunk.is_full) {
    if (chunk.held_size > 0 || std::ranges::count(assigned_chunks_, &chunk) > 0) return;
    // Without these slots, the reserve for large fragments could leave an empty pool no credit.
    free_chunk_slot_count_ += count_slots(0) - count_slots(chunk.used_size);
    chunk.used_size = 0;
    return;
  }
  gap_bytes_ += fragment.size();
  if (chunk.held_size == 0) free_chunk(chunk);
}

void ChunkPool::compact_chunks(FragmentIndex& index, bool needs_slot) {
  if (!assigned_chunks_.empty() &&
      chunk_size_ - assigned_chunks_.front()->used_size < max_fragment_size_) {
    close_first_assigned_chunk();
  }
  while (gap_bytes_ > get_capacity_bytes() / kMaxGapDivisor ||
         (needs_slot && assigned_chunks_.empty() && free_chunks_.empty())) {
    Chunk& emptiest = *std::ranges::min_element(
        chunks_, {}, [](const Chunk& chunk) { return chunk.is_full ? chunk.held_size : SIZE_MAX; });
    if (count_slots(emptiest.held_size) == 0) return;
    compact_chunk(emptiest, index);
  }
}

bool ChunkPool::spill_fragment(FragmentIndex& index, EventNumber event) {
  const ByteView fragment = index.find_fragment(event);
  if (fragment.empty() || spilled_fragments_.contains(fragment.data())) return true;
  if (!can_spill()) return false;
  index.set_fragment(event, add_spilled_copy(fragment));
  remove_fragment(fragment);
  return true;
}

MutableByteView ChunkPool::add_spilled_copy(ByteView fragment) {
  Bytes copy(fragment.begin(), fragment.end());
  spilled_bytes_ += copy.size();
  const uint8_t* address = copy.data();
  return spilled_fragments_.emplace(address, std::move(copy)).first->second;
}

ChunkPool::Chunk& ChunkPool::find_chunk(ByteView fragment) {
  const auto offset = static_cast<size_t>(fragment.data() - chunks_.front().data);
  TALVIK_ASSERT(offset < get_capacity_bytes(), "offset={} is outside the pool", offset);
  return chunks_[offset / chunk_size_];
}

void ChunkPool::close_first_assigned_chunk() {
  Chunk& chunk = *assigned_chunks_.front();
  assigned_chunks_.erase(assigned_chunks_.begin());
  chunk.is_full = true;
  gap_bytes_ += chunk.used_size - chunk.held_size;
  if (chunk.held_size == 0) free_chunk(chunk);
}

// The held fragments of `chunk` must be at its start.
void ChunkPool::free_chunk(Chunk& chunk) {
  gap_bytes_ -= chunk.used_size - chunk.held_size;
  chunk.used_size = chunk.held_size;
  chunk.is_full = false;
  free_chunks_.push_back(&chunk);
  free_chunk_slot_count_ += count_slots(chunk.used_size);
}

void ChunkPool::compact_chunk(Chunk& chunk, FragmentIndex& index) {
  std::erase_if(chunk.events, [&](EventNumber event) {
    const ByteView fragment = index.find_fragment(event);
    return fragment.empty() || !contains({chunk.data, chunk_size_}, fragment);
  });
  // An event is listed twice if its first fragment was removed for a wrong stamp.
  std::ranges::sort(chunk.events, {},
                    [&](EventNumber event) { return index.find_fragment(event).data(); });
  chunk.events.erase(std::unique(chunk.events.begin(), chunk.events.end()), chunk.events.end());
  size_t offset = 0;
  for (const EventNumber event : chunk.events) {
    const ByteView fragment = index.find_fragment(event);
    std::memmove(chunk.data + offset, fragment.data(), fragment.size());
    index.set_fragment(event, {chunk.data + offset, fragment.size()});
    offset += fragment.size();
  }
  TALVIK_ASSERT(offset == chunk.held_size, "moved_size={} held_size={}", offset, chunk.held_size);
  free_chunk(chunk);
}

}  // namespace talvik
