// The boundary between a role's state machine and its data directory.
#pragma once

#include <algorithm>
#include <functional>
#include <memory>
#include <string>
#include <system_error>

#include "base/types.h"

namespace talvik {

/// Blocking file access. Every method throws std::system_error on failure.
class File {
 public:
  virtual ~File() = default;
  virtual uint64_t get_size() = 0;
  /// Fills `buffer` unless the file ends first. Returns the number of bytes read.
  virtual size_t read(uint64_t offset, MutableByteView buffer) = 0;
  virtual void write(uint64_t offset, ByteView data) = 0;
  virtual void truncate(uint64_t size) = 0;
  /// Makes the contents and size durable, but not the file's name.
  virtual void sync() = 0;
  /// Makes a range inside the file read as zeros, and frees its disk space.
  virtual void punch_hole(uint64_t offset, uint64_t size) = 0;
  /// Reserves disk space, and extends the file with zeros to `size` bytes if it is shorter.
  virtual void allocate(uint64_t size) = 0;
  /// Evicts the synced contents from the page cache, so that later reads come from the disk.
  virtual void drop_cache() = 0;
};

/// Returns at most `size` bytes from `offset`.
inline Bytes read_range(File& file, uint64_t offset, uint64_t size) {
  const uint64_t file_size = file.get_size();
  Bytes contents(std::min(size, file_size - std::min(file_size, offset)));
  contents.resize(file.read(offset, contents));
  return contents;
}

/// Buffers, offsets and sizes of OpenMode::kCreateDirect files must be multiples of this.
inline constexpr size_t kDirectIoAlignment = 4096;

enum class OpenMode : uint8_t {
  kCreate,        ///< Creates the file if it does not exist.
  kCreateDirect,  ///< Like kCreate, and bypasses the page cache.
  kExisting,      ///< Fails with std::errc::no_such_file_or_directory if it does not exist.
  kReadOnly,      ///< Like kExisting, and needs no permission to write.
};

/// Of a whole file system, without the blocks that only root may use.
struct DiskSpace {
  uint64_t free_bytes = 0;
  uint64_t capacity_bytes = 0;
};

/// Blocking directory access, with paths relative to the node's data directory ("" is that
/// directory). Every method throws std::system_error on failure. A created, renamed or removed
/// name is durable only after sync_directory on its parent.
class FileSystem {
 public:
  virtual ~FileSystem() = default;
  virtual std::unique_ptr<File> open_file(const std::string& path, OpenMode mode) = 0;
  std::unique_ptr<File> open_file(const std::string& path) {
    return open_file(path, OpenMode::kCreate);
  }
  /// Creates `path` and its parents durably. Does nothing if it exists.
  virtual void create_directories(const std::string& path) = 0;
  /// Returns the sorted names in `path`, or nothing if it does not exist.
  virtual std::vector<std::string> list_directory(const std::string& path) = 0;
  /// Replaces `to` atomically, also across a power loss.
  virtual void rename_file(const std::string& from, const std::string& to) = 0;
  /// Removes a file or an empty directory. Does nothing if `path` does not exist.
  virtual void remove_file(const std::string& path) = 0;
  virtual void sync_directory(const std::string& path) = 0;
  virtual DiskSpace get_space() = 0;
  uint64_t get_free_bytes() { return get_space().free_bytes; }
};

/// Runs jobs one at a time, in order, outside the state machine's thread.
class DiskQueue {
 public:
  using Job = std::function<void(FileSystem&)>;
  /// Receives the code of the std::system_error that the job threw, if any.
  using Completion = std::function<void(std::error_code, Time now)>;

  virtual ~DiskQueue() = default;
  /// `job` must not touch data that the state machine uses before `completion`, which runs later
  /// on the state machine's thread.
  virtual void submit(Job job, Completion completion) = 0;
};

}  // namespace talvik
