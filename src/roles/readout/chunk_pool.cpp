#include "roles/readout/chunk_pool.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/assert.h"

namespace talvik {
namespace {

constexpr size_t kMaxGapDivisor = 4;

/// `part` may point anywhere.
bool contains(ByteView whole, ByteView part) {
  const uintptr_t offset =
      reinterpret_cast<uintptr_t>(part.data()) - reinterpret_cast<uintptr_t>(whole.data());
  return offset <= whole.size() && part.size() <= whole.size() - offset;
}

}  // namespace

ChunkPool::ChunkPool(MutableByteView memory, const BufferLayout& layout,
                     std::optional<size_t> slot_size)
    : max_fragment_size_(layout.get_max_fragment_size()),
      slot_size_(slot_size.value_or(max_fragment_size_)),
      chunk_size_(layout.get_chunk_size()),
      base_count_(layout.get_base_size() / chunk_size_),
      spill_area_(memory, layout, 0),
      conflict_area_(memory, layout, 1),
      raw_area_(memory, layout, BufferLayout::kRawAreaIndex),
      backup_chunk_(layout.create_backup_chunk(memory)) {
  for (size_t index = 0; index < layout.get_chunk_count(); ++index)
    chunks_.push_back({layout.create_chunk(memory, index)});
  classify_chunks();
}

void ChunkPool::set_usable_size(size_t size) {
  const size_t count = std::clamp(size / chunk_size_, base_count_, chunks_.size());
  while (usable_count_ < count)
    free_chunk_slot_count_ += count_usable_slots(chunks_[usable_count_++]);
  for (; usable_count_ > count; --usable_count_)
    free_chunk_slot_count_ -= count_usable_slots(chunks_[usable_count_ - 1]);
}

size_t ChunkPool::get_free_slot_count() const {
  size_t count = free_chunk_slot_count_;
  for (const Chunk* chunk : assigned_chunks_) count += count_slots(chunk->used_size);
  return count;
}

size_t ChunkPool::count_free_base_slots() const {
  size_t count = get_free_slot_count();
  for (size_t index = base_count_; index < usable_count_; ++index)
    count -= count_usable_slots(chunks_[index]);
  return count;
}

std::span<const talvik_buffer> ChunkPool::assign_buffers(size_t count) {
  while (assigned_chunks_.size() < count && free_chunk_slot_count_ > 0)
    assigned_chunks_.push_back(take_free_chunk());
  buffers_.clear();
  for (const Chunk* chunk : assigned_chunks_) {
    buffers_.push_back({chunk->get_free_bytes().data(), chunk->get_free_bytes().size()});
    TALVIK_ASSERT(buffers_.back().size >= max_fragment_size_, "used_size={} chunk_size={}",
                  chunk->used_size, chunk_size_);
  }
  return buffers_;
}

bool ChunkPool::reclaim_bytes(ByteView bytes) {
  const auto match = std::ranges::find_if(assigned_chunks_, [&](const Chunk* chunk) {
    return contains(chunk->get_free_bytes(), bytes);
  });
  if (match == assigned_chunks_.end() || reinterpret_cast<uintptr_t>(bytes.data()) % 8 != 0) {
    return false;
  }
  Chunk& chunk = **match;
  while (assigned_chunks_.front() != &chunk) close_first_assigned_chunk();
  chunk.used_size = static_cast<size_t>(bytes.data() - chunk.get_bytes().data()) + bytes.size();
  return true;
}

void ChunkPool::keep_fragment(EventNumber event, ByteView fragment) {
  assigned_chunks_.front()->add_fragment(event, fragment);
  count_held_fragment(fragment);
}

void ChunkPool::release_fragment(ByteView fragment) {
  if (spill_area_.contains(fragment)) return spill_area_.remove_copy(fragment);
  PoolChunk& chunk = find_chunk(fragment);
  TALVIK_ASSERT(fragment.size() <= chunk.get_held_size(), "fragment_size={} held_size={}",
                fragment.size(), chunk.get_held_size());
  chunk.remove_fragment(fragment);
  held_bytes_ -= fragment.size();
  large_fragment_count_ -= fragment.size() > slot_size_ ? 1 : 0;
  if (chunk.state == PoolChunk::kFull) gap_bytes_ += fragment.size();
  if (chunk.get_held_size() > 0 || chunk.state == PoolChunk::kLent) return;
  if (chunk.state == PoolChunk::kFull) {
    gap_bytes_ -= std::exchange(chunk.used_size, 0);
    add_free_chunk(chunk);
  } else {
    // Without these slots, the reserve for large fragments could leave an empty pool no credit.
    free_chunk_slot_count_ -= count_usable_slots(chunk);
    chunk.used_size = 0;
    free_chunk_slot_count_ += count_usable_slots(chunk);
  }
  shrink_used_count();
}

void ChunkPool::discard_fragment(ByteView fragment) {
  if (!spill_area_.contains(fragment)) find_chunk(fragment).erase_entry(fragment);
  release_fragment(fragment);
}

void ChunkPool::compact_chunks(FragmentIndex& index, bool needs_slot) {
  if (!assigned_chunks_.empty() &&
      assigned_chunks_.front()->get_free_bytes().size() < max_fragment_size_) {
    close_first_assigned_chunk();
  }
  while (true) {
    const bool has_large_gaps = gap_bytes_ > get_capacity_bytes() / kMaxGapDivisor;
    if (!has_large_gaps && !(needs_slot && assigned_chunks_.empty() && free_chunk_slot_count_ == 0))
      return;
    PoolChunk& emptiest = *std::ranges::min_element(
        std::span(chunks_).first(has_large_gaps ? used_count_ : usable_count_), {},
        [](const PoolChunk& chunk) {
          return chunk.state == PoolChunk::kFull ? chunk.get_held_size() : SIZE_MAX;
        });
    if (count_slots(emptiest.get_held_size()) == 0) return;
    compact_chunk(emptiest, index);
  }
}

bool ChunkPool::spill_fragment(FragmentIndex& index, EventNumber event) {
  const ByteView fragment = index.find_fragment(event);
  if (fragment.empty() || spill_area_.contains(fragment)) return true;
  if (!spill_area_.can_add(fragment.size())) return false;
  index.set_fragment(event, spill_area_.add_copy(event, fragment));
  discard_fragment(fragment);
  return true;
}

// The first entry of the fragment has its old or its new offset. Neither overlaps another fragment.
void ChunkPool::repair_interrupted_move() {
  if (backup_chunk_.get_entries().empty()) return;
  Chunk::Entry& backup_entry = backup_chunk_.get_entries().front();
  const ByteView backup = backup_chunk_.find_fragment(backup_entry);
  for (const Chunk& chunk : chunks_) {
    const std::span<const Chunk::Entry> entries = chunk.get_entries();
    const auto entry = std::ranges::find_if(entries, [&](const Chunk::Entry& other) {
      return other.event == backup_entry.event &&
             chunk.find_fragment(other).size() == backup.size();
    });
    if (entry != entries.end()) std::ranges::copy(backup, chunk.find_fragment(*entry).begin());
  }
  order_stores();
  backup_entry.word_count = 0;
  backup_chunk_.clear();
}

void ChunkPool::recover_fragments(const RecoveryFilter& should_keep) {
  spill_area_.recover_fragments(should_keep);
  for (Chunk& chunk : chunks_) {
    chunk.rewrite_directory([&](EventNumber event, MutableByteView fragment) {
      if (!should_keep(event, fragment)) return ByteView();
      count_held_fragment(fragment);
      return ByteView(fragment);
    });
  }
  classify_chunks();
}

void ChunkPool::discard_previous_fragments() {
  spill_area_.discard_previous_fragments();
  conflict_area_.discard_previous_fragments();
  raw_area_.discard_previous_fragments();
  backup_chunk_.clear();
  for (Chunk& chunk : chunks_) chunk.clear();
  classify_chunks();
}

ChunkPool::PoolChunk& ChunkPool::find_chunk(ByteView fragment) {
  const auto offset = static_cast<size_t>(fragment.data() - chunks_.front().get_bytes().data());
  TALVIK_ASSERT(offset < get_used_size(), "offset={} is outside the pool", offset);
  return chunks_[offset / chunk_size_];
}

void ChunkPool::count_held_fragment(ByteView fragment) {
  held_bytes_ += fragment.size();
  large_fragment_count_ += fragment.size() > slot_size_ ? 1 : 0;
}

// Derives the state of the pool from its chunks, none of which has been lent yet.
void ChunkPool::classify_chunks() {
  TALVIK_ASSERT(assigned_chunks_.empty(), "assigned_count={}", assigned_chunks_.size());
  free_base_chunks_.clear();
  free_extension_chunks_.clear();
  free_chunk_slot_count_ = gap_bytes_ = 0;
  for (size_t index = chunks_.size(); index-- > 0;) {
    PoolChunk& chunk = chunks_[index];
    if (count_slots(chunk.used_size) > 0) {
      add_free_chunk(chunk);
    } else {
      chunk.state = PoolChunk::kFull;
      gap_bytes_ += chunk.used_size - chunk.get_held_size();
    }
  }
  used_count_ = chunks_.size();
  shrink_used_count();
}

void ChunkPool::shrink_used_count() {
  while (used_count_ > base_count_ && chunks_[used_count_ - 1].state == PoolChunk::kFree &&
         chunks_[used_count_ - 1].get_entries().empty()) {
    --used_count_;
  }
}

// A usable chunk must be free.
ChunkPool::PoolChunk* ChunkPool::take_free_chunk() {
  PoolChunk* chunk = nullptr;
  const bool has_extension_chunk = !free_extension_chunks_.empty() &&
                                   get_index(**free_extension_chunks_.begin()) < usable_count_;
  if (free_base_chunks_.empty() ||
      (has_extension_chunk && get_index(*free_base_chunks_.back()) >= reserve_index_)) {
    chunk = free_extension_chunks_.extract(free_extension_chunks_.begin()).value();
    used_count_ = std::max(used_count_, get_index(*chunk) + 1);
  } else {
    chunk = free_base_chunks_.back();
    free_base_chunks_.pop_back();
  }
  free_chunk_slot_count_ -= count_usable_slots(*chunk);
  chunk->state = PoolChunk::kLent;
  return chunk;
}

// `chunk` must have a slot.
void ChunkPool::add_free_chunk(PoolChunk& chunk) {
  chunk.state = PoolChunk::kFree;
  free_chunk_slot_count_ += count_usable_slots(chunk);
  if (get_index(chunk) < base_count_) {
    free_base_chunks_.push_back(&chunk);
  } else {
    free_extension_chunks_.insert(&chunk);
  }
}

void ChunkPool::close_first_assigned_chunk() {
  PoolChunk& chunk = *assigned_chunks_.front();
  assigned_chunks_.erase(assigned_chunks_.begin());
  if (chunk.get_held_size() > 0) {
    chunk.state = PoolChunk::kFull;
    gap_bytes_ += chunk.used_size - chunk.get_held_size();
  } else {
    chunk.used_size = 0;
    add_free_chunk(chunk);
    shrink_used_count();
  }
}

void ChunkPool::compact_chunk(PoolChunk& chunk, FragmentIndex& index) {
  const size_t held_size = chunk.get_held_size();
  gap_bytes_ -= chunk.used_size - held_size;
  // A kill must not destroy a fragment that overwrites itself.
  ByteView backup;
  chunk.rewrite_directory([&](EventNumber event, ByteView fragment) {
    if (!backup.empty()) remove_backup(std::exchange(backup, {}));
    if (index.find_fragment(event).data() != fragment.data()) return ByteView();
    const MutableByteView target = chunk.get_free_bytes().first(fragment.size());
    if (target.data() == fragment.data()) return fragment;
    if (target.data() + target.size() > fragment.data()) backup = create_backup(event, fragment);
    order_stores();
    std::memmove(target.data(), fragment.data(), fragment.size());
    index.set_fragment(event, target);
    return ByteView(target);
  });
  if (!backup.empty()) remove_backup(backup);
  TALVIK_ASSERT(chunk.used_size == held_size, "moved_size={} held_size={}", chunk.used_size,
                held_size);
  add_free_chunk(chunk);
}

ByteView ChunkPool::create_backup(EventNumber event, ByteView fragment) {
  const MutableByteView backup = backup_chunk_.get_bytes().first(fragment.size());
  std::ranges::copy(fragment, backup.begin());
  backup_chunk_.add_fragment(event, backup);
  return backup;
}

void ChunkPool::remove_backup(ByteView backup) {
  backup_chunk_.erase_entry(backup);
  backup_chunk_.remove_fragment(backup);
}

}  // namespace talvik
