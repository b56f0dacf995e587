#pragma once

#include <future>
#include <list>
#include <map>

#include "config/tables/selection_config.h"
#include "plugin/selection/library_store.h"
#include "plugin/selection/worker_process.h"
#include "runtime/event_loop.h"

namespace talvik {

/// What all selections of one filter share.
struct WorkerEnvironment {
  SelectionConfig settings;
  uint32_t source_count = 0;
  uint16_t filter_index = 0;
  std::optional<Playback> playback;
  int event_memory_descriptor = -1;
  int notification_descriptor = -1;
  EventLoop& loop;
  LibraryStore& libraries;
  ResultQueue& results;
  EventLoop::Task handle_change;  ///< Runs after a worker's message or exit.
  uint64_t lost_worker_count = 0;
  std::vector<std::future<void>> cleanups;  ///< They wait for the processes of destroyed groups.
  std::vector<LibraryDigest> requested_digests;  ///< Of the manager's latest SelectionRequest.
  RunProgress progress;
};

/// Keeps a worker in each slot of one selection. If the selection is safe to fork, one
/// process runs `create`, and each worker is a copy of it. Otherwise each worker runs `create`, and
/// spare ones wait to replace those that end. An asynchronous selection has one worker for all
/// slots. A start that fails is repeated, with back-off.
class WorkerGroup {
 public:
  /// `environment` must outlive the group.
  WorkerGroup(WorkerEnvironment& environment, RequestedSelection request);
  WorkerGroup(const WorkerGroup&) = delete;
  WorkerGroup& operator=(const WorkerGroup&) = delete;
  ~WorkerGroup();

  SelectionState get_state() const;
  /// See RequestedSelection. Workers that have this description keep running.
  void set_description_id(uint64_t id) { request_.description_id = id; }
  /// Has no paths before the first worker is ready.
  const SelectionDescription& get_description() const { return description_; }
  /// See SelectionPool.
  std::shared_ptr<const HistogramLayout> get_histogram_layout() const { return histogram_layout_; }
  uint32_t get_slot_count() const;
  uint64_t get_memory_size() const;
  TaskScheduler& get_scheduler() { return *scheduler_; }

  /// True while check_workers must be called periodically.
  bool needs_checks() const;
  /// Enforces the timeouts as if `interval` had passed, and starts the processes that are due.
  void check_workers(Duration interval);

 private:
  struct Process : WorkerProcess {
    using WorkerProcess::WorkerProcess;
    bool is_ready = false;
    SlotRange slots;  // Empty for a spare, and for the parent of forked workers.
    Duration start_time{};
    std::string start_error;
    uint64_t memory_size = 0;
  };

  /// A forked worker that has not returned from reinitialize_after_fork, or has failed in it.
  struct PendingFork {
    Duration start_time{};
    std::string error;
  };

  bool is_mismatched() const;
  void restart_if_mismatched(Duration interval);
  bool load_library();
  size_t get_spare_count() const;
  /// True with the settings for a device that only one process can open. A new worker then starts
  /// only once those that are ending have exited.
  bool has_one_process() const;
  size_t get_target_process_count() const;
  void start_processes();
  void fill_slots();
  void fork_workers(const Process& parent);
  std::string describe_start_timeout(std::string_view function_name) const;
  /// They end after `wait`, unless that is null.
  void end_processes(std::function<void()> wait = nullptr);
  void handle_messages(Process& process, bool has_exited);
  void handle_slot_message(const WorkerMessage& message);
  void handle_start_report(Process& process);
  void handle_exit(Process& process);
  void handle_lost_worker(SlotRange slots, const WorkerExit& exit);
  void handle_start_failure(std::string error);
  void reset_slots();

  WorkerEnvironment& environment_;
  const SelectionConfig& settings_;
  RequestedSelection request_;
  uint64_t id_;
  std::future<LibraryStore::Library> library_search_;
  LibraryStore::Library library_;
  std::unique_ptr<TaskScheduler> scheduler_;
  std::list<Process> processes_;
  WorkerStart start_method_;      // kAuto until the first process is ready.
  bool is_asynchronous_ = false;  // Known from then on.
  uint32_t process_slot_count_ = settings_.worker_threads;
  SelectionDescription description_;
  uint64_t description_id_ = 0;
  std::shared_ptr<const HistogramLayout> histogram_layout_;
  Duration mismatch_time_{};
  bool is_reloading_ = false;                // Until the slots are filled again after a mismatch.
  std::vector<SlotIndex> unassigned_slots_;  // The first slot of each missing worker.
  std::map<SlotIndex, PendingFork> pending_forks_;
  size_t remaining_fork_count_;  // Until the next check. It bounds a crash loop.
  bool has_filled_slots_ = false;
  std::string error_;  // Of the last start, if it failed.
  Duration retry_interval_{};
  Duration retry_delay_{};
};

}  // namespace talvik
