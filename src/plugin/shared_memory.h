#pragma once

#include "common/system.h"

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

  MutableByteView get_bytes() const { return bytes_; }
  int get_descriptor() const { return file_.get(); }

 private:
  FileDescriptor file_;
  MutableByteView bytes_;
};

}  // namespace talvik
