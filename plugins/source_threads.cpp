#include "source_threads.h"

#include <utility>

namespace talvik {
namespace {

constexpr double kRatePerThread = 2e9;  // Bytes per second: about a quarter of what one can write.
constexpr Duration kRateInterval = 50ms;
// A task takes microseconds, and a caller that sleeps on a busy host waits milliseconds for a core.
constexpr Duration kMaxSpinTime = 100us;

}  // namespace

SourceThreads::~SourceThreads() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  has_tasks_.notify_all();
  for (std::thread& thread : threads_) thread.join();
}

void SourceThreads::run_tasks(size_t task_count, const Task& task, size_t size, Time now) {
  const std::lock_guard caller_lock(caller_mutex_);
  update_thread_count(size, now);
  std::unique_lock lock(mutex_);
  task_ = &task;
  unclaimed_count_ = unfinished_count_ = task_count;
  lock.unlock();
  for (size_t count = 0; count < needed_thread_count_ && count + 1 < task_count; ++count)
    has_tasks_.notify_one();
  lock.lock();
  run_unclaimed_tasks(lock);
  lock.unlock();
  const auto spin_end = std::chrono::steady_clock::now() + kMaxSpinTime;
  while (unfinished_count_ > 0 && std::chrono::steady_clock::now() < spin_end) {
  }
  lock.lock();
  has_finished_.wait(lock, [&] { return unfinished_count_ == 0; });
}

void SourceThreads::update_thread_count(size_t size, Time now) try {
  interval_bytes_ += size;
  if (now < interval_start_ + kRateInterval) return;
  const double rate = static_cast<double>(std::exchange(interval_bytes_, 0)) /
                      to_seconds(now - std::exchange(interval_start_, now));
  needed_thread_count_ = std::min(static_cast<size_t>(rate / kRatePerThread), max_thread_count_);
  while (threads_.size() < needed_thread_count_) {
    threads_.emplace_back([this] {
      pthread_setname_np(pthread_self(), "talvik-source");
      for (std::unique_lock lock(mutex_); !is_stopping_; run_unclaimed_tasks(lock))
        has_tasks_.wait(lock, [&] { return is_stopping_ || unclaimed_count_ > 0; });
    });
  }
} catch (const std::system_error&) {
  max_thread_count_ = threads_.size();  // The caller does the work of the missing threads.
}

void SourceThreads::run_unclaimed_tasks(std::unique_lock<std::mutex>& lock) {
  while (unclaimed_count_ > 0) {
    const size_t index = --unclaimed_count_;
    const Task& task = *task_;
    lock.unlock();
    task(index);
    lock.lock();
    if (--unfinished_count_ == 0) has_finished_.notify_one();
  }
}

}  // namespace talvik
