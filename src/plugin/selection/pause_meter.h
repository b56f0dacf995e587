#pragma once

#include <utility>

#include "base/types.h"

namespace talvik {

/// Measures the time for which this thread is not allowed to run, as under a CPU quota or SIGSTOP.
/// It asks to be called often, and takes each delay that the thread's own work does not explain.
class PauseMeter {
 public:
  /// A pause may be measured too short by this much, and a shorter delay is no pause.
  static constexpr Duration kSampleInterval = 5ms;

  /// Returns kNever while it is stopped.
  Time get_deadline() const { return deadline_; }
  /// Starts the meter, or continues. `cpu_time` is that of this thread.
  void add_sample(Time now, Duration cpu_time) {
    const Duration delay = now > deadline_ ? now - deadline_ - (cpu_time - cpu_time_) : 0ns;
    if (delay > kSampleInterval) paused_time_ += delay;
    deadline_ = now + kSampleInterval;
    cpu_time_ = cpu_time;
  }
  /// Stops the meter, and returns the sum of the pauses since its start.
  Duration take_paused_time() { return std::exchange(*this, {}).paused_time_; }

 private:
  Time deadline_ = kNever;
  Duration cpu_time_{};
  Duration paused_time_{};
};

}  // namespace talvik
