#pragma once

#include "base/system.h"
#include "runtime/event_loop.h"

namespace talvik {

/// One connection attempt that only finds out whether a process has exited. A machine that has lost
/// power closes no connection, and TCP's backoff delays the segment that would meet its reset.
class ListenerProbe {
 public:
  /// `socket` is from start_connection. Calls `on_refusal`, which must not destroy the probe, if
  /// the machine answers that nothing listens. `loop` must outlive the probe.
  ListenerProbe(EventLoop& loop, FileDescriptor socket, std::function<void()> on_refusal);
  ListenerProbe(const ListenerProbe&) = delete;
  ListenerProbe& operator=(const ListenerProbe&) = delete;
  ~ListenerProbe() { close_socket(); }

  bool is_pending() const { return static_cast<bool>(socket_); }

 private:
  void handle_answer();
  void close_socket();

  EventLoop& loop_;
  FileDescriptor socket_;
  std::function<void()> on_refusal_;
};

}  // namespace talvik
