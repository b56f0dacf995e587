#pragma once

#include "base/system.h"

namespace talvik {

/// A shared mapping of a memfd. Its pages are allocated when they are first touched.
class SharedMemory {
 public:
  enum class Access : uint8_t { kReadOnly, kReadWrite };

  /// Creates zero-filled memory. `name` appears in /proc/PID/maps.
  static SharedMemory create_memory(const char* name, size_t size);
  /// Maps all of `file`.
  SharedMemory(FileDescriptor file, Access access);
  SharedMemory(const SharedMemory&) = delete;
  SharedMemory& operator=(const SharedMemory&) = delete;
  ~SharedMemory();

  /// Allocates the first `size` bytes now, on huge pages where the kernel has them. Page faults
  /// are costly enough to turn a short backlog into a lasting one (journal/memory.md).
  void populate(size_t size) const;

  MutableByteView get_bytes() const { return bytes_; }
  int get_descriptor() const { return file_.get(); }

 private:
  FileDescriptor file_;
  MutableByteView bytes_;
};

}  // namespace talvik
