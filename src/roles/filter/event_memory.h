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
  /// The same for an event that another filter has built.
  MutableByteView allocate_guest(size_t size);
  void release_guest(MutableByteView extent);
  /// Accounts for the selection's products of kept events, which are on the heap.
  void add_product_bytes(size_t size);
  void remove_product_bytes(size_t size) { product_bytes_ -= size; }
  /// Accounts for the transport's copies of batches; see Transport::release_payload.
  void set_retained_bytes(size_t size);

  uint8_t* get_base() const { return memory_.data(); }
  size_t get_capacity() const { return memory_.size(); }
  /// Of the extents, the products and the transport's copies.
  size_t get_used_bytes() const { return extent_bytes_ + product_bytes_ + retained_bytes_; }
  size_t get_product_bytes() const { return product_bytes_; }
  size_t get_guest_bytes() const { return guest_bytes_; }
  size_t get_peak_bytes() const { return peak_bytes_; }

 private:
  MutableByteView memory_;
  std::map<uint8_t*, size_t> free_extents_;
  size_t extent_bytes_ = 0;
  size_t guest_bytes_ = 0;
  size_t product_bytes_ = 0;
  size_t retained_bytes_ = 0;
  size_t peak_bytes_ = 0;
};

}  // namespace talvik
