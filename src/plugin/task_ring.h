// The memory and descriptors that a filter shares with its selection worker.
#pragma once

#include <array>
#include <atomic>

#include "plugin/selector.h"

namespace talvik {

/// The descriptors that the worker inherits.
enum WorkerDescriptor : int {
  /// A stream socket. The worker sends a byte when it is ready and when tasks have ended.
  kNotificationDescriptor = 3,
  kEventMemoryDescriptor,
  kControlMemoryDescriptor,  ///< A TaskRing, then an encoded WorkerSetup.
};

struct WorkerSetup {
  SelectionSetup selection;
  uint32_t slot_count = 0;
  int32_t filter_process_id = 0;
  TALVIK_FIELDS(selection, slot_count, filter_process_id)
};

/// The filter turns kQueued into kCancelled, and the consumer that claims the task into kSkipped.
enum class TaskState : uint8_t {
  kQueued,
  kCancelled,
  kRunning,
  kCrashed,
  kDone,
  kFailed,
  kSkipped
};

/// The selection of one event.
struct alignas(64) Task {
  EventNumber event = 0;
  uint64_t location_offset = 0;  ///< Of the FragmentLocation of source 0, in event memory.
  uint32_t location_stride = 0;  ///< In FragmentLocation entries, between two sources.
  uint32_t source_count = 0;
  RunNumber run = 0;
  std::atomic<TaskState> state = TaskState::kQueued;
  uint64_t paths = 0;    ///< Valid in state kDone.
  Duration busy_time{};  ///< Valid in states kDone and kFailed.
};

/// A queue with one producer, the filter, and many consumers. Positions wrap modulo 2^32.
class TaskRing {
 public:
  static constexpr uint32_t kCapacity = 1024;

  Task& get_task(uint32_t position) { return tasks_[position % kCapacity]; }
  /// Publishes the tasks before `end_position` and wakes a consumer for each new one.
  void publish_tasks(uint32_t end_position);
  /// Withdraws the tasks that no consumer has claimed.
  void withdraw_tasks() { claim_position_ = end_position_.load(); }
  /// Blocks until a task is available.
  Task& claim_task();
  /// Set by the consumer that notifies the filter, and cleared by the filter before it collects.
  std::atomic<bool>& get_notification_flag() { return is_notified_; }

  /// Written by a worker that cannot start.
  void set_start_error(std::string_view message);
  /// Returns the message, or an empty string, and clears it.
  std::string take_start_error();

 private:
  std::atomic<uint32_t> end_position_ = 0;  // Also the futex on which consumers wait.
  std::atomic<uint32_t> claim_position_ = 0;
  std::atomic<bool> is_notified_ = false;
  std::array<char, 1024> start_error_{};
  std::array<Task, kCapacity> tasks_;
};

}  // namespace talvik
