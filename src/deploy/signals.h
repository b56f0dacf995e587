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
  /// True after any SIGINT, SIGTERM or SIGHUP.
  bool is_stop_requested() const { return is_stop_requested_; }
  /// True after a SIGINT that followed a request to stop. A repeated SIGTERM, as from a script that
  /// retries, never aborts.
  bool is_abort_requested() const { return is_abort_requested_; }

 private:
  sigset_t signals_{};
  sigset_t previous_mask_{};
  bool is_stop_requested_ = false;
  bool is_abort_requested_ = false;
};

}  // namespace talvik
