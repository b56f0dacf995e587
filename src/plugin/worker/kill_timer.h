#pragma once

#include <csignal>

#include "base/system.h"

namespace talvik {

/// Kills this process unless it is destroyed within `timeout`; 0 means never. It bounds the calls
/// into a selection that belong to no event, which the filter cannot time.
class KillTimer {
 public:
  explicit KillTimer(Duration timeout) {
    sigevent expiry{};
    expiry.sigev_notify = SIGEV_SIGNAL;
    expiry.sigev_signo = SIGKILL;
    const itimerspec delay{.it_value = {timeout / 1s, (timeout % 1s).count()}};
    check_system_call(timer_create(CLOCK_MONOTONIC, &expiry, &timer_) == 0 &&
                          timer_settime(timer_, 0, &delay, nullptr) == 0,
                      "start a timer");
  }
  KillTimer(const KillTimer&) = delete;
  KillTimer& operator=(const KillTimer&) = delete;
  ~KillTimer() { timer_delete(timer_); }

 private:
  timer_t timer_{};
};

}  // namespace talvik
