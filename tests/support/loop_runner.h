#pragma once

#include <gtest/gtest.h>

#include "runtime/event_loop.h"

namespace talvik {

/// An EventLoop that a test runs in steps.
class LoopRunner {
 public:
  LoopRunner() {
    loop_.add_poller([this](Time now) {
      if (is_done_(now)) throw LoopExit();  // EventLoop::stop would be permanent.
      return now + 1ms;
    });
  }

  EventLoop& get_loop() { return loop_; }

  /// Runs the loop for at least one iteration. Fails the test if `predicate` is false for 20 s.
  void wait_until(const std::function<bool()>& predicate) {
    is_done_ = [&, deadline = get_monotonic_time() + 20s, count = 0](Time now) mutable {
      if (now > deadline) throw std::runtime_error("wait_until exceeded timeout=20s");
      return count++ > 0 && predicate();
    };
    EXPECT_THROW(loop_.run(), LoopExit);
  }

 private:
  struct LoopExit : std::exception {};
  EventLoop loop_;
  std::function<bool(Time)> is_done_;
};

}  // namespace talvik
