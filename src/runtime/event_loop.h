#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>

#include "base/system.h"

namespace talvik {

/// A single-threaded, level-triggered epoll loop. Only `post` and `stop` are thread-safe.
class EventLoop {
 public:
  using Handler = std::function<void(uint32_t epoll_events, Time now)>;
  using Task = std::function<void(Time now)>;
  /// Returns the latest time for its next call.
  using Poller = std::function<Time(Time now)>;

  EventLoop();

  /// `handler` may be called spuriously, so `descriptor` must be non-blocking.
  void watch(int descriptor, uint32_t epoll_events, Handler handler);
  void modify(int descriptor, uint32_t epoll_events);
  /// Call before closing `descriptor`. A handler may unwatch its own descriptor.
  void unwatch(int descriptor);
  /// Pollers run in order of addition, at start and after each batch of handlers and tasks.
  void add_poller(Poller poller);
  /// Makes the pollers run again by `deadline`, for work that a poller gives to an earlier one.
  void request_poll(Time deadline) { deadline_ = std::min(deadline_, deadline); }
  /// While events arrive more often than `interval`, the loop handles them in one batch per
  /// `interval`. Their senders then need not wake the process (journal/wake-ups.md).
  void set_coalescing_interval(Duration interval) { coalescing_interval_ = interval; }
  void post(Task task);
  /// Runs the posted tasks now, for a poller that has to wait.
  void run_tasks();
  void run();
  void stop();

 private:
  void run_pollers();

  FileDescriptor epoll_;
  FileDescriptor wakeup_;
  std::vector<std::unique_ptr<Handler>> handlers_;  // Indexed by descriptor.
  std::vector<std::unique_ptr<Handler>> removed_handlers_;
  std::vector<Poller> pollers_;
  Time deadline_ = kNever;
  Duration coalescing_interval_{};
  std::atomic<bool> stopped_ = false;
  std::atomic<bool> has_tasks_ = false;
  std::mutex task_mutex_;
  std::vector<Task> tasks_;  // Guarded by task_mutex_.
};

}  // namespace talvik
