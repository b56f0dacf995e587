#pragma once

#include <deque>
#include <queue>

#include "simulation/simulator.h"

namespace talvik::simulation {

/// The cores that several processes share, with one FIFO run queue and no preemption.
class CorePool {
 public:
  CorePool(Simulator& simulator, size_t core_count)
      : simulator_(simulator), idle_times_(std::greater(), std::vector(core_count, 0ns)) {}

  bool has_idle_core() const {
    return run_queue_.empty() && idle_times_.top() <= simulator_.get_time();
  }
  /// Runs `task` when a core is idle, possibly inside the call.
  void run_task(Simulator::Task task);
  /// Occupies the core that is idle first for `duration`.
  void occupy_core(Duration duration);
  /// No core starts a task for `duration`.
  void stall_cores(Duration duration);
  /// The mean time for which a core was occupied.
  Duration get_busy_time() const { return busy_time_ / static_cast<int64_t>(idle_times_.size()); }

 private:
  void schedule_queue();

  Simulator& simulator_;
  std::priority_queue<Duration, std::vector<Duration>, std::greater<>> idle_times_;
  std::deque<Simulator::Task> run_queue_;
  Duration busy_time_{};
};

}  // namespace talvik::simulation
