#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>

#include "base/loop_times.h"
#include "base/system.h"

namespace talvik {

/// A single-threaded, level-triggered epoll loop. Only `post`, `stop` and `get_times` are
/// thread-safe.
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
  /// `cpu_time` is 0 unless the thread that called `run` still exists.
  LoopTimes get_times() const;

 private:
  void run_pollers();
  void begin_batch(Time idle_start_time, Time now);
  void end_batch(Time now);

  FileDescriptor epoll_;
  FileDescriptor wakeup_;
  std::vector<std::unique_ptr<Handler>> handlers_;  // Indexed by descriptor.
  std::vector<std::unique_ptr<Handler>> removed_handlers_;
  std::vector<Poller> pollers_;
  Time deadline_ = kNever;
  Duration coalescing_interval_{};
  std::atomic<bool> stopped_ = false;
  std::atomic<bool> has_tasks_ = false;
  std::vector<Time> handled_times_;  // Indexed by descriptor.
  Duration batch_delay_{};           // The longest wait of an input of the current batch.
  mutable std::mutex times_mutex_;
  LoopTimes times_;                     // Guarded by times_mutex_.
  Time busy_start_time_ = kNever;       // Guarded by times_mutex_. kNever while the loop waits.
  std::optional<clockid_t> cpu_clock_;  // Guarded by times_mutex_.
  std::mutex task_mutex_;
  Time first_task_time_;     // Guarded by task_mutex_.
  std::vector<Task> tasks_;  // Guarded by task_mutex_.
};

}  // namespace talvik
