#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "base/types.h"

namespace talvik {

/// Threads that help the synthetic sources of a process to write their fragments, as a device would
/// write them without the readout's thread. There is one for each 2 GB/s. It is thread-safe.
class SourceThreads {
 public:
  using Task = std::function<void(size_t index)>;

  explicit SourceThreads(size_t max_thread_count) : max_thread_count_(max_thread_count) {}
  ~SourceThreads();

  /// Calls `task` for each index below `task_count`, also on this thread, and returns when all
  /// calls have. Together they write `size` bytes.
  void run_tasks(size_t task_count, const Task& task, size_t size, Time now);

 private:
  void update_thread_count(size_t size, Time now);
  void run_unclaimed_tasks(std::unique_lock<std::mutex>& lock);

  std::mutex caller_mutex_;  // Held during run_tasks. It guards the members up to `threads_`.
  size_t max_thread_count_;
  size_t needed_thread_count_ = 0;
  Time interval_start_;
  size_t interval_bytes_ = 0;
  std::vector<std::thread> threads_;

  std::mutex mutex_;  // Guards the following members.
  std::condition_variable has_tasks_;
  std::condition_variable has_finished_;
  const Task* task_ = nullptr;
  size_t unclaimed_count_ = 0;
  std::atomic<size_t> unfinished_count_ = 0;  // Also read without the mutex.
  bool is_stopping_ = false;
};

}  // namespace talvik
