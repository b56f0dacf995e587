#include "base/shared_memory.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>

namespace talvik {
namespace {

constexpr size_t kHugePageSize = SharedMemory::kHugePageSize;
// MADV_COLLAPSE, Linux 6.1 and later. It works although shmem_enabled is "never" by default.
constexpr int kMadviseCollapse = 25;

/// Returns a hint for mmap: a free range of `size` bytes that starts on a huge page boundary.
void* find_aligned_range(size_t size) {
  void* range = mmap(nullptr, size + kHugePageSize, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  check_system_call(range != MAP_FAILED, "mmap of an address range");
  const auto address = reinterpret_cast<uintptr_t>(range);
  munmap(range, size + kHugePageSize);
  return static_cast<uint8_t*>(range) + (round_up(address, kHugePageSize) - address);
}

}  // namespace

void collapse_huge_pages(MutableByteView bytes) {
  const size_t offset = reinterpret_cast<uintptr_t>(bytes.data()) % kHugePageSize;
  uint8_t* start = bytes.data() - offset;
  const size_t size = (offset + bytes.size()) / kHugePageSize * kHugePageSize;
  // The kernel collapses only ranges that have a page.
  for (size_t page = kHugePageSize; page <= size; page += kHugePageSize) {
    static_cast<void>(*static_cast<volatile uint8_t*>(start + page - 1));
  }
  madvise(start, size, kMadviseCollapse);
}

FileDescriptor create_buffer_file() {
  FileDescriptor file(memfd_create("talvik-fragments", MFD_CLOEXEC));
  check_system_call(static_cast<bool>(file), "memfd_create");
  return file;
}

SharedMemory SharedMemory::create_memory(const char* name, size_t size) {
  FileDescriptor file(memfd_create(name, MFD_CLOEXEC | MFD_ALLOW_SEALING));
  check_system_call(static_cast<bool>(file), "memfd_create");
  check_system_call(ftruncate(file.get(), static_cast<off_t>(size)) == 0, "ftruncate of a memfd");
  // If another process truncated it, this one would get SIGBUS.
  check_system_call(fcntl(file.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW) == 0,
                    "sealing of a memfd");
  return {std::move(file), Access::kReadWrite};
}

SharedMemory::SharedMemory(FileDescriptor file, Access access) : file_(std::move(file)) {
  const off_t size = lseek(file_.get(), 0, SEEK_END);
  const int protection = access == Access::kReadOnly ? PROT_READ : PROT_READ | PROT_WRITE;
  void* address = mmap(find_aligned_range(size), size, protection, MAP_SHARED, file_.get(), 0);
  check_system_call(address != MAP_FAILED, "mmap of a memfd");
  bytes_ = {static_cast<uint8_t*>(address), static_cast<size_t>(size)};
  // A core dump would allocate every untouched page, and delay the replacement of a worker.
  madvise(address, size, MADV_DONTDUMP);
}

void SharedMemory::populate(size_t size, size_t offset) const {
  const MutableByteView bytes = bytes_.subspan(offset);
  size = std::min(round_up(size, kHugePageSize), bytes.size());
  collapse_huge_pages(bytes.first(size));
  check_system_call(madvise(bytes.data(), size, MADV_POPULATE_WRITE) == 0, "MADV_POPULATE_WRITE");
}

SharedMemory::~SharedMemory() { munmap(bytes_.data(), bytes_.size()); }

}  // namespace talvik
