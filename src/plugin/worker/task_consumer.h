#pragma once

#include "base/shared_memory.h"
#include "plugin/selection/worker_protocol.h"
#include "plugin/worker/loaded_libraries.h"
#include "plugin/worker/write_protection.h"

namespace talvik {

/// A task that this process has claimed, with its own copy of the input.
struct ClaimedTask {
  TaskIndex index = 0;
  uint64_t input_checksum = 0;
  bool is_exclusive = false;
  talvik_event event{};
  std::vector<talvik_fragment> fragments;  ///< Those of `event`.
  Time start_time;
  TaskResult result{};  ///< The selection sets its `path_bits`.
};

/// The worker's side of the TaskQueue. Thread-safe.
class TaskConsumer {
 public:
  /// Maps the inherited memory, and installs a crash handler. `libraries` must outlive it.
  explicit TaskConsumer(const LoadedLibraries& libraries);

  /// Call it before `create` if the process will have several events at a time.
  void enable_concurrency();
  /// Call it once in each thread that claims tasks.
  void prepare_thread();
  TaskQueue& get_queue() const { return queue_; }
  WriteProtection& get_protection() { return protection_; }
  ByteView get_event_memory() const { return event_memory_.get_bytes(); }

  /// Returns false if the queue is empty.
  [[nodiscard]] bool claim_task(SlotIndex slot, ClaimedTask& task);
  /// Ends the process, without a charge to `task`, if a dependency has been overwritten.
  void exit_if_overwritten(const ClaimedTask& task) const;
  void set_state(const ClaimedTask& task, TaskState state) const {
    queue_.get_task(task.index).state.store(state, std::memory_order_release);
  }
  /// Call it before the selection gets the event of `task`.
  void set_conditions_version(const ClaimedTask& task, std::string_view version) const {
    queue_.get_task(task.index).write_loaded_version(version, task.input_checksum);
  }
  /// A crash of this thread is the fault of `task`, until that has a result or the next call.
  /// `task` may be null.
  void set_current_task(const ClaimedTask* task) const;
  /// Calls `function` for `task` in `state`, with the queue protected.
  bool call_plugin(const ClaimedTask& task, TaskState state, const auto& function) {
    exit_if_overwritten(task);
    set_state(task, state);
    set_current_task(&task);
    const bool has_succeeded = protection_.call_protected(task.start_time, function);
    set_current_task(nullptr);
    exit_if_overwritten(task);
    return has_succeeded;
  }

  /// `output` counts only if `error` is empty. Returns the size of its products and fills.
  size_t publish_result(ClaimedTask& task, const EventOutput& output,
                        std::string_view conditions_version, std::string error);
  /// Call it after publish_result.
  void notify_of_result();
  /// Blocks until the filter has collected the results, if `uncollected_size` is large. Returns
  /// true if it has.
  bool limit_uncollected_size(size_t uncollected_size);
  /// As TaskQueue::wait_for_task.
  void wait_for_task(bool awaits_progress);

 private:
  talvik_event make_event(const TaskInput& task, std::vector<talvik_fragment>& fragments) const;

  SharedMemory queue_memory_;
  SharedMemory event_memory_;
  TaskQueue& queue_;
  const LoadedLibraries& libraries_;
  WriteProtection protection_;
};

}  // namespace talvik
