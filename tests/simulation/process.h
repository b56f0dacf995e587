#pragma once

#include "simulation/simulator.h"
#include "wire/node.h"

namespace talvik::simulation {

/// The event loop and the clock of one node, over all of its restarts.
class Process {
 public:
  Process(Simulator& simulator, NodeId id);

  NodeId get_id() const { return id_; }
  Node& get_node() const { return *node_; }
  bool is_running() const { return node_ != nullptr; }
  bool is_responsive() const { return is_running() && !is_paused_; }
  /// Changes at each start and stop.
  uint64_t get_generation() const { return generation_; }
  Time get_local_time() const;

  void start(std::unique_ptr<Node> node);
  /// Destroys the node and drops its tasks.
  void stop();
  /// Draws a new offset and drift, as a reboot does.
  void reset_clock();
  void pause() { is_paused_ = is_running(); }
  /// Runs the tasks that became due during the pause, in random order.
  void resume();

  /// Runs `task(Time now)` after `delay`, then Node::advance, unless the process stops first.
  template <class Task>
  void post(Duration delay, Task task) {
    simulator_.schedule(delay, [this, generation = generation_, task = std::move(task)]() mutable {
      if (generation != generation_) return;
      if (is_paused_) {
        backlog_.emplace_back(std::move(task));
      } else {
        task(get_local_time());
        finish_task();
      }
    });
  }

 private:
  void finish_task();
  void advance_node();
  void arm_timer();

  Simulator& simulator_;
  NodeId id_;
  std::unique_ptr<Node> node_;
  uint64_t generation_ = 0;
  bool is_paused_ = false;
  std::vector<std::function<void(Time)>> backlog_;
  Duration clock_offset_{};
  int64_t drift_ppm_ = 0;
  Duration deadline_ = Duration::max();    // Of the next Node::advance call, in simulated time.
  Duration timer_time_ = Duration::max();  // Of the earliest scheduled timer.
  uint32_t spin_count_ = 0;
};

}  // namespace talvik::simulation
