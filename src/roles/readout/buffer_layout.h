#pragma once

#include "roles/readout/chunk.h"

namespace talvik {

/// Raise it with each change of the layout, of BufferHeader or of Chunk::Entry.
inline constexpr uint32_t kBufferLayoutVersion = 2;

/// Says whose fragments a buffer holds.
struct BufferHeader {
  struct Layout {
    uint32_t version = 0;
    uint32_t source = 0;
    uint64_t base_size = 0;
    uint64_t extension_size = 0;
    uint64_t max_fragment_size = 0;
    bool operator==(const Layout&) const = default;
  } layout;
  uint64_t ledger_id = 0;
  uint64_t run_id = 0;  ///< See TriggerState.
  RunNumber run = 0;
  uint32_t resync_count = 0;
};

/// The parts of one source's memory, in this order: the chunks of the base, of the extension and of
/// the spill areas; the backup chunk; the header; the entry count of each chunk; the directory of
/// each chunk. Most of it is never touched, and zeros are an empty buffer.
class BufferLayout {
 public:
  static constexpr size_t kSpillAreaCount = 3;
  static constexpr size_t kRawAreaIndex = 2;
  static constexpr size_t kSpillAreaChunkCount = 16;
  /// Includes the backup chunk.
  static constexpr size_t kSpillChunkCount = kSpillAreaCount * kSpillAreaChunkCount + 1;

  /// `base_size` is at least two fragments of `max_fragment_size` bytes.
  BufferLayout(size_t base_size, size_t extension_size, size_t max_fragment_size);

  size_t get_size() const { return get_directory_offset(get_chunk_count() + kSpillChunkCount); }
  size_t get_base_size() const { return base_size_; }
  size_t get_extension_size() const { return extension_size_; }
  size_t get_max_fragment_size() const { return max_fragment_size_; }
  /// Of the base and the extension, which have one sequence of chunks from the offset 0 on.
  size_t get_chunk_size() const { return chunk_size_; }
  size_t get_chunk_count() const { return (base_size_ + extension_size_) / chunk_size_; }

  /// `memory` is 8-byte aligned, and has get_size() bytes.
  BufferHeader& get_header(MutableByteView memory) const;
  /// See FragmentBuffer::get_verified_end. It is at the end of the backup chunk's directory, which
  /// never has more than one entry.
  EventNumber& get_verified_end(MutableByteView memory) const {
    return *reinterpret_cast<EventNumber*>(memory.last(sizeof(EventNumber)).data());
  }
  /// The chunks of the spill areas have the indices from get_chunk_count() on.
  Chunk create_chunk(MutableByteView memory, size_t index) const;
  /// For a copy of the one fragment that is being moved over itself.
  Chunk create_backup_chunk(MutableByteView memory) const {
    return create_chunk(memory, get_chunk_count() + kSpillChunkCount - 1);
  }
  /// The 16 bytes that BufferExtension keeps, near the end of the backup chunk's unused directory.
  MutableByteView get_extension_state(MutableByteView memory) const {
    return memory.subspan(get_size() - 32, 16);
  }
  /// The directories of the chunks of the base and the extension that begin at `offset` or later.
  MutableByteView get_directories_from(MutableByteView memory, size_t offset) const;

 private:
  size_t get_data_offset(size_t index) const;
  size_t get_header_offset() const { return get_data_offset(get_chunk_count() + kSpillChunkCount); }
  size_t get_directory_offset(size_t index) const;

  size_t base_size_;
  size_t extension_size_;
  size_t max_fragment_size_;
  size_t chunk_size_;
};

}  // namespace talvik
