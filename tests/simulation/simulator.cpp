#include "simulation/simulator.h"

#include <algorithm>

#include "base/assert.h"

namespace talvik::simulation {
namespace {

Simulator* current_simulator = nullptr;

// The failure is recorded first, so a role that catches the exception cannot hide it.
void handle_assertion(const std::string& message) {
  if (current_simulator != nullptr) current_simulator->require(false, "assertion: {}", message);
  throw AssertionFailure(message);
}

}  // namespace

Simulator::Simulator(uint64_t seed, bool is_tracing) : random_(seed), is_tracing_(is_tracing) {
  current_simulator = this;
  set_assertion_handler(handle_assertion);
}

Simulator::~Simulator() { current_simulator = nullptr; }

void Simulator::schedule(Duration delay, Task task) {
  if (free_task_indices_.empty()) {
    free_task_indices_.push_back(tasks_.size());
    tasks_.emplace_back();
  }
  const uint32_t index = free_task_indices_.back();
  free_task_indices_.pop_back();
  tasks_[index] = std::move(task);
  timers_.push_back({time_ + std::max(delay, 0ns), timer_count_++, index});
  std::push_heap(timers_.begin(), timers_.end(), std::greater());
}

void Simulator::run_for(Duration duration) {
  const Duration end_time = time_ + duration;
  while (!timers_.empty() && timers_.front().time <= end_time && !has_failed()) {
    std::pop_heap(timers_.begin(), timers_.end(), std::greater());
    const Timer timer = timers_.back();
    timers_.pop_back();
    time_ = timer.time;
    const Task task = std::move(tasks_[timer.task_index]);
    free_task_indices_.push_back(timer.task_index);
    ++step_count_;
    try {
      task();
    } catch (const std::exception& exception) {
      require(false, "exception: {}", exception.what());
    }
  }
  time_ = end_time;
}

bool Simulator::run_until(const std::function<bool()>& predicate, Duration timeout,
                          Duration interval) {
  for (const Duration end_time = time_ + timeout; !has_failed(); run_for(interval)) {
    if (predicate()) return true;
    if (time_ >= end_time) break;
  }
  return false;
}

}  // namespace talvik::simulation
