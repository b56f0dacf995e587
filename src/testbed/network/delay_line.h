#pragma once

#include <array>
#include <deque>

#include "testbed/network/loop_thread.h"
#include "testbed/network/network_namespace.h"

namespace talvik {

/// One end of a link.
struct NetworkDevice {
  const NetworkNamespace* network_namespace = nullptr;
  std::string name;
};

/// A replacement for a veth pair that delays frames, for kernels without netem: two tap devices
/// and a thread that copies between them. It never reorders or drops.
class DelayLine {
 public:
  /// Creates both devices.
  explicit DelayLine(const std::array<NetworkDevice, 2>& devices);

  /// Sets the delay of each direction. Thread-safe.
  void set_delay(Duration delay) { delay_ = delay; }

 private:
  struct DelayedFrame {
    Time arrival_time;
    Bytes bytes;
  };

  void receive_frames(size_t side, Time now);
  /// Returns the time at which the next frame from `side` is due.
  Time forward_frames(size_t side, Time now);

  std::array<FileDescriptor, 2> taps_;
  std::array<std::deque<DelayedFrame>, 2> frames_;  // Indexed by the side that sent them.
  Bytes buffer_ = Bytes(1 << 17);
  std::atomic<Duration> delay_{};
  LoopThread thread_;
};

}  // namespace talvik
