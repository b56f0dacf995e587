#include "plugin/selection/worker_group.h"

#include <sys/epoll.h>

#include "base/log.h"
#include "ledger/selection_version.h"

namespace talvik {
namespace {

constexpr Duration kMinRetryInterval = 1s;
constexpr Duration kMaxRetryInterval = 8s;
constexpr Duration kMismatchRetryInterval = 4s;
// Each start blocks the filter for about a millisecond.
constexpr int kMaxStartsPerCall = 8;
constexpr size_t kMaxForksPerSlotAndCheck = 16;
constexpr std::chrono::milliseconds kExitTimeout = 2s;
constexpr size_t kMaxErrorSize = 1024;

bool has_ended(const std::future<void>& cleanup) {
  return cleanup.wait_for(0s) != std::future_status::timeout;
}

}  // namespace

WorkerGroup::WorkerGroup(WorkerEnvironment& environment, RequestedSelection request)
    : environment_(environment),
      settings_(environment.settings),
      request_(std::move(request)),
      id_(request_.compute_id()),
      start_method_(settings_.worker_threads > 1 ? WorkerStart::kSpawn : settings_.worker_start),
      remaining_fork_count_(kMaxForksPerSlotAndCheck * settings_.slots) {
  reset_slots();
  start_processes();
}

WorkerGroup::~WorkerGroup() { end_processes(scheduler_->create_run_end_wait()); }

// Large processes take long to exit, and another selection may be in a run meanwhile.
void WorkerGroup::end_processes(std::function<void()> wait) {
  const bool is_forking = start_method_ == WorkerStart::kFork;
  for (const Process& process : processes_) {
    environment_.loop.unwatch(process.get_descriptor());
    if (!process.is_ready || (!is_forking && !wait)) process.kill_process();
  }
  std::erase_if(environment_.cleanups, has_ended);
  environment_.cleanups.push_back(
      std::async([processes = std::exchange(processes_, {}), search = std::move(library_search_),
                  wait = std::move(wait), is_forking]() mutable {
        if (wait) wait();
        for (const Process& process : processes) {
          if (!is_forking) process.kill_process();
        }
        for (const Process& process : processes) process.request_exit(kExitTimeout);
        processes.clear();
        search = {};
      }));
}

SelectionState WorkerGroup::get_state() const {
  // A reload keeps the description, so that the filter's alarm lasts.
  if (get_slot_count() > 0 || (is_reloading_ && error_.empty()))
    return {id_, SelectionState::kReady, description_id_};
  return {id_, error_.empty() ? SelectionState::kPreparing : SelectionState::kFailed, 0, error_};
}

uint32_t WorkerGroup::get_slot_count() const {
  if (!has_filled_slots_) return 0;
  // A fork takes milliseconds, so its slot counts unless the last start has failed.
  return settings_.slots - unassigned_slots_.size() * process_slot_count_ -
         (error_.empty() ? 0 : pending_forks_.size());
}

uint64_t WorkerGroup::get_memory_size() const {
  uint64_t size = 0;
  for (const Process& process : processes_) size += process.memory_size;
  return size;
}

bool WorkerGroup::needs_checks() const {
  return !scheduler_->is_idle() || scheduler_->is_corrupt() || is_mismatched() ||
         !unassigned_slots_.empty() || !pending_forks_.empty() ||
         processes_.size() < get_target_process_count() ||
         !std::ranges::all_of(processes_, &Process::is_ready);
}

void WorkerGroup::check_workers(Duration interval) {
  if (scheduler_->is_corrupt()) {
    spdlog::error("restarting the selection: it has overwritten the task queue");
    environment_.lost_worker_count += get_slot_count() / process_slot_count_;
    end_processes();
    reset_slots();
  }
  restart_if_mismatched(interval);
  std::map<const Process*, bool> exit_states;  // An asynchronous worker has thousands of events.
  const auto is_exiting = [&](SlotIndex slot) {
    const auto process = std::ranges::find_if(
        processes_, [slot](const Process& other) { return other.slots.contains(slot); });
    if (process == processes_.end()) return false;
    if (!exit_states.contains(&*process)) exit_states[&*process] = process->is_exiting();
    return exit_states[&*process];
  };
  std::vector<SlotIndex> timed_out_slots = scheduler_->charge_running_time(interval, is_exiting);
  for (auto& [slot, fork] : pending_forks_) {
    if ((fork.start_time += interval) <= settings_.create_timeout) continue;
    fork.error = describe_start_timeout("reinitialize_after_fork");
    timed_out_slots.push_back(slot);
  }
  for (auto next = processes_.begin(); next != processes_.end();) {
    Process& process = *next++;
    for (const SlotIndex slot : timed_out_slots) {
      if (start_method_ == WorkerStart::kFork)
        process.send_message({WorkerMessage::kKillSlot, slot});
      if (process.slots.contains(slot)) process.kill_process();
    }
    if (!process.is_ready && (process.start_time += interval) > settings_.create_timeout) {
      process.start_error = describe_start_timeout("create");
      process.kill_process();
    }
    const WorkerProcess::Condition condition = process.get_condition();
    // A child of the plug-in may keep the socket open.
    if (condition == WorkerProcess::Condition::kExited) {
      handle_messages(process, true);
    } else if (condition == WorkerProcess::Condition::kStopped) {
      process.kill_process();
    }
  }
  retry_delay_ -= std::min(retry_delay_, interval);
  remaining_fork_count_ = kMaxForksPerSlotAndCheck * settings_.slots;
  start_processes();
  fill_slots();
}

bool WorkerGroup::is_mismatched() const {
  return request_.description_id != 0 && description_id_ != 0 &&
         description_id_ != request_.description_id;
}

// Only a new process reads the library's dependencies and input files again.
void WorkerGroup::restart_if_mismatched(Duration interval) {
  const bool is_starting = !has_filled_slots_ && error_.empty();
  mismatch_time_ = is_mismatched() && !is_starting ? mismatch_time_ + interval : 0ns;
  if (mismatch_time_ < kMismatchRetryInterval) return;
  end_processes();
  reset_slots();
  error_.clear();
  mismatch_time_ = retry_delay_ = {};
  is_reloading_ = true;
}

std::string WorkerGroup::describe_start_timeout(std::string_view function_name) const {
  return fmt::format("the plug-in did not return from {} within selection.create_timeout = {} s",
                     function_name, to_seconds(settings_.create_timeout));
}

// Returns false while another thread reads the library.
bool WorkerGroup::load_library() {
  if (library_) return true;
  if (!library_search_.valid()) {
    library_search_ = std::async(std::launch::async, &LibraryStore::find_library,
                                 &environment_.libraries, request_, environment_.requested_digests);
  }
  if (library_search_.wait_for(1ms) != std::future_status::ready) return false;
  library_ = library_search_.get();
  return true;
}

// One asynchronous worker has the whole selection's memory, so each spare doubles it.
size_t WorkerGroup::get_spare_count() const {
  return settings_.spare_workers.value_or(is_asynchronous_ ? 1 : 2);
}

bool WorkerGroup::has_one_process() const {
  return process_slot_count_ == settings_.slots && get_spare_count() == 0;
}

size_t WorkerGroup::get_target_process_count() const {
  if (start_method_ != WorkerStart::kSpawn) return 1;
  return settings_.slots / process_slot_count_ + get_spare_count();
}

void WorkerGroup::start_processes() {
  if (has_one_process() && !std::ranges::all_of(environment_.cleanups, has_ended)) return;
  try {
    for (int count = 0; count < kMaxStartsPerCall && retry_delay_ == 0ns &&
                        processes_.size() < get_target_process_count() && load_library();
         ++count) {
      const WorkerSetup setup{.context = {request_.code.parameters, environment_.source_count,
                                          environment_.filter_index, false, environment_.playback},
                              .thread_count = settings_.worker_threads,
                              .unchecked_libraries = settings_.unchecked_libraries,
                              .files = request_.files,
                              .end_timeout = settings_.conditions_timeout,
                              .submit_timeout = settings_.create_timeout + settings_.timeout,
                              .is_one_of_several = settings_.worker_threads < settings_.slots &&
                                                   (settings_.worker_threads > 1 ||
                                                    settings_.worker_start != WorkerStart::kAuto)};
      Process& process = processes_.emplace_back(
          *library_, setup,
          std::vector{environment_.event_memory_descriptor, scheduler_->get_queue_descriptor(),
                      scheduler_->get_product_descriptor(), environment_.notification_descriptor});
      environment_.loop.watch(process.get_descriptor(), EPOLLIN,
                              [this, &process](uint32_t, Time now) {
                                handle_messages(process, false);
                                start_processes();
                                fill_slots();
                                environment_.handle_change(now);
                              });
    }
  } catch (const std::runtime_error& error) {
    handle_start_failure(error.what());
  }
}

void WorkerGroup::fill_slots() {
  for (Process& process : processes_) {
    if (unassigned_slots_.empty()) break;
    if (!process.is_ready || process.slots.count > 0) continue;
    if (start_method_ == WorkerStart::kSpawn) {
      process.slots = {unassigned_slots_.back(), static_cast<SlotIndex>(process_slot_count_)};
      unassigned_slots_.pop_back();
      if (!process.send_message(
              {WorkerMessage::kRunSlots, process.slots.first, process.slots.count}))
        process.kill_process();
    } else {
      fork_workers(process);
    }
  }
  has_filled_slots_ |= unassigned_slots_.empty() && pending_forks_.empty();
  is_reloading_ &= !has_filled_slots_;
}

void WorkerGroup::fork_workers(const Process& parent) {
  for (; !unassigned_slots_.empty() && remaining_fork_count_ > 0 && retry_delay_ == 0ns &&
         parent.send_message({WorkerMessage::kForkSlots, unassigned_slots_.back(), 1});
       --remaining_fork_count_) {
    pending_forks_.try_emplace(unassigned_slots_.back());
    unassigned_slots_.pop_back();
  }
}

void WorkerGroup::handle_messages(Process& process, bool has_exited) {
  std::vector<WorkerMessage> messages;
  has_exited |= !process.read_messages(messages);
  for (const WorkerMessage& message : messages) {
    if (message.kind == WorkerMessage::kStartReport) handle_start_report(process);
    if (message.kind == WorkerMessage::kMemory) process.memory_size = message.value;
    if (message.kind == WorkerMessage::kSlotStarted || message.kind == WorkerMessage::kSlotEnded)
      handle_slot_message(message);
  }
  if (has_exited) handle_exit(process);
}

void WorkerGroup::handle_slot_message(const WorkerMessage& message) {
  const SlotIndex slot = message.first_slot;
  if (slot >= settings_.slots || std::ranges::count(unassigned_slots_, slot) > 0) return;
  const auto fork = pending_forks_.find(slot);
  if (message.kind == WorkerMessage::kSlotEnded) {
    const WorkerExit exit = describe_wait_status(static_cast<int>(message.value));
    const auto ended = pending_forks_.extract(slot);
    if (!ended || (ended.mapped().error.empty() && exit.is_external))
      return handle_lost_worker({slot, 1}, exit);
    unassigned_slots_.push_back(slot);
    handle_start_failure(!ended.mapped().error.empty()
                             ? ended.mapped().error
                             : "a selection worker ended with " + exit.description +
                                   " in its fork or in reinitialize_after_fork");
  } else if (fork != pending_forks_.end() && message.error[0] != '\0') {
    fork->second.error = message.error.data();
  } else {
    pending_forks_.erase(slot);
    if (!unassigned_slots_.empty()) return;
    error_.clear();
    retry_interval_ = {};
  }
}

void WorkerGroup::handle_start_report(Process& process) {
  StartReport report = process.read_start_report();
  const uint64_t description_id = report.description.compute_id();
  // During a reload the group has no events, so its first worker may change the description.
  if (report.error.empty() && description_id != description_id_ &&
      !description_.path_names.empty() &&
      !(is_reloading_ && std::ranges::none_of(processes_, &Process::is_ready))) {
    report.error = fmt::format(
        "a new instance of plug-in {} has another version, other dependencies, other paths or "
        "other histograms than the first",
        description_.name);
  }
  if (!report.error.empty()) {
    process.start_error = std::move(report.error);
    return process.kill_process();
  }
  process.is_ready = true;
  const SelectionVersion version = parse_selection_version(report.description.version);
  if (description_id != description_id_ && !version.dependencies.empty()) {
    spdlog::info("plug-in {} has the dependencies {}", report.description.name,
                 fmt::join(version.dependencies, ", "));
  }
  if (description_id != description_id_) {
    histogram_layout_ = report.histogram_layout.is_empty()
                            ? nullptr
                            : std::make_shared<HistogramLayout>(std::move(report.histogram_layout));
  }
  description_ = std::move(report.description);
  description_id_ = description_id;
  scheduler_->set_selection(description_.path_names.size(), report.is_asynchronous);
  if (report.is_asynchronous && !std::exchange(is_asynchronous_, true)) {
    start_method_ = WorkerStart::kSpawn;
    process_slot_count_ = settings_.slots;
    unassigned_slots_ = {0};
  }
  error_.clear();
  retry_interval_ = {};
  if (start_method_ == WorkerStart::kAuto && !report.spawn_reason.empty()) {
    start_method_ = WorkerStart::kSpawn;
    spdlog::info("each worker runs create, with {} spares, because plug-in {} cannot be forked: {}",
                 get_spare_count(), description_.name, report.spawn_reason);
  }
  if (start_method_ == WorkerStart::kSpawn) return;
  start_method_ = WorkerStart::kFork;
  const auto slot_count = static_cast<SlotIndex>(settings_.slots);
  if (!process.send_message({WorkerMessage::kForkSlots, 0, slot_count})) process.kill_process();
  for (const SlotIndex slot : std::exchange(unassigned_slots_, {}))
    pending_forks_.try_emplace(slot);
}

void WorkerGroup::handle_exit(Process& process) {
  environment_.loop.unwatch(process.get_descriptor());
  const WorkerExit exit = process.reap_process();
  if (!process.is_ready) {
    handle_start_failure(!process.start_error.empty()
                             ? process.start_error
                             : "the selection worker ended with " + exit.description +
                                   " while it created the plug-in");
  } else if (start_method_ == WorkerStart::kFork) {
    spdlog::warn("restarting the selection: the parent of its workers ended with {}",
                 exit.description);
    environment_.lost_worker_count += get_slot_count();
    reset_slots();
  } else if (process.slots.count > 0) {
    handle_lost_worker(process.slots, exit);
  }
  processes_.remove_if([&](const Process& other) { return &other == &process; });
}

// A second crash must not cost a slot for a whole start-up, so it needs a spare of its own.
void WorkerGroup::handle_lost_worker(SlotRange slots, const WorkerExit& exit) {
  spdlog::warn("replacing the selection worker of slot={} after {}", slots.first, exit.description);
  ++environment_.lost_worker_count;
  unassigned_slots_.push_back(slots.first);
  const auto spare_count = std::ranges::count_if(processes_, [](const Process& process) {
    return process.is_ready && process.slots.count == 0;
  });
  scheduler_->recover_tasks(
      slots, exit,
      start_method_ == WorkerStart::kFork || spare_count > std::ssize(unassigned_slots_));
}

void WorkerGroup::handle_start_failure(std::string error) {
  error.resize(std::min(error.size(), kMaxErrorSize));
  if (start_method_ == WorkerStart::kSpawn && !has_filled_slots_ &&
      std::ranges::any_of(processes_, &Process::is_ready)) {
    error += " (another worker has started; if only one process can, see selection.worker_threads)";
  } else if (request_.is_candidate && library_ && has_one_process() && !settings_.exclusive) {
    error += " (if the running worker holds its device, set selection.exclusive)";
  }
  if (error != error_) spdlog::error("cannot start the selection: {}", error);
  error_ = std::move(error);
  retry_delay_ = retry_interval_ =
      std::clamp(2 * retry_interval_, kMinRetryInterval, kMaxRetryInterval);
  if (get_slot_count() == 0) scheduler_->abandon_unclaimed_events();
}

// Forked workers outlive their parent for a moment, so the next ones get a queue of their own.
void WorkerGroup::reset_slots() {
  auto scheduler = std::make_unique<TaskScheduler>(settings_.slots, settings_.timeout,
                                                   settings_.conditions_timeout,
                                                   settings_.create_timeout, environment_.results);
  if (scheduler_ && scheduler_->is_corrupt() && !is_mismatched())
    scheduler->adopt_events(*scheduler_);
  scheduler_ = std::move(scheduler);
  scheduler_->set_progress(environment_.progress);
  has_filled_slots_ = false;
  pending_forks_.clear();
  unassigned_slots_.clear();
  for (uint32_t slot = 0; slot < settings_.slots; slot += process_slot_count_)
    unassigned_slots_.push_back(slot);
}

}  // namespace talvik
