#include "node/spare_memory.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>

#include "base/log.h"
#include "base/memory_limits.h"
#include "base/shared_memory.h"

namespace talvik {
namespace {

// The nodes that have failed may need memory of this host when they return.
constexpr uint64_t kReserveDivisor = 4;
constexpr size_t kBytesPerCheck = 1 << 20;

size_t get_page_offset(const uint8_t* address) {
  return reinterpret_cast<uintptr_t>(address) % static_cast<size_t>(getpagesize());
}

}  // namespace

bool SpareMemory::allocate_pages(MutableByteView bytes) {
  if (checked_bytes_ < bytes.size()) {
    const size_t size = std::max(bytes.size(), kBytesPerCheck);
    for (const auto [total_bytes, available_bytes] : read_memory_limits(root_)) {
      if (available_bytes >= total_bytes / kReserveDivisor + size) continue;
      if (!std::exchange(has_warned_, true)) {
        spdlog::warn("the buffer cannot grow in this outage: available_bytes={} of total_bytes={}",
                     available_bytes, total_bytes);
      }
      return false;
    }
    checked_bytes_ = size;
  }
  checked_bytes_ -= bytes.size();
  // The kernel unmaps the pages of a killed process before it closes its sockets, and the trigger
  // fires meanwhile (journal/readout-restarts.md).
  collapse_huge_pages(bytes);
  const size_t offset = get_page_offset(bytes.data());
  return madvise(bytes.data() - offset, bytes.size() + offset, MADV_POPULATE_WRITE) == 0;
}

void SpareMemory::release_pages(MutableByteView bytes) {
  checked_bytes_ = 0;
  has_warned_ = false;
  const auto page_size = static_cast<size_t>(getpagesize());
  const size_t offset = (page_size - get_page_offset(bytes.data())) % page_size;
  if (bytes.size() < offset + page_size) return;
  const size_t size = (bytes.size() - offset) / page_size * page_size;
  check_system_call(madvise(bytes.data() + offset, size, MADV_REMOVE) == 0, "MADV_REMOVE");
}

}  // namespace talvik
