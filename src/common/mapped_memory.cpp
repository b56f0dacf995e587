#include "common/mapped_memory.h"

#include <fmt/core.h>
#include <sys/mman.h>

#include "common/system.h"

namespace talvik {

MappedMemory::MappedMemory(size_t size) {
  void* address = mmap(nullptr, size, PROT_READ | PROT_WRITE,
                       MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  check_system_call(address != MAP_FAILED, fmt::format("mmap of {} bytes", size));
  madvise(address, size, MADV_HUGEPAGE);
  bytes_ = {static_cast<uint8_t*>(address), size};
}

MappedMemory::~MappedMemory() { munmap(bytes_.data(), bytes_.size()); }

}  // namespace talvik
