#include "plugin/selection/worker_pool.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <map>

#include "base/thread_time.h"
#include "plugin/selection/pause_meter.h"
#include "plugin/selection/worker_group.h"

namespace talvik {
namespace {

/// Returns the longest time between two checks of the workers. A filter that is awake anyway checks
/// them after half of it, so a busy one is never woken for that.
Duration get_check_interval(Duration timeout) {
  return std::clamp<Duration>(timeout / 8, 1ms, 100ms);
}

class WorkerPool final : public SelectionPool {
 public:
  WorkerPool(const WorkerPoolSettings& settings, EventLoop& loop)
      : event_memory_(SharedMemory::create_memory("talvik-events", settings.memory_size)),
        libraries_(settings.selection.plugin, settings.cache_directory),
        notification_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
        environment_{settings.selection,
                     settings.source_count,
                     settings.filter_index,
                     settings.playback,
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
    check_system_call(static_cast<bool>(notification_), "eventfd");
    if (settings.resident_memory_size > 0) event_memory_.populate(settings.resident_memory_size);
    status_.settings_hash = settings.settings_hash;
    // Each write is an edge, so the descriptor does not have to be read.
    loop.watch(notification_.get(), EPOLLIN | EPOLLET,
               [this](uint32_t, Time now) { advance(now); });
    loop.add_poller([this](Time now) {
      if (now >= get_deadline() || is_check_due(now)) advance(now);
      return get_deadline();
    });
  }
  WorkerPool(const WorkerPool&) = delete;
  WorkerPool& operator=(const WorkerPool&) = delete;

  ~WorkerPool() override { environment_.loop.unwatch(notification_.get()); }

  MutableByteView get_event_memory() override { return event_memory_.get_bytes(); }

  void set_selections(const SelectionRequest& full_request) override {
    // It may end a selection before the ManagerStatus that tells of the run's end.
    if (!full_request.is_run_open)
      set_progress({environment_.progress.run, RunProgress::kAllBlocks});
    environment_.requested_digests.clear();
    for (const RequestedSelection& selection : full_request.selections)
      environment_.requested_digests.push_back(selection.code.digest);
    SelectionRequest request = full_request;
    std::map<uint64_t, WorkerGroup> groups;
    refused_id_.reset();
    if (environment_.settings.exclusive && !request.selections.empty()) {
      const RequestedSelection& last = full_request.selections.back();
      request.selections = {request.is_run_open ? full_request.selections.front() : last};
      if (last.is_candidate && last.compute_id() != request.selections.front().compute_id())
        refused_id_ = last.compute_id();
    } else if (status_.get_state(request.retained_id).phase == SelectionState::kReady) {
      groups.insert(groups_.extract(request.retained_id));
    }
    for (const RequestedSelection& selection : request.selections)
      groups.insert(groups_.extract(selection.compute_id()));
    groups_ = std::move(groups);
    first_group_ = nullptr;
    // The first one comes last, so the open run's description prevails over the next run's.
    for (size_t index = request.selections.size(); index-- > 0;) {
      const RequestedSelection& selection = request.selections[index];
      first_group_ =
          &groups_.try_emplace(selection.compute_id(), environment_, selection).first->second;
      first_group_->set_description_id(selection.description_id);
    }
    stores_unselected_ = request.stores_unselected;
    update_status();
    update_deadline();
  }

  void set_settings_hash(uint64_t hash) override { status_.settings_hash = hash; }

  const SelectionStatus& get_status() const override { return status_; }

  SelectionDescription get_description(uint64_t selection_id) const override {
    const auto group = groups_.find(selection_id);
    return group == groups_.end() ? SelectionDescription{} : group->second.get_description();
  }

  std::shared_ptr<const HistogramLayout> get_histogram_layout(
      uint64_t selection_id) const override {
    const auto group = groups_.find(selection_id);
    return group == groups_.end() ? nullptr : group->second.get_histogram_layout();
  }

