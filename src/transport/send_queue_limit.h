#pragma once

#include <utility>

#include "wire/node.h"

namespace talvik {

/// The SendQueueLimit of a connection that carries no batches.
inline constexpr size_t kMaxQueuedSize = 64 << 20;

/// Detects a peer that keeps reading more slowly than this node sends. A burst of any size passes
/// while it drains: a sender repeats its state on each connection, so it would never get through.
class SendQueueLimit {
 public:
  static constexpr Duration kCheckInterval = 2s;

  /// True if `queued_size` has stayed above `max_size`, and has not fallen in kCheckInterval. The
  /// first interval, which has the burst, does not count.
  bool is_exceeded(size_t queued_size, size_t max_size, Time now) {
    if (queued_size <= max_size) {
      *this = {};
      return false;
    }
    if (check_time_ == kNever) check_time_ = now + kCheckInterval;
    if (now < check_time_) return false;
    check_time_ = now + kCheckInterval;
    return queued_size >= std::exchange(checked_size_, queued_size);
  }

 private:
  Time check_time_ = kNever;
  size_t checked_size_ = SIZE_MAX;
};

}  // namespace talvik
