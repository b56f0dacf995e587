#include "simulation/core_pool.h"

namespace talvik::simulation {

void CorePool::run_task(Simulator::Task task) {
  if (has_idle_core()) return task();
  run_queue_.push_back(std::move(task));
  if (run_queue_.size() == 1) schedule_queue();
}

void CorePool::occupy_core(Duration duration) {
  const Duration idle_time = std::max(idle_times_.top(), simulator_.get_time()) + duration;
  idle_times_.pop();
  idle_times_.push(idle_time);
  busy_time_ += duration;
}

void CorePool::stall_cores(Duration duration) {
  const Duration end_time = simulator_.get_time() + duration;
  while (idle_times_.top() < end_time) {
    idle_times_.pop();
    idle_times_.push(end_time);
  }
}

void CorePool::schedule_queue() {
  simulator_.schedule(idle_times_.top() - simulator_.get_time(), [this] {
    while (!run_queue_.empty() && idle_times_.top() <= simulator_.get_time()) {
      run_queue_.front()();
      run_queue_.pop_front();
    }
    if (!run_queue_.empty()) schedule_queue();
  });
}

}  // namespace talvik::simulation