  void set_progress(RunProgress progress) override {
    environment_.progress = std::max(environment_.progress, progress);
    for (auto& [id, group] : groups_) group.get_scheduler().set_progress(environment_.progress);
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
    update_deadline();
    return job->id;
  }

  void cancel_events(JobId job, uint32_t first_index, uint32_t end_index) override {
    for (auto& [id, group] : groups_)
      group.get_scheduler().cancel_events(job, first_index, end_index);
    update_deadline();
  }

 private:
  void advance(Time now) {
    const bool is_poll_due = now >= poll_time_;
    if (is_poll_due) poll_time_ = kNever;
    for (auto& [id, group] : groups_) {
      group.get_scheduler().collect_verdicts();
      if (is_poll_due) group.get_scheduler().wake_further_workers();
    }
    if (now >= pauses_.get_deadline()) pauses_.add_sample(now, get_thread_cpu_time());
    if (is_check_due(now)) {
      // The time for which the whole node was paused is not charged to an event. A late check
      // counts as one interval at most, and shorter pauses are measured while an event is slow.
      const Duration interval = std::clamp<Duration>(
          check_interval_ + (now - check_time_) - pauses_.take_paused_time(), 0ns, check_interval_);
      check_time_ = kNever;
      for (auto& [id, group] : groups_) group.check_workers(interval);
      update_status();
      if (std::ranges::any_of(groups_, [](auto& entry) {
            return entry.second.get_scheduler().has_charged_event();
          }))
        pauses_.add_sample(now, get_thread_cpu_time());
    }
    results_.deliver_results(now);
    update_deadline();
  }

  void update_status() {
    status_.selections.clear();
    usage_ = {.lost_worker_count = environment_.lost_worker_count};
    for (const auto& [id, group] : groups_) {
      status_.selections.push_back(group.get_state());
      usage_.memory_size += group.get_memory_size();
    }
    if (refused_id_) {
      status_.selections.push_back(
          {*refused_id_, SelectionState::kFailed, 0,
           "with selection.exclusive, the menu can change only between runs"});
    }
  }

  void update_deadline() {
    if (check_time_ == kNever && std::ranges::any_of(groups_, [](const auto& entry) {
          return entry.second.needs_checks();
        })) {
      check_time_ = get_monotonic_time() + check_interval_;
    }
    if (std::ranges::none_of(
            groups_, [](auto& entry) { return entry.second.get_scheduler().is_polled(); })) {
      poll_time_ = kNever;
    } else if (poll_time_ == kNever) {
      poll_time_ = get_monotonic_time() + TaskScheduler::kPollInterval;
    }
    environment_.loop.request_poll(get_deadline());
  }

  Time get_deadline() const {
    return results_.is_empty() ? std::min({check_time_, poll_time_, pauses_.get_deadline()})
                               : Time{};
  }

  bool is_check_due(Time now) const { return now >= check_time_ - check_interval_ / 2; }

  SharedMemory event_memory_;
  LibraryStore libraries_;
  ResultQueue results_;
  FileDescriptor notification_;
  WorkerEnvironment environment_;
  std::map<uint64_t, WorkerGroup> groups_;  // By selection id.
  WorkerGroup* first_group_ = nullptr;
  std::optional<uint64_t> refused_id_;  // Of a candidate that would need a second worker.
  bool stores_unselected_ = false;
  SelectionStatus status_;
  WorkerUsage usage_;
  JobId next_job_id_ = 0;
  Duration check_interval_;
  Time check_time_ = kNever;
  Time poll_time_ = kNever;
  PauseMeter pauses_;
};

}  // namespace

std::unique_ptr<SelectionPool> create_selection_pool(const WorkerPoolSettings& settings,
                                                     EventLoop& loop) {
  return std::make_unique<WorkerPool>(settings, loop);
}

}  // namespace talvik
