#pragma once

#include <deque>

#include "base/loop_times.h"
#include "simulation/core_pool.h"
#include "wire/node.h"

namespace talvik::simulation {

/// An event loop whose inputs queue while it works.
struct LoopModel {
  Duration wakeup_time{};              ///< The CPU time of each batch of inputs.
  Duration coalescing_interval{};      ///< See EventLoop::set_coalescing_interval.
  double time_factor = 1;              ///< Multiplies all CPU time.
  CorePool* cores = nullptr;           ///< Null means a core of its own.
  std::function<void()> flush_output;  ///< Called after each Node::advance.
};

/// The event loop and the clock of one node, over all of its restarts.
class Process {
 public:
  Process(Simulator& simulator, NodeId id);

  NodeId get_id() const { return id_; }
  Node& get_node() const { return *node_; }
  /// The node, or the gate that wraps it.
  Node& get_receiver() const { return gate_ ? *gate_ : *node_; }
  /// It lasts until `stop`.
  void set_gate(std::unique_ptr<Node> gate) { gate_ = std::move(gate); }
  bool is_running() const { return node_ != nullptr; }
  bool is_responsive() const { return is_running() && !is_paused_; }
  /// Changes at each start and stop.
  uint64_t get_generation() const { return generation_; }
  Time get_local_time() const;
  /// Changes with each `reset_clock`.
  uint64_t get_boot_id() const { return mix_bits(clock_offset_.count()); }

  /// Without a model, tasks take no time, the clock drifts, and some orders are random.
  void set_loop_model(const LoopModel& model);
  /// Requires a LoopModel.
  void multiply_speed(double factor) { model_->time_factor /= factor; }
  /// Charges `duration` to the running task. Requires a LoopModel.
  void consume_cpu(Duration duration);
  /// Returns the time that work of `duration` takes at the speed of this process.
  Duration scale_cpu_time(Duration duration) const {
    return std::chrono::duration_cast<Duration>(duration * model_->time_factor);
  }
  /// The simulated time at which the work that was charged so far ends; never in the past.
  Duration get_work_end_time() const { return std::max(simulator_.get_time(), work_end_time_); }
  Duration get_cpu_time() const { return times_.cpu_time; }
  const LoopTimes& get_loop_times() const { return times_; }

  /// Makes `guest` a further node on this loop: it has this clock, pauses with this node, and
  /// advances before it. The caller starts and stops both together.
  void add_guest(Process& guest) {
    guests_.push_back(&guest);
    guest.host_ = this;
  }
  bool is_guest() const { return host_ != this; }

  void start(std::unique_ptr<Node> node);
  /// Destroys the node and drops its tasks.
  void stop();
  /// Draws a new offset and drift, as a reboot does.
  void reset_clock();
  void pause();
  /// Runs the tasks that became due during the pause; without a LoopModel, in random order.
  void resume();

  /// Runs `task(Time now)` after `delay`, then Node::advance, unless the process stops first.
  template <class Task>
  void post(Duration delay, Task task) {
    simulator_.schedule(delay, [this, generation = generation_, task = std::move(task)]() mutable {
      if (generation == generation_) submit(std::move(task));
    });
  }

  /// Like `post` without a delay, but runs `task` inside the call if the loop is idle. The process
  /// must be running, and none of its tasks may be the caller.
  template <class Task>
  void submit(Task task) {
    if (is_paused_ || !backlog_.empty() || simulator_.get_time() < ready_time_ ||
        (model_ && model_->cores != nullptr && !model_->cores->has_idle_core())) {
      backlog_.push_back({std::move(task), simulator_.get_time()});
      schedule_batch();
    } else {
      begin_batch();
      task(get_local_time());
      finish_task();
    }
  }

 private:
  struct QueuedTask {
    std::function<void(Time)> task;
    Duration submit_time;
  };

  void resume_node();
  void begin_batch();
  void schedule_batch();
  void run_batch();
  void finish_task();
  void advance_node();
  void arm_timer();

  Simulator& simulator_;
  NodeId id_;
  std::unique_ptr<Node> node_;
  std::unique_ptr<Node> gate_;
  Process* host_ = this;
  std::vector<Process*> guests_;
  uint64_t generation_ = 0;
  bool is_paused_ = false;
  std::deque<QueuedTask> backlog_;
  std::optional<LoopModel> model_;
  Duration work_end_time_{};
  Duration ready_time_{};  // The earliest start of the next batch.
  LoopTimes times_;
  bool is_batch_scheduled_ = false;
  Duration clock_offset_{};
  int64_t drift_ppm_ = 0;
  Duration deadline_ = Duration::max();    // Of the next Node::advance call, in simulated time.
  Duration timer_time_ = Duration::max();  // Of the earliest scheduled timer.
  uint32_t spin_count_ = 0;
};

}  // namespace talvik::simulation
