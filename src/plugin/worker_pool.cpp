#include "plugin/worker_pool.h"

#include <poll.h>
#include <sys/epoll.h>
#include <sys/timerfd.h>
#include <unistd.h>
#include "base/log.h"

#include <algorithm>

#include "base/shared_memory.h"
#include "plugin/task_scheduler.h"
#include "plugin/worker_process.h"

namespace talvik {
namespace {

/// The time that a worker has to create all instances of the plug-in.
constexpr std::chrono::milliseconds kStartTimeout = 120s;
/// After this many consecutive replacements fail to start, the filter exits.
constexpr uint32_t kMaxFailedStartCount = 10;

Bytes encode_worker_setup(const Config& config, uint16_t filter) {
  WorkerSetup setup{make_selection_setup(config, SelectionMode::kOnline), config.selection.slots,
                    getpid()};
  setup.selection.filter_index = filter;
  return encode(setup);
}

/// Returns the largest interval of at most 50 ms that divides `timeout` into 8 or more.
Duration get_check_interval(Duration timeout) {
  return std::max<Duration>(timeout / std::max<int64_t>(8, timeout / 50ms), 1ms);
}

class WorkerPool final : public SelectionPool {
 public:
  WorkerPool(const Config& config, uint16_t filter, const Bytes& worker_setup, EventLoop& loop)
      : loop_(loop),
        event_memory_(SharedMemory::create_memory("talvik-events", config.filter.memory)),
        control_memory_(
            SharedMemory::create_memory("talvik-tasks", sizeof(TaskRing) + worker_setup.size())),
        ring_(*new (control_memory_.get_bytes().data()) TaskRing),
        scheduler_(ring_, config.selection.timeout),
        slot_count_(config.selection.slots),
        check_interval_(get_check_interval(config.selection.timeout)),
        timer_(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC | TFD_NONBLOCK)) {
    check_system_call(static_cast<bool>(timer_), "timerfd_create");
    std::ranges::copy(worker_setup, control_memory_.get_bytes().data() + sizeof(TaskRing));
    if (filter < config.filter.resident_filters)
      event_memory_.populate(config.filter.resident_memory);
    start_worker();
    wait_until_ready();
    watch_worker();
    loop_.watch(timer_.get(), EPOLLIN, [this](uint32_t, Time now) { handle_timer(now); });
  }
  WorkerPool(const WorkerPool&) = delete;
  WorkerPool& operator=(const WorkerPool&) = delete;

  ~WorkerPool() override {
    loop_.unwatch(timer_.get());
    if (worker_) loop_.unwatch(worker_->get_descriptor());
  }

  MutableByteView get_event_memory() override { return event_memory_.get_bytes(); }

  uint32_t get_slot_count() const override { return worker_->is_ready() ? slot_count_ : 0; }

  JobId submit(SelectionJob job, Callback callback) override {
    const JobId id = scheduler_.add_job(std::move(job), std::move(callback));
    if (worker_->is_ready()) scheduler_.dispatch_tasks();
    set_timer_enabled(true);
    return id;
  }

  void cancel_events(JobId job, uint32_t first_index, uint32_t end_index) override {
    scheduler_.cancel_events(job, first_index, end_index);
  }

 private:
  void start_worker() {
    worker_.emplace(event_memory_.get_descriptor(), control_memory_.get_descriptor());
    starting_time_ = {};
  }

  void watch_worker() {
    loop_.watch(worker_->get_descriptor(), EPOLLIN, [this](uint32_t, Time now) {
      if (!worker_->read_notifications()) replace_worker();
      advance_jobs(now);
    });
  }

  void wait_until_ready() {
    pollfd request{worker_->get_descriptor(), POLLIN, 0};
    while (!worker_->is_ready()) {
      if (poll(&request, 1, kStartTimeout.count()) == 0) {
        throw InputError(fmt::format("the selection plug-in did not return from create in {} s",
                                     to_seconds(kStartTimeout)));
      }
      if (!worker_->read_notifications()) {
        throw InputError(describe_start_failure(worker_->reap_process()));
      }
    }
  }

  std::string describe_start_failure(const WorkerExit& exit) {
    std::string message = ring_.take_start_error();
    if (!message.empty()) return message;
    return "the selection worker ended with " + exit.description + " while it created the plug-in";
  }

  void replace_worker() {
    loop_.unwatch(worker_->get_descriptor());
    const WorkerExit exit = worker_->reap_process();
    const std::string cause = worker_->is_ready() ? exit.description : describe_start_failure(exit);
    failed_start_count_ = worker_->is_ready() ? 0 : failed_start_count_ + 1;
    if (failed_start_count_ >= kMaxFailedStartCount) {
      throw std::runtime_error("cannot replace the selection worker: " + cause);
    }
    spdlog::warn("replacing the selection worker after: {}", cause);
    scheduler_.recover_tasks(exit.external);
    start_worker();
    watch_worker();
  }

  void advance_jobs(Time now) {
    scheduler_.collect_verdicts();
    if (worker_->is_ready()) scheduler_.dispatch_tasks();
    scheduler_.deliver_results(now);
  }

  // Each call counts as one interval however late it is, so the time for which the whole node was
  // paused is not charged to an event.
  void handle_timer(Time now) {
    uint64_t expiration_count = 0;
    if (read(timer_.get(), &expiration_count, sizeof expiration_count) < 0) return;
    const WorkerProcess::Condition condition = worker_->get_condition();
    if (condition == WorkerProcess::Condition::kExited) {
      // A child of the plug-in may keep the socket open.
      std::ignore = worker_->read_notifications();
      replace_worker();
    } else if (condition == WorkerProcess::Condition::kStopped || charge_check_interval()) {
      worker_->kill_process();
    }
    advance_jobs(now);
    set_timer_enabled(!scheduler_.is_idle());
  }

  /// Returns true if the worker has exceeded a timeout and must be killed.
  bool charge_check_interval() {
    if (worker_->is_ready()) return scheduler_.charge_running_time(check_interval_);
    starting_time_ += check_interval_;
    return starting_time_ > kStartTimeout;
  }

  void set_timer_enabled(bool enabled) {
    if (std::exchange(timer_enabled_, enabled) == enabled) return;
    const Duration period = enabled ? check_interval_ : Duration{};
    const timespec interval{period / 1s, (period % 1s).count()};
    const itimerspec setting{interval, interval};
    check_system_call(timerfd_settime(timer_.get(), 0, &setting, nullptr) == 0, "timerfd_settime");
  }

  EventLoop& loop_;
  SharedMemory event_memory_;
  SharedMemory control_memory_;
  TaskRing& ring_;
  TaskScheduler scheduler_;
  uint32_t slot_count_;
  Duration check_interval_;
  FileDescriptor timer_;
  bool timer_enabled_ = false;
  std::optional<WorkerProcess> worker_;
  Duration starting_time_{};  // For which the worker has not been ready while jobs waited.
  uint32_t failed_start_count_ = 0;
};

}  // namespace

std::unique_ptr<SelectionPool> create_selection_pool(const Config& config, uint16_t filter,
                                                     EventLoop& loop) {
  return std::make_unique<WorkerPool>(config, filter, encode_worker_setup(config, filter), loop);
}

}  // namespace talvik
