// Simulated time, and the one source of randomness of a simulation.
#pragma once

#include <fmt/core.h>

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/random.h"
#include "base/types.h"

namespace talvik::simulation {

struct AssertionFailure : std::logic_error {
  using std::logic_error::logic_error;
};

class Simulator {
 public:
  using Task = std::function<void()>;

  /// Until its destruction, a failed TALVIK_ASSERT is a failure of this simulator, and throws
  /// AssertionFailure.
  Simulator(uint64_t seed, bool is_tracing);
  ~Simulator();

  Duration get_time() const { return time_; }
  uint64_t get_step_count() const { return step_count_; }
  void schedule(Duration delay, Task task);
  /// Runs the tasks of the next `duration`, or until a failure.
  void run_for(Duration duration);
  /// Evaluates `predicate` every `interval`. Returns false after `timeout` or a failure.
  bool run_until(const std::function<bool()>& predicate, Duration timeout, Duration interval = 1ms);

  Random& get_random() { return random_; }
  bool draw_chance(double probability) { return random_.draw_uniform() < probability; }
  /// Uniform from `min` to `max` inclusive.
  Duration draw_duration(Duration min, Duration max) {
    return min + Duration(random_.draw_below((max - min).count() + 1));
  }
  template <class T>
  T draw_choice(std::initializer_list<T> values) {
    return values.begin()[random_.draw_below(values.size())];
  }

  /// Records the first violation, which ends the simulation after the current step.
  template <class... Argument>
  void require(bool condition, fmt::format_string<Argument...> format, Argument&&... arguments) {
    if (condition || has_failed()) return;
    failure_ = fmt::format(format, std::forward<Argument>(arguments)...) +
               fmt::format(" (time={:.4f}s)", to_seconds(time_));
  }
  bool has_failed() const { return !failure_.empty(); }
  const std::string& get_failure() const { return failure_; }

  bool is_tracing() const { return is_tracing_; }
  template <class... Argument>
  void trace(fmt::format_string<Argument...> format, Argument&&... arguments) const {
    if (!is_tracing_) return;
    fmt::print("{:8.4f} {}\n", to_seconds(time_),
               fmt::format(format, std::forward<Argument>(arguments)...));
  }

  /// Adds `value` and the time to a hash that is equal for two identical executions.
  void extend_digest(uint64_t value) { digest_ = combine_seeds(digest_ + time_.count(), value); }
  uint64_t get_digest() const { return digest_; }

 private:
  struct Timer {
    Duration time;
    uint32_t order;
    uint32_t task_index;
    bool operator>(const Timer& other) const {
      return time != other.time ? time > other.time : order > other.order;
    }
  };

  Random random_;
  bool is_tracing_;
  Duration time_{};
  std::vector<Timer> timers_;  // A min-heap.
  std::vector<Task> tasks_;
  std::vector<uint32_t> free_task_indices_;
  uint32_t timer_count_ = 0;
  uint64_t step_count_ = 0;
  uint64_t digest_ = 0;
  std::string failure_;
};

}  // namespace talvik::simulation
