#pragma once

#include <atomic>
#include <future>
#include <vector>

#include "base/cpu_count.h"

namespace talvik {

/// Calls `worker(index)` for each index below `task_count`, on up to `thread_count` threads. Each
/// thread has its own worker from `create_worker()`. Rethrows an exception once all have ended.
template <class CreateWorker>
void run_in_parallel(size_t task_count, size_t thread_count, const CreateWorker& create_worker) {
  std::atomic<size_t> next_index = 0;
  std::vector<std::future<void>> threads;
  for (size_t thread = 0; thread < std::min(task_count, thread_count); ++thread) {
    threads.push_back(std::async(std::launch::async, [&] {
      auto worker = create_worker();
      for (size_t index = next_index++; index < task_count; index = next_index++) worker(index);
    }));
  }
  for (std::future<void>& thread : threads) thread.get();
}

}  // namespace talvik
