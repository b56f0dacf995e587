#include "plugin/worker/memory_file_guard.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <fstream>

#include "ledger/selection_version.h"

namespace talvik {
namespace {

/// An overlay hides the file system of its layer, but only one without writeback keeps a page dirty
/// after a flush. Unlike fdatasync, FIEMAP_FLAG_SYNC also flushes a lower layer.
bool has_dirty_pages_after_flush(int descriptor) {
  fiemap request{.fm_length = FIEMAP_MAX_OFFSET, .fm_flags = FIEMAP_FLAG_SYNC};
  if (ioctl(descriptor, FS_IOC_FIEMAP, &request) == 0) return false;
  fdatasync(descriptor);
  const off_t size = lseek(descriptor, 0, SEEK_END);
  void* pages = mmap(nullptr, size, PROT_READ, MAP_SHARED | MAP_POPULATE, descriptor, 0);
  if (pages == MAP_FAILED) return false;
  const std::string prefix = fmt::format("{:08x}-", reinterpret_cast<uintptr_t>(pages));
  std::ifstream mappings("/proc/self/smaps");
  std::string line;
  while (std::getline(mappings, line) && !line.starts_with(prefix)) continue;
  bool is_dirty = false;
  while (std::getline(mappings, line) && !line.starts_with("VmFlags:"))
    is_dirty |= line.find("_Dirty:") != std::string::npos && !line.ends_with(" 0 kB");
  munmap(pages, size);
  return is_dirty;
}

/// The mapping keeps the lease after `descriptor` is closed, also in forked copies.
bool acquire_read_lease(int descriptor) {
  return fcntl(descriptor, F_SETSIG, SIGKILL) == 0 && fcntl(descriptor, F_SETLEASE, F_RDLCK) == 0 &&
         mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE | MAP_NORESERVE, descriptor, 0) != MAP_FAILED;
}

}  // namespace

void MemoryFileGuard::add_file(const std::string& path) {
  FileDescriptor file(open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  struct statfs status {};
  if (fstatfs(file.get(), &status) != 0) return;
  std::string cause;
  if (status.f_type == TMPFS_MAGIC || status.f_type == RAMFS_MAGIC ||
      status.f_type == HUGETLBFS_MAGIC) {
    if (acquire_read_lease(file.get())) return;
    cause = fmt::format(
        "and F_SETLEASE failed: {}. Move it to a disk, or give it to this user and close it in "
        "every writer",
        std::strerror(errno));
  } else if (status.f_type == OVERLAYFS_SUPER_MAGIC && has_dirty_pages_after_flush(file.get())) {
    cause = "under an overlay, where a lease misses mappings. Move it to a disk";
  } else {
    return;
  }
  const std::string warning = fmt::format(
      "{} is read twice for each event, because it is on a memory file system {}\n", path, cause);
  std::fputs(warning.c_str(), stderr);
  const std::optional<uint64_t> checksum = compute_file_checksum(file.get());
  unleased_files_.push_back({std::move(file), checksum});
}

bool MemoryFileGuard::is_overwritten() const {
  return std::ranges::any_of(unleased_files_, [](const UnleasedFile& entry) {
    return compute_file_checksum(entry.file.get()) != entry.checksum;
  });
}

}  // namespace talvik
