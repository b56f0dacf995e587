// Blocking reads of this host's files. They throw std::system_error on failure.
#pragma once

#include <filesystem>
#include <optional>

#include "base/system.h"

namespace talvik {

/// Returns the sorted names in `directory`, or nothing if it does not exist.
std::vector<std::string> list_names(const std::filesystem::path& directory);

/// Returns the first `max_size` bytes of `path`, or `std::nullopt` if it does not exist.
std::optional<Bytes> read_local_file(const std::filesystem::path& path,
                                     uint64_t max_size = UINT64_MAX);
/// Like read_local_file, and reads the disk, whose damage the page cache would hide.
std::optional<Bytes> read_uncached_local_file(const std::filesystem::path& path);

/// An open file. Thread-safe.
class InputFile {
 public:
  explicit InputFile(std::filesystem::path path);

  const std::filesystem::path& get_path() const { return path_; }
  uint64_t get_size() const;
  /// Fills `buffer`. Throws std::runtime_error if the file ends first.
  void read_exactly(uint64_t offset, MutableByteView buffer) const {
    read_at_least(offset, buffer, buffer.size());
  }
  void read_at_least(uint64_t offset, MutableByteView buffer, size_t min_size) const;
  /// Asks for direct I/O, and returns false if the file system declines it. Later reads must be
  /// aligned to kDirectIoAlignment.
  bool bypass_cache() const;
  void disable_read_ahead() const;

 private:
  std::filesystem::path path_;
  FileDescriptor file_;
};

}  // namespace talvik
