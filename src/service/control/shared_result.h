#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>

#include "base/system.h"
#include "base/thread_time.h"

namespace talvik {

/// Shares the result of a costly computation among the threads that wait for one. Computations do
/// not overlap, and each is followed by an idle interval as long as its CPU time, so all callers
/// together take half a core at most. Thread-safe.
template <class Value>
class SharedResult {
 public:
  /// Returns the result of a computation that began after this call, or throws its exception.
  template <class Function>
  std::shared_ptr<const Value> get_fresh_value(const Function& compute_value) {
    std::unique_lock lock(mutex_);
    const uint64_t required_count = started_count_ + 1;
    finished_.wait(lock, [&] { return finished_count_ >= required_count || !is_busy_; });
    if (finished_count_ < required_count) run_computation(lock, compute_value);
    if (error_) std::rethrow_exception(error_);
    return value_;
  }

 private:
  template <class Function>
  void run_computation(std::unique_lock<std::mutex>& lock, const Function& compute_value) {
    is_busy_ = true;
    finished_.wait_until(lock, next_start_time_, [] { return false; });
    ++started_count_;
    lock.unlock();
    const Duration initial_cpu_time = get_thread_cpu_time();
    std::shared_ptr<const Value> value;
    std::exception_ptr error;
    try {
      value = std::make_shared<const Value>(compute_value());
    } catch (...) {
      error = std::current_exception();
    }
    lock.lock();
    next_start_time_ = get_monotonic_time() + (get_thread_cpu_time() - initial_cpu_time);
    value_ = std::move(value);
    error_ = error;
    finished_count_ = started_count_;
    is_busy_ = false;
    finished_.notify_all();
  }

  std::mutex mutex_;  // Guards all members below.
  std::condition_variable finished_;
  bool is_busy_ = false;  // A thread computes, or waits for `next_start_time_`.
  uint64_t started_count_ = 0;
  uint64_t finished_count_ = 0;
  Time next_start_time_;
  std::shared_ptr<const Value> value_;
  std::exception_ptr error_;
};

}  // namespace talvik
