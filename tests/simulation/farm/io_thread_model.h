#pragma once

#include <deque>

#include "base/loop_times.h"
#include "simulation/simulator.h"

namespace talvik::simulation {

/// The timing of an IoThread, which makes the system calls of some of a manager's connections.
class IoThreadModel {
 public:
  /// The thread reads nothing while the node's thread has over `max_inbox_size` bytes to handle.
  IoThreadModel(Simulator& simulator, uint64_t max_inbox_size)
      : simulator_(simulator), max_inbox_size_(static_cast<int64_t>(max_inbox_size)) {}

  Duration get_cpu_time() const { return times_.cpu_time; }
  const LoopTimes& get_times() const { return times_; }
  /// Returns the end of a system call of `duration` that is requested at `time`.
  Duration run_call(Duration time, Duration duration);
  /// Runs `read` after the earlier reads and a system call of `duration`, never inside the call.
  void request_read(Duration duration, Simulator::Task read);
  void change_inbox_size(int64_t change);
  void clear_inbox() { change_inbox_size(-inbox_size_); }

 private:
  struct Read {
    Duration request_time;
    Duration duration;
    Simulator::Task task;
  };

  void start_read();

  Simulator& simulator_;
  int64_t max_inbox_size_;
  int64_t inbox_size_ = 0;
  std::deque<Read> reads_;
  bool is_reading_ = false;
  Duration idle_time_{};
  LoopTimes times_;
};

}  // namespace talvik::simulation
