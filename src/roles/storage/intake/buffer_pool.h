#pragma once

#include <cstdlib>
#include <map>
#include <memory>

#include "base/types.h"

namespace talvik::storage {

/// Bounds the memory of batches that are being received or written, and reuses it, because fresh
/// pages cost more CPU time than receiving into them. Used only on the state machine's thread.
class BufferPool {
 public:
  struct Buffer {
    uint8_t* data = nullptr;  ///< Aligned for direct I/O.
    size_t size = 0;
    ByteView get_view() const { return {data, size}; }
    /// Includes zeros up to the next multiple of kSegmentAlignment.
    ByteView get_padded_view() const;
  };

  /// Allocates `resident_bytes` at once, so that the first batches of a run wait for no page fault.
  explicit BufferPool(uint64_t limit_bytes, uint64_t resident_bytes = 0);

  /// Returns nullptr if the limit would be exceeded. A buffer larger than the limit is granted
  /// when no other is in use. The buffer may outlive the pool.
  std::shared_ptr<Buffer> acquire_buffer(size_t size);
  bool has_capacity(size_t size) const;

 private:
  using Allocation = std::unique_ptr<uint8_t, decltype(&std::free)>;
  struct State {
    explicit State(uint64_t limit) : limit_bytes(limit) {}
    uint64_t limit_bytes;
    uint64_t used_bytes = 0;
    uint64_t idle_bytes = 0;
    std::multimap<size_t, Allocation> idle;  // By capacity.
  };
  std::shared_ptr<State> state_;
};

}  // namespace talvik::storage
