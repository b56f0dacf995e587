#include "deploy/signals.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace talvik {

int run_interruptible(const std::function<int()>& command) {
  try {
    return command();
  } catch (const Interrupted& interruption) {
    fmt::print(stderr, "talvik: {}\n", interruption.what());
    return 128 + SIGINT;
  }
}

SignalReceiver::SignalReceiver() {
  sigemptyset(&signals_);
  for (const int number : {SIGINT, SIGTERM, SIGCHLD}) sigaddset(&signals_, number);
  struct sigaction hangup_action {};
  sigaction(SIGHUP, nullptr, &hangup_action);
  if (hangup_action.sa_handler != SIG_IGN) sigaddset(&signals_, SIGHUP);  // Respects nohup.
  pthread_sigmask(SIG_BLOCK, &signals_, &previous_mask_);
  // An inherited SIG_IGN would make the kernel discard the exit statuses of children.
  std::signal(SIGCHLD, SIG_DFL);
  std::signal(SIGPIPE, SIG_IGN);
}

SignalReceiver::~SignalReceiver() { pthread_sigmask(SIG_SETMASK, &previous_mask_, nullptr); }

void SignalReceiver::wait_for(Duration timeout) {
  timeout = std::max(timeout, Duration{});
  const timespec interval{.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s).count()};
  const int number = sigtimedwait(&signals_, nullptr, &interval);
  if (number <= 0 || number == SIGCHLD) return;
  if (std::exchange(is_stop_requested_, true) && number == SIGINT) is_abort_requested_ = true;
}

}  // namespace talvik
