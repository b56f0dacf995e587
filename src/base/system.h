// Ownership and error handling for POSIX calls.
#pragma once

#include <string_view>
#include <utility>

#include "base/types.h"

namespace talvik {

/// Throws std::system_error with `errno` and `operation` unless `succeeded`.
void check_system_call(bool succeeded, std::string_view operation);

/// Returns 64 bits from the kernel's random number generator.
uint64_t draw_system_random();

inline Time get_monotonic_time() { return std::chrono::steady_clock::now(); }

/// Closes its descriptor on destruction.
class FileDescriptor {
 public:
  explicit FileDescriptor(int descriptor = -1) : descriptor_(descriptor) {}
  FileDescriptor(FileDescriptor&& other) noexcept
      : descriptor_(std::exchange(other.descriptor_, -1)) {}
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    return *this;
  }
  ~FileDescriptor();

  int get() const { return descriptor_; }
  explicit operator bool() const { return descriptor_ >= 0; }

 private:
  int descriptor_;
};

}  // namespace talvik
