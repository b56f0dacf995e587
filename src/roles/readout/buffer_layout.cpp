#include "roles/readout/buffer_layout.h"

#include <algorithm>

#include "base/assert.h"

namespace talvik {
namespace {

constexpr size_t kMaxChunkSize = 4 << 20;
constexpr size_t kMinChunkCount = 32;
constexpr size_t kMinChunkSlots = 4;
constexpr size_t kMinSpillChunkSize = 8 << 20;

size_t choose_chunk_size(size_t base_size, size_t max_fragment_size) {
  TALVIK_ASSERT(base_size >= 2 * max_fragment_size, "base_size={} max_fragment_size={}", base_size,
                max_fragment_size);
  const size_t size = std::max(std::min(base_size / kMinChunkCount, kMaxChunkSize),
                               std::min(kMinChunkSlots * max_fragment_size, base_size / 2));
  return size / max_fragment_size * max_fragment_size;
}

}  // namespace

BufferLayout::BufferLayout(size_t base_size, size_t extension_size, size_t max_fragment_size)
    : base_size_(base_size),
      extension_size_(extension_size),
      max_fragment_size_(max_fragment_size),
      chunk_size_(choose_chunk_size(base_size, max_fragment_size)) {}

BufferHeader& BufferLayout::get_header(MutableByteView memory) const {
  TALVIK_ASSERT(memory.size() == get_size(), "memory_size={} layout_size={}", memory.size(),
                get_size());
  return *reinterpret_cast<BufferHeader*>(&memory[get_header_offset()]);
}

Chunk BufferLayout::create_chunk(MutableByteView memory, size_t index) const {
  const size_t size =
      index < get_chunk_count() ? chunk_size_ : get_data_offset(index + 1) - get_data_offset(index);
  return {memory.subspan(get_data_offset(index), size),
          reinterpret_cast<uint64_t*>(&get_header(memory) + 1)[index],
          reinterpret_cast<Chunk::Entry*>(&memory[get_directory_offset(index)])};
}

MutableByteView BufferLayout::get_directories_from(MutableByteView memory, size_t offset) const {
  const size_t index = std::min(round_up(offset, chunk_size_) / chunk_size_, get_chunk_count());
  return memory.first(get_directory_offset(get_chunk_count())).subspan(get_directory_offset(index));
}

size_t BufferLayout::get_data_offset(size_t index) const {
  if (index < get_chunk_count()) return index * chunk_size_;
  return round_up(base_size_ + extension_size_, sizeof(Chunk::Entry)) +
         (index - get_chunk_count()) * std::max(kMinSpillChunkSize, max_fragment_size_);
}

// A chunk may be full of empty fragments.
size_t BufferLayout::get_directory_offset(size_t index) const {
  const size_t counts_size = (get_chunk_count() + kSpillChunkCount) * sizeof(uint64_t);
  return round_up(get_header_offset() + sizeof(BufferHeader) + counts_size, sizeof(Chunk::Entry)) +
         get_data_offset(index) / sizeof(FragmentHeader) * sizeof(Chunk::Entry);
}

}  // namespace talvik
