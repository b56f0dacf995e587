#pragma once

#include <functional>

#include "base/types.h"

namespace talvik {

/// Makes memory read-only while the plug-in runs, so that a stray write crashes the worker that
/// makes it. A protection key does that for each thread and call, without a system call. Without
/// keys, mprotect covers 50 to 1,000 calls a second, by its cost, of a worker that has one thread.
class WriteProtection {
 public:
  /// `memory` starts read-only, also for the threads that this one creates.
  explicit WriteProtection(MutableByteView memory);

  /// Several threads will write `memory`.
  void enable_concurrency() { is_concurrent_ = true; }
  /// Call it once in each thread that runs a slot.
  void allow_writes() const;
  /// Lets a signal handler, which starts without access to any key, write `memory`.
  void allow_writes_in_handler() const;

  bool call_protected(Time now, const auto& function) {
    const bool is_protected = deny_writes(now);
    const bool result = function();
    if (is_protected) allow_writes();
    return result;
  }
  /// For a thread of the plug-in, after enable_concurrency and any thread's allow_writes.
  void call_unprotected(const std::function<void()>& function) const;

 private:
  bool deny_writes(Time now);
  void set_protection(int protection) const;

  MutableByteView memory_;
  int key_;  // -1 if the processor or the kernel has no protection keys.
  bool is_concurrent_ = false;
  Time protection_time_;  // Each call that uses mprotect advances it by an interval.
};

}  // namespace talvik
