// Slow syncs, a full disk and I/O errors, for the files in the node's data directory.
#include <fcntl.h>
#include <sys/statvfs.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <string_view>

#include "testbed/faults/preload/shared_state.h"

namespace talvik {
namespace {

enum class Access : uint8_t { kRead, kWrite, kDeallocate, kSync };

bool is_in_data_directory(int descriptor) {
  std::array<char, 32> link{};
  std::array<char, PATH_MAX + 1> path{};
  if (std::snprintf(link.data(), link.size(), "/proc/self/fd/%d", descriptor) < 0) return false;
  const ssize_t size = readlink(link.data(), path.data(), PATH_MAX - 1);
  if (size < 0) return false;
  path[size] = '/';
  return std::string_view(path.data()).starts_with(get_fault_state().data_directory.data());
}

/// Delays a sync. Returns true and sets `errno` if the access must fail.
bool inject_disk_fault(int descriptor, Access access) {
  const ProcessFaultState& state = get_fault_state();
  const int64_t delay_ns = access == Access::kSync ? state.sync_delay_ns.load() : 0;
  const bool is_failing = state.disk_is_failing;
  const bool is_full = access == Access::kWrite && state.disk_is_full;
  if ((delay_ns == 0 && !is_failing && !is_full) || !is_in_data_directory(descriptor)) return false;
  sleep_nanoseconds(delay_ns);
  if (!is_failing && !is_full) return false;
  errno = is_failing ? EIO : ENOSPC;
  return true;
}

int hide_free_space(int result, struct statvfs* status) {
  if (result == 0 && get_fault_state().disk_is_full) status->f_bfree = status->f_bavail = 0;
  return result;
}

}  // namespace
}  // namespace talvik

/// The body of a function that accesses `descriptor`.
#define TALVIK_ACCESS_FILE(name, access, ...) \
  TALVIK_FIND_ORIGINAL(name);                 \
  return talvik::inject_disk_fault(descriptor, talvik::Access::access) ? -1 : original(__VA_ARGS__)

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" {

ssize_t read(int descriptor, void* data, size_t size) {
  TALVIK_ACCESS_FILE(read, kRead, descriptor, data, size);
}

ssize_t pread(int descriptor, void* data, size_t size, off_t offset) {
  TALVIK_ACCESS_FILE(pread, kRead, descriptor, data, size, offset);
}

ssize_t write(int descriptor, const void* data, size_t size) {
  TALVIK_ACCESS_FILE(write, kWrite, descriptor, data, size);
}

ssize_t pwrite(int descriptor, const void* data, size_t size, off_t offset) {
  TALVIK_ACCESS_FILE(pwrite, kWrite, descriptor, data, size, offset);
}

ssize_t pwritev(int descriptor, const iovec* parts, int count, off_t offset) {
  TALVIK_ACCESS_FILE(pwritev, kWrite, descriptor, parts, count, offset);
}

int fallocate(int descriptor, int mode, off_t offset, off_t size) {
  if ((mode & FALLOC_FL_PUNCH_HOLE) != 0) {
    TALVIK_ACCESS_FILE(fallocate, kDeallocate, descriptor, mode, offset, size);
  }
  TALVIK_ACCESS_FILE(fallocate, kWrite, descriptor, mode, offset, size);
}

int fsync(int descriptor) { TALVIK_ACCESS_FILE(fsync, kSync, descriptor); }

int fdatasync(int descriptor) { TALVIK_ACCESS_FILE(fdatasync, kSync, descriptor); }

int statvfs(const char* path, struct statvfs* status) {
  TALVIK_FIND_ORIGINAL(statvfs);
  return talvik::hide_free_space(original(path, status), status);
}

int fstatvfs(int descriptor, struct statvfs* status) {
  TALVIK_FIND_ORIGINAL(fstatvfs);
  return talvik::hide_free_space(original(descriptor, status), status);
}

}  // extern "C"
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
