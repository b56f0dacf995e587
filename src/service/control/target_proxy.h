#pragma once

#include <future>

#include "runtime/event_loop.h"
#include "wire/control.h"

namespace talvik {

/// Calls a ControlTarget on its loop for other threads, and waits for the result. Thread-safe.
class TargetProxy {
 public:
  TargetProxy(EventLoop& loop, ControlTarget& target) : loop_(loop), target_(target) {}

  /// Returns `std::nullopt` if the loop does not answer in time.
  /// The result is newer than the call. Concurrent calls share one.
  std::optional<ClusterStatus> get_status() const;
  /// Returns `std::nullopt` if the command has no result in time. It may still be committed.
  std::optional<CommandResult> submit_command(const Command& command) const;
  /// Ends all waits. Tasks that are still queued no longer call the target.
  void close() { *closed_ = true; }

 private:
  struct Snapshot {
    std::optional<ClusterStatus> status;
    Time time;
    Duration cost{};
  };

  template <class Result, class Call>
  std::optional<Result> call_target(Call call) const;

  EventLoop& loop_;
  ControlTarget& target_;
  std::shared_ptr<std::atomic<bool>> closed_ = std::make_shared<std::atomic<bool>>(false);
  mutable std::mutex snapshot_mutex_;
  mutable Snapshot snapshot_;  // Guarded by snapshot_mutex_.
};

}  // namespace talvik
