#include "plugin/selection/worker_pool.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <map>

#include "plugin/selection/worker_group.h"

namespace talvik {
namespace {

// While verdicts come more often than this, the filter collects them once per interval, so that a
// worker needs no system call for each.
constexpr Duration kPollInterval = 1ms;

/// Returns the largest interval of at most 50 ms that divides `timeout` into 8 or more.
Duration get_check_interval(Duration timeout) {
  return std::max<Duration>(timeout / std::max<int64_t>(8, timeout / 50ms), 1ms);
}

class WorkerPool final : public SelectionPool {
 public:
  WorkerPool(const WorkerPoolSettings& settings, EventLoop& loop)
      : event_memory_(SharedMemory::create_memory("talvik-events", settings.memory_size)),
        libraries_(settings.file_menu.code.library, settings.cache_directory),
        notification_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
        timer_(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC | TFD_NONBLOCK)),
        environment_{settings.selection,
                     settings.source_count,
                     settings.filter_index,
                     event_memory_.get_descriptor(),
                     notification_.get(),
                     loop,
                     libraries_,
                     results_,
                     [this](Time now) {
                       update_status();
                       advance(now);
                     }},
        check_interval_(get_check_interval(settings.selection.timeout)) {
    check_system_call(notification_ && timer_, "eventfd or timerfd_create");
    if (settings.resident_memory_size > 0) event_memory_.populate(settings.resident_memory_size);
    SelectionCode file_code = settings.file_menu.code;
    file_code.digest = libraries_.get_own_digest();
    status_ = {settings.file_menu.compute_settings_hash(), file_code.compute_id()};
    // Each write and each expiration is an edge, so neither descriptor has to be read.
    for (const int descriptor : {notification_.get(), timer_.get()}) {
      loop.watch(descriptor, EPOLLIN | EPOLLET,
                 [this](uint32_t, Time) { advance(get_monotonic_time()); });
    }
  }
  WorkerPool(const WorkerPool&) = delete;
  WorkerPool& operator=(const WorkerPool&) = delete;

  ~WorkerPool() override {
    environment_.loop.unwatch(notification_.get());
    environment_.loop.unwatch(timer_.get());
  }

  MutableByteView get_event_memory() override { return event_memory_.get_bytes(); }

  void set_selections(const SelectionRequest& request) override {
    std::map<uint64_t, WorkerGroup> groups;
    groups.insert(groups_.extract(request.retained_id));
    for (const RequestedSelection& selection : request.selections)
      groups.insert(groups_.extract(selection.code.compute_id()));
    groups_ = std::move(groups);
    first_group_ = nullptr;
    for (const RequestedSelection& selection : request.selections) {
      WorkerGroup& group =
          groups_.try_emplace(selection.code.compute_id(), environment_, selection).first->second;
      if (first_group_ == nullptr) first_group_ = &group;
    }
    stores_unselected_ = request.stores_unselected;
    update_status();
    update_timer();
  }

  const SelectionStatus& get_status() const override { return status_; }

  SelectionDescription get_description(uint64_t selection_id) const override {
    const auto group = groups_.find(selection_id);
    return group == groups_.end() ? SelectionDescription{} : group->second.get_description();
  }

  WorkerUsage get_usage() const override { return usage_; }

  uint32_t get_slot_count() const override {
    if (stores_unselected_) return environment_.settings.slots;
    return first_group_ == nullptr ? 0 : first_group_->get_slot_count();
  }

  JobId submit(SelectionJob request, Callback callback) override {
    const auto job = std::make_shared<SubmittedJob>(
        SubmittedJob{std::move(request), std::move(callback), next_job_id_++});
    const auto group = groups_.find(job->request.selection_id);
    if (group != groups_.end() && group->second.get_slot_count() > 0) {
      group->second.get_scheduler().add_job(job);
    } else {
      const bool is_error = job->request.selection_id == SelectionJob::kNoSelection;
      for (const uint32_t index : job->request.event_indices)
        results_.add_result(job, {index, {.error = is_error}, !is_error});
    }
    update_timer();
    return job->id;
  }

  void cancel_events(JobId job, uint32_t first_index, uint32_t end_index) override {
    for (auto& [id, group] : groups_)
      group.get_scheduler().cancel_events(job, first_index, end_index);
    update_timer();
  }

 private:
  void advance(Time now) {
    const bool is_polled = now < verdict_time_ + kPollInterval || now >= poll_time_;
    size_t verdict_count = collect_verdicts(is_polled);
    const bool continues_polling = is_polled && verdict_count > 0 && has_queued_events();
    if (is_polled && !continues_polling) verdict_count += collect_verdicts(false);
    poll_time_ = continues_polling ? now + kPollInterval : kNever;
    if (verdict_count > 0) verdict_time_ = now;
    // Each check counts as one interval however late it is, so the time for which the whole node
    // was paused is not charged to an event.
    if (now >= check_time_) {
      check_time_ = kNever;
      for (auto& [id, group] : groups_) group.check_workers(check_interval_);
      update_status();
    }
    results_.deliver_results(now);
    if (now >= timer_time_) timer_time_ = kNever;
    update_timer();
  }

  size_t collect_verdicts(bool is_polled) {
    size_t verdict_count = 0;
    for (auto& [id, group] : groups_)
      verdict_count += group.get_scheduler().collect_verdicts(is_polled);
    return verdict_count;
  }

  bool has_queued_events() {
    return first_group_ != nullptr && first_group_->get_scheduler().has_queued_events();
  }

  void update_status() {
    status_.selections.clear();
    usage_ = {.lost_worker_count = environment_.lost_worker_count};
    for (const auto& [id, group] : groups_) {
      status_.selections.push_back(group.get_state());
      usage_.memory_size += group.get_memory_size();
    }
  }

  void update_timer() {
    if (check_time_ == kNever && std::ranges::any_of(groups_, [](const auto& entry) {
          return entry.second.needs_checks();
        })) {
      check_time_ = get_monotonic_time() + check_interval_;
    }
    const Time due_time = results_.is_empty() ? std::min(check_time_, poll_time_) : Time(1ns);
    if (due_time >= timer_time_) return;
    timer_time_ = due_time;
    const Duration value = due_time.time_since_epoch();
    const itimerspec setting{{}, {value / 1s, (value % 1s).count()}};
    check_system_call(timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &setting, nullptr) == 0,
                      "timerfd_settime");
  }

  SharedMemory event_memory_;
  LibraryStore libraries_;
  ResultQueue results_;
  FileDescriptor notification_;
  FileDescriptor timer_;
  WorkerEnvironment environment_;
  std::map<uint64_t, WorkerGroup> groups_;  // By selection id.
  WorkerGroup* first_group_ = nullptr;
  bool stores_unselected_ = false;
  SelectionStatus status_;
  WorkerUsage usage_;
  JobId next_job_id_ = 0;
  Duration check_interval_;
  Time verdict_time_;
  Time check_time_ = kNever;
  Time poll_time_ = kNever;
  Time timer_time_ = kNever;
};

}  // namespace

std::unique_ptr<SelectionPool> create_selection_pool(const WorkerPoolSettings& settings,
                                                     EventLoop& loop) {
  return std::make_unique<WorkerPool>(settings, loop);
}

}  // namespace talvik
