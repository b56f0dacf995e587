#include "plugin/shared_memory.h"

#include <sys/mman.h>
#include <unistd.h>

namespace talvik {

SharedMemory SharedMemory::create_memory(const char* name, size_t size) {
  FileDescriptor file(memfd_create(name, MFD_CLOEXEC));
  check_system_call(static_cast<bool>(file), "memfd_create");
  check_system_call(ftruncate(file.get(), static_cast<off_t>(size)) == 0, "ftruncate of a memfd");
  return {std::move(file), Access::kReadWrite};
}

SharedMemory::SharedMemory(FileDescriptor file, Access access) : file_(std::move(file)) {
  const off_t size = lseek(file_.get(), 0, SEEK_END);
  const int protection = access == Access::kReadOnly ? PROT_READ : PROT_READ | PROT_WRITE;
  void* address = mmap(nullptr, size, protection, MAP_SHARED, file_.get(), 0);
  check_system_call(address != MAP_FAILED, "mmap of a memfd");
  bytes_ = {static_cast<uint8_t*>(address), static_cast<size_t>(size)};
  // A core dump would allocate every untouched page, and delay the replacement of a worker.
  madvise(address, size, MADV_DONTDUMP);
}

SharedMemory::~SharedMemory() { munmap(bytes_.data(), bytes_.size()); }

}  // namespace talvik
