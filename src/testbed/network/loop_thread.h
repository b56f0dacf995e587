#pragma once

#include <thread>

#include "runtime/event_loop.h"

namespace talvik {

/// An event loop on a thread of its own, with a timer finer than the loop's milliseconds.
/// Declare it after the members that its handlers use, so that it stops first.
class LoopThread {
 public:
  LoopThread() = default;
  LoopThread(const LoopThread&) = delete;
  LoopThread& operator=(const LoopThread&) = delete;
  ~LoopThread();

  EventLoop& get_loop() { return loop_; }
  /// Starts the thread, with all signals blocked. `poller` is as in EventLoop::add_poller.
  void start(EventLoop::Poller poller);

 private:
  void set_timer(Time deadline);

  EventLoop loop_;
  FileDescriptor timer_;
  Time timer_deadline_ = kNever;
  std::thread thread_;
};

}  // namespace talvik
