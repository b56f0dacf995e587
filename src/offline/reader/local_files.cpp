#include "offline/reader/local_files.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

namespace talvik {
namespace {

namespace fs = std::filesystem;

/// Returns the number of bytes read, which is less than `min_size` only at the end of file.
size_t read_range(const FileDescriptor& file, const fs::path& path, uint64_t offset,
                  MutableByteView buffer, size_t min_size) {
  size_t total = 0;
  while (total < min_size) {
    const ssize_t count = pread(file.get(), buffer.data() + total, buffer.size() - total,
                                static_cast<off_t>(offset + total));
    if (count == 0) break;
    if (count < 0 && errno == EINTR) continue;
    if (count < 0) check_system_call(false, "read " + path.string());
    total += count;
  }
  return total;
}

uint64_t get_file_size(const FileDescriptor& file, const fs::path& path) {
  struct stat status {};
  check_system_call(file && fstat(file.get(), &status) == 0, "open " + path.string());
  return status.st_size;
}

}  // namespace

std::vector<std::string> list_names(const fs::path& directory) {
  std::error_code error;
  std::vector<std::string> names;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory, error)) {
    names.push_back(entry.path().filename());
  }
  if (error && error != std::errc::no_such_file_or_directory &&
      error != std::errc::not_a_directory) {
    throw std::system_error(error, "list " + directory.string());
  }
  std::ranges::sort(names);
  return names;
}

std::optional<Bytes> read_local_file(const fs::path& path, uint64_t max_size) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file && errno == ENOENT) return std::nullopt;
  Bytes content(std::min(get_file_size(file, path), max_size));
  content.resize(read_range(file, path, 0, content, content.size()));
  return content;
}

std::optional<Bytes> read_uncached_local_file(const fs::path& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (file) posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
  return read_local_file(path);
}

InputFile::InputFile(fs::path path)
    : path_(std::move(path)), file_(open(path_.c_str(), O_RDONLY | O_CLOEXEC)) {
  check_system_call(static_cast<bool>(file_), "open " + path_.string());
}

uint64_t InputFile::get_size() const { return get_file_size(file_, path_); }

bool InputFile::bypass_cache() const {
  if (fcntl(file_.get(), F_SETFL, O_DIRECT) != 0) return false;
  // ext4 with data=journal accepts the flag and ignores it. Linux reports that since version 6.1.
  struct statx status {};
  return statx(file_.get(), "", AT_EMPTY_PATH, STATX_DIOALIGN, &status) != 0 ||
         (status.stx_mask & STATX_DIOALIGN) == 0 || status.stx_dio_offset_align != 0;
}

void InputFile::disable_read_ahead() const { posix_fadvise(file_.get(), 0, 0, POSIX_FADV_RANDOM); }

void InputFile::read_at_least(uint64_t offset, MutableByteView buffer, size_t min_size) const {
  if (read_range(file_, path_, offset, buffer, min_size) >= min_size) return;
  throw std::runtime_error(
      fmt::format("{} ends before offset={}", path_.string(), offset + min_size));
}

}  // namespace talvik
