#include "runtime/event_loop.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <array>
#include <thread>

namespace talvik {
namespace {

// Bounds the time between two runs of the pollers, which send the heartbeats.
constexpr int kMaxBatchSize = 64;
// epoll_wait rounds its timeout up to a millisecond, and timers have some slack.
constexpr Duration kWakeupTolerance = 2ms;
constexpr Duration kMaxQueueDelay = 10s;  // Keeps a long pause from overflowing the sum.

int get_timeout_ms(Time deadline, Time now) {
  if (deadline == kNever) return -1;
  const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(deadline - now);
  return static_cast<int>(std::clamp<int64_t>(timeout.count(), 0, 60'000));
}

// Inputs that arrive during a batch wait for half of it, and a long batch delays more of them, so
// it counts once for each millisecond.
void add_batch(LoopTimes& times, Duration busy_time, Duration delay) {
  times.busy_time += busy_time;
  const Duration length = std::min(busy_time, kMaxQueueDelay);
  const int64_t weight = length / 1ms + 1;
  times.queue_delay += weight * std::clamp(delay, length / 2, kMaxQueueDelay);
  times.batch_count += weight;
}

}  // namespace

EventLoop::EventLoop()
    : epoll_(epoll_create1(EPOLL_CLOEXEC)), wakeup_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  check_system_call(epoll_ && wakeup_, "create the event loop");
  watch(wakeup_.get(), EPOLLIN, [this](uint32_t, Time) { run_tasks(); });
}

void EventLoop::watch(int descriptor, uint32_t epoll_events, Handler handler) {
  handlers_.resize(std::max<size_t>(handlers_.size(), descriptor + 1));
  handled_times_.resize(handlers_.size());
  handled_times_[descriptor] = get_monotonic_time();
  handlers_[descriptor] = std::make_unique<Handler>(std::move(handler));
  epoll_event event{epoll_events, {.fd = descriptor}};
  check_system_call(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event) == 0, "epoll_ctl");
}

void EventLoop::modify(int descriptor, uint32_t epoll_events) {
  epoll_event event{epoll_events, {.fd = descriptor}};
  check_system_call(epoll_ctl(epoll_.get(), EPOLL_CTL_MOD, descriptor, &event) == 0, "epoll_ctl");
}

void EventLoop::unwatch(int descriptor) {
  epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, descriptor, nullptr);
  removed_handlers_.push_back(std::move(handlers_[descriptor]));
}

void EventLoop::add_poller(Poller poller) { pollers_.push_back(std::move(poller)); }

void EventLoop::post(Task task) {
  const std::lock_guard lock(task_mutex_);
  tasks_.push_back(std::move(task));
  has_tasks_ = true;
  if (tasks_.size() > 1) return;
  first_task_time_ = get_monotonic_time();
  eventfd_write(wakeup_.get(), 1);
}

void EventLoop::stop() {
  stopped_ = true;
  eventfd_write(wakeup_.get(), 1);
}

void EventLoop::run_tasks() {
  std::vector<Task> tasks;
  {
    const std::lock_guard lock(task_mutex_);
    eventfd_t count = 0;
    eventfd_read(wakeup_.get(), &count);
    tasks.swap(tasks_);
    has_tasks_ = false;
    if (!tasks.empty())
      batch_delay_ = std::max(batch_delay_, get_monotonic_time() - first_task_time_);
  }
  for (const Task& task : tasks) task(get_monotonic_time());
}

void EventLoop::run_pollers() {
  deadline_ = kNever;
  const Time now = get_monotonic_time();
  for (const Poller& poller : pollers_) request_poll(poller(now));
}

LoopTimes EventLoop::get_times() const {
  const std::lock_guard lock(times_mutex_);
  LoopTimes times = times_;
  if (busy_start_time_ != kNever) add_batch(times, get_monotonic_time() - busy_start_time_, 0ns);
  timespec cpu_time{};
  if (cpu_clock_ && clock_gettime(*cpu_clock_, &cpu_time) == 0)
    times.cpu_time = std::chrono::seconds(cpu_time.tv_sec) + Duration(cpu_time.tv_nsec);
  return times;
}

// A thread that wakes up long after a deadline or a task was not idle: it lacked a processor.
void EventLoop::begin_batch(Time idle_start_time, Time now) {
  Time due_time = deadline_;
  if (has_tasks_) {
    const std::lock_guard lock(task_mutex_);
    due_time = std::min(due_time, first_task_time_);
  }
  const Duration lateness = now - std::clamp(due_time, idle_start_time, now);
  batch_delay_ = std::max(lateness - coalescing_interval_ - kWakeupTolerance, 0ns);
  const std::lock_guard lock(times_mutex_);
  busy_start_time_ = now - batch_delay_;
}

void EventLoop::end_batch(Time now) {
  const std::lock_guard lock(times_mutex_);
  add_batch(times_, now - std::exchange(busy_start_time_, kNever), batch_delay_);
}

void EventLoop::run() {
  if (clockid_t clock{}; pthread_getcpuclockid(pthread_self(), &clock) == 0) {
    const std::lock_guard lock(times_mutex_);
    cpu_clock_ = clock;
  }
  std::array<epoll_event, kMaxBatchSize> events{};
  Time batch_time = get_monotonic_time();
  Time drain_time = batch_time;  // Of the last batch that held all ready descriptors.
  bool should_coalesce = false;
  begin_batch(batch_time, batch_time);
  while (!stopped_) {
    run_pollers();
    if (stopped_) break;
    const Time work_end_time = get_monotonic_time();
    end_batch(work_end_time);
    if (should_coalesce)
      std::this_thread::sleep_until(std::min(deadline_, batch_time + coalescing_interval_));
    const Time wait_time = should_coalesce ? get_monotonic_time() : work_end_time;
    const int count = epoll_wait(epoll_.get(), events.data(), events.size(),
                                 get_timeout_ms(deadline_, wait_time));
    batch_time = get_monotonic_time();
    should_coalesce =
        count > 0 && count < kMaxBatchSize && batch_time - wait_time < coalescing_interval_ / 2;
    check_system_call(count >= 0 || errno == EINTR, "epoll_wait");
    begin_batch(work_end_time, batch_time);
    for (int index = 0; index < count; ++index) {
      // The first descriptor became ready first, at an unknown time since it was last seen empty.
      const Time handled_time = std::exchange(handled_times_[events[index].data.fd], batch_time);
      if (index == 0) batch_delay_ += (work_end_time - std::max(handled_time, drain_time)) / 2;
      if (const Handler* handler = handlers_[events[index].data.fd].get()) {
        (*handler)(events[index].events, get_monotonic_time());
      }
    }
    if (count < kMaxBatchSize) drain_time = batch_time;
    // epoll returns ready descriptors in turn. A commit must not wait behind thousands of sockets.
    if (has_tasks_) run_tasks();
    removed_handlers_.clear();
  }
}

}  // namespace talvik
