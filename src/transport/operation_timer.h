#pragma once

#include <ctime>

#include "base/moving_average.h"
#include "base/types.h"

namespace talvik {

inline Duration get_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

/// Measures the mean processor time of operations on a thread that also has other work.
class OperationTimer {
 public:
  void run_operation(const auto& operation) {
    if (++operation_count_ % kSamplingPeriod != 0) return operation();
    const Duration start_time = get_thread_cpu_time();
    operation();
    seconds_.add_sample(to_seconds(get_thread_cpu_time() - start_time));
  }
  /// Returns 0 before the first sample.
  Duration get_mean_time() const { return from_seconds(seconds_.get_value()); }

 private:
  // Reading the clock is a system call. The period is odd, because reads and writes may alternate.
  static constexpr uint64_t kSamplingPeriod = 17;
  static constexpr double kSampleWindow = 128;

  uint64_t operation_count_ = 0;
  MovingAverage seconds_{kSampleWindow};
};

}  // namespace talvik
