#pragma once

#include <atomic>
#include <ctime>
#include <utility>

#include "base/moving_average.h"
#include "base/types.h"

namespace talvik {

/// Measures the mean processor time of one thread's operations. Only `add_external_time` and
/// `get_mean_time` are thread-safe.
class OperationTimer {
 public:
  /// For a thread that also has other work: times a sample of the operations.
  void run_operation(const auto& operation) {
    if (++operation_count_ < kSamplingPeriod) return operation();
    const Duration start_time = get_thread_cpu_time();
    operation();
    add_sample((get_thread_cpu_time() - start_time) * operation_count_);
  }

  /// For a thread that has no other work: `measure_thread` divides all of its time among the
  /// counted operations.
  void count_operations(int64_t count) { operation_count_ += count; }
  void measure_thread() {
    if (operation_count_ < kSamplingPeriod) return;
    const Duration cpu_time = get_thread_cpu_time();
    add_sample(cpu_time - std::exchange(measured_cpu_time_, cpu_time));
  }

  /// Another thread has spent `time` on the operations.
  void add_external_time(Duration time) { external_time_ += time.count(); }
  /// Returns 0 before the first sample.
  Duration get_mean_time() const { return mean_time_; }

 private:
  // Reading the clock is a system call. The period is odd, because reads and writes may alternate.
  static constexpr int64_t kSamplingPeriod = 17;
  static constexpr double kOperationWindow = 2048;

  static Duration get_thread_cpu_time() {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return time.tv_sec * 1s + time.tv_nsec * 1ns;
  }

  // `time` is that of all operations since the last sample.
  void add_sample(Duration time) {
    const auto count = static_cast<double>(std::exchange(operation_count_, 0));
    seconds_.add_sample(to_seconds(time + Duration(external_time_.exchange(0))) / count, count);
    mean_time_ = from_seconds(seconds_.get_value());
  }

  int64_t operation_count_ = 0;  // Since the last sample.
  Duration measured_cpu_time_{};
  MovingAverage seconds_{kOperationWindow};
  std::atomic<Duration::rep> external_time_ = 0;
  std::atomic<Duration> mean_time_{};
};

}  // namespace talvik
