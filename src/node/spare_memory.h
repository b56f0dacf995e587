#pragma once

#include <filesystem>

#include "roles/readout/page_allocator.h"

namespace talvik {

/// Allocates pages of a shared mapping while a quarter of the memory of the host, and of each
/// cgroup of this process, stays available. The processes of a host need no other coordination,
/// because each checks again after every few megabytes.
class SpareMemory final : public PageAllocator {
 public:
  /// See read_memory_limits for `root`.
  explicit SpareMemory(std::filesystem::path root = "/") : root_(std::move(root)) {}

  bool allocate_pages(MutableByteView bytes) override;
  void release_pages(MutableByteView bytes) override;

 private:
  std::filesystem::path root_;
  size_t checked_bytes_ = 0;  // May be allocated before the next check.
  bool has_warned_ = false;
};

}  // namespace talvik
