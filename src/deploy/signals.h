#pragma once

#include <csignal>
#include <functional>

#include "base/types.h"

namespace talvik {

/// Thrown when a signal ends a command before it has a result.
struct Interrupted : std::runtime_error {
  using std::runtime_error::runtime_error;
};

/// Calls `command` and returns its exit status, or 130 (128 + SIGINT) if it throws Interrupted.
int run_interruptible(const std::function<int()>& command);

/// Blocks SIGINT, SIGTERM, SIGHUP and SIGCHLD during its lifetime, so that they are received only
/// by `wait_for`. Construct it before any thread.
class SignalReceiver {
 public:
  SignalReceiver();
  SignalReceiver(const SignalReceiver&) = delete;
  SignalReceiver& operator=(const SignalReceiver&) = delete;
  ~SignalReceiver();

  /// Returns after `timeout`, or earlier if a signal arrives.
  void wait_for(Duration timeout);
  /// The number of termination requests received so far.
  int get_interrupt_count() const { return interrupt_count_; }

 private:
  sigset_t signals_{};
  sigset_t previous_mask_{};
  int interrupt_count_ = 0;
};

}  // namespace talvik
