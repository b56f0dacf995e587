#pragma once

#include <sys/types.h>

#include <atomic>

#include "base/system.h"

namespace talvik {

/// A child process that sends SIGKILL to the registered process groups once this process has
/// ended, for whatever reason. PR_SET_PDEATHSIG alone would not reach the children of a node.
class Watchdog {
 public:
  explicit Watchdog(size_t slot_count);
  Watchdog(const Watchdog&) = delete;
  Watchdog& operator=(const Watchdog&) = delete;
  ~Watchdog();

  /// A `group` of 0 clears `slot`.
  void set_process_group(size_t slot, pid_t group) { groups_[slot] = group; }

 private:
  std::span<std::atomic<pid_t>> groups_;  // In memory shared with the watchdog process.
  FileDescriptor pipe_;                   // The watchdog waits for the end of this pipe.
  pid_t process_id_ = 0;
};

}  // namespace talvik
