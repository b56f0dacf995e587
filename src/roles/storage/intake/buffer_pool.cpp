#include "roles/storage/intake/buffer_pool.h"

#include <sys/mman.h>

#include <bit>

#include "format/segment_file.h"

namespace talvik::storage {
namespace {

constexpr size_t kHugePageSize = 2 << 20;

size_t get_capacity(size_t size) {
  return size > kHugePageSize / 4 ? round_up(size, kHugePageSize)
                                  : std::bit_ceil(std::max(size, kSegmentAlignment));
}

uint8_t* allocate_pages(size_t capacity) {
  const bool huge = capacity >= kHugePageSize;
  void* memory = std::aligned_alloc(huge ? kHugePageSize : kSegmentAlignment, capacity);
  if (memory == nullptr) throw std::bad_alloc();
  if (huge) madvise(memory, capacity, MADV_HUGEPAGE);  // Direct I/O then pins 512 times fewer.
  return static_cast<uint8_t*>(memory);
}

}  // namespace

ByteView BufferPool::Buffer::get_padded_view() const {
  return {data, round_up(size, kSegmentAlignment)};
}

BufferPool::BufferPool(uint64_t limit_bytes, uint64_t resident_bytes)
    : state_(std::make_shared<State>(limit_bytes)) {
  // Buffers of one and two huge pages serve batches of 0.5 to 4 MiB.
  for (size_t index = 0; state_->idle_bytes + 2 * kHugePageSize <= resident_bytes; ++index) {
    const size_t capacity = (1 + index % 2) * kHugePageSize;
    Allocation allocation(allocate_pages(capacity), &std::free);
    std::memset(allocation.get(), 0, capacity);
    state_->idle.emplace(capacity, std::move(allocation));
    state_->idle_bytes += capacity;
  }
}

bool BufferPool::has_capacity(size_t size) const {
  return state_->used_bytes == 0 || state_->used_bytes + get_capacity(size) <= state_->limit_bytes;
}

std::shared_ptr<BufferPool::Buffer> BufferPool::acquire_buffer(size_t size) {
  if (!has_capacity(size)) return nullptr;
  State& state = *state_;
  size_t capacity = get_capacity(size);
  uint8_t* data = nullptr;
  const auto fit = state.idle.lower_bound(capacity);
  if (fit != state.idle.end() && fit->first <= 2 * capacity) {
    capacity = fit->first;
    data = fit->second.release();
    state.idle.erase(fit);
    state.idle_bytes -= capacity;
  } else {
    while (!state.idle.empty() &&
           state.used_bytes + state.idle_bytes + capacity > state.limit_bytes) {
      state.idle_bytes -= state.idle.begin()->first;
      state.idle.erase(state.idle.begin());
    }
    data = allocate_pages(capacity);
  }
  state.used_bytes += capacity;
  std::memset(data + size, 0, round_up(size, kSegmentAlignment) - size);
  return {new Buffer{data, size}, [state = state_, capacity](Buffer* buffer) {
            Allocation allocation(buffer->data, &std::free);
            delete buffer;
            state->used_bytes -= capacity;
            if (capacity > state->limit_bytes) return;
            state->idle_bytes += capacity;
            // Inserted before its equals, so that the buffer most likely cached is reused first.
            state->idle.emplace_hint(state->idle.lower_bound(capacity), capacity,
                                     std::move(allocation));
          }};
}

}  // namespace talvik::storage
