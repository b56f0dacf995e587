#pragma once

#include <map>

#include "base/types.h"

namespace talvik {

/// Allocates extents of the filter's event memory, lowest address first, so that the filter
/// touches only as much of it as its peak use.
class EventMemory {
 public:
  explicit EventMemory(MutableByteView memory);

  /// Returns at least `size` bytes, aligned to a cache line, or an empty view if there is no room.
  MutableByteView allocate(size_t size);
  void release(MutableByteView extent);

  uint8_t* get_base() const { return memory_.data(); }
  size_t get_capacity() const { return memory_.size(); }
  size_t get_used_bytes() const { return used_bytes_; }
  size_t get_peak_bytes() const { return peak_bytes_; }

 private:
  MutableByteView memory_;
  std::map<uint8_t*, size_t> free_extents_;
  size_t used_bytes_ = 0;
  size_t peak_bytes_ = 0;
};

}  // namespace talvik
