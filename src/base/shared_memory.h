#pragma once

#include "base/system.h"

namespace talvik {

/// The first descriptor of sd_listen_fds(3). A readout gets its buffer there.
inline constexpr int kInheritedDescriptor = 3;

/// Returns an empty memfd for the fragment buffers of a readout process, which sets its size.
FileDescriptor create_buffer_file();

/// Allocates the huge pages that end within `bytes`, a part of a SharedMemory, where the kernel has
/// them. Their contents stay.
void collapse_huge_pages(MutableByteView bytes);

/// A shared mapping of a memfd. Its pages are allocated when they are first touched.
class SharedMemory {
 public:
  enum class Access : uint8_t { kReadOnly, kReadWrite };
  static constexpr size_t kHugePageSize = 2 << 20;

  /// Creates zero-filled memory. `name` appears in /proc/PID/maps.
  static SharedMemory create_memory(const char* name, size_t size);
  /// Maps all of `file`.
  SharedMemory(FileDescriptor file, Access access);
  SharedMemory(const SharedMemory&) = delete;
  SharedMemory& operator=(const SharedMemory&) = delete;
  ~SharedMemory();

  /// Allocates `size` bytes now, on huge pages where the kernel has them. `offset` is a multiple of
  /// kHugePageSize. Page faults are costly enough to turn a short backlog into a lasting one
  /// (journal/memory.md).
  void populate(size_t size, size_t offset = 0) const;

  MutableByteView get_bytes() const { return bytes_; }
  int get_descriptor() const { return file_.get(); }

 private:
  FileDescriptor file_;
  MutableByteView bytes_;
};

}  // namespace talvik
