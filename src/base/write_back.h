#pragma once

#include <fcntl.h>

#include <cstdint>
#include <future>

namespace talvik {

/// Starts the write-back of a growing file on another thread, so that the disk works while the file
/// is written, and frees the cached pages that have reached the disk. It neither syncs the file nor
/// consumes a write error, so the caller still needs `fsync`.
class WriteBack {
 public:
  /// The file now has `size` bytes. `descriptor` must stay open until `wait_for_thread` or the
  /// destructor has returned.
  void advance_to(int descriptor, uint64_t size) {
    const uint64_t end = size / kStepSize * kStepSize;
    if (end <= submitted_size_) return;
    submitted_size_ = end;
    wait_for_thread();
    thread_ = std::async(std::launch::async, [descriptor, end] {
      posix_fadvise(descriptor, 0, static_cast<off_t>(end), POSIX_FADV_DONTNEED);
    });
  }

  void wait_for_thread() {
    if (thread_.valid()) thread_.get();
  }

 private:
  static constexpr uint64_t kStepSize = 16 << 20;

  uint64_t submitted_size_ = 0;
  std::future<void> thread_;
};

}  // namespace talvik
