#pragma once

#include <algorithm>

#include "roles/readout/page_allocator.h"

namespace talvik::simulation {

/// The spare memory of a readout's host. Released memory is zeroed, so that a fragment in it fails
/// the checks. The extension is allocated from its start, and released from its end.
class PageModel final : public PageAllocator {
 public:
  size_t get_allocated_size() const { return allocated_.size(); }
  /// Call it when the mapping is replaced.
  void forget_pages() { allocated_ = {}; }

  bool allocate_pages(MutableByteView bytes) override {
    const MutableByteView allocated(allocated_.empty() ? bytes.data() : allocated_.data(),
                                    std::max(get_end(allocated_), get_end(bytes)));
    if (allocated.size() > spare_size) return false;
    allocated_ = allocated;
    return true;
  }

  void release_pages(MutableByteView bytes) override {
    if (allocated_.empty() || bytes.data() >= get_end(allocated_)) return;
    std::fill(bytes.data(), std::min(get_end(allocated_), get_end(bytes)), 0);
    allocated_ = {allocated_.data(), std::max(allocated_.data(), bytes.data())};
  }

  size_t spare_size = SIZE_MAX;

 private:
  static uint8_t* get_end(MutableByteView bytes) { return bytes.data() + bytes.size(); }

  MutableByteView allocated_;
};

}  // namespace talvik::simulation
