// The memory through which a filter gives events to its selection workers.
#pragma once

#include <atomic>

#include "plugin/selection/selector.h"

namespace talvik {

enum class TaskState : uint8_t { kQueued, kRunning, kCrashed, kDone, kFailed };

/// One attempt to select one event.
struct alignas(64) Task {
  EventNumber event;
  uint64_t location_offset;  ///< Of the FragmentLocation of source 0, in event memory.
  uint32_t location_stride;  ///< In FragmentLocation entries, between two sources.
  uint32_t source_count;
  RunNumber run;
  bool is_exclusive;  ///< No other task may run in its process meanwhile.
  std::atomic<TaskState> state;
  Duration selection_time;  ///< Valid in states kDone and kFailed.
  /// Valid in state kDone. The products are in the product file, at get_products_offset.
  uint64_t products_size;
  PathBits path_bits;
};

using TaskIndex = uint16_t;
using SlotIndex = uint16_t;

constexpr off_t get_products_offset(TaskIndex task) {
  return off_t{task} * off_t{kMaxProductsSize};
}

/// A first-in, first-out queue with one producer and a consumer for each slot. It is valid when
/// filled with zeros. One atomic operation both claims a task and names its slot, so a consumer may
/// die at any instruction. A running task occupies no position, so it delays no later task.
class TaskQueue {
 public:
  static constexpr uint32_t kCapacity = 2048;

  Task& get_task(TaskIndex index) { return tasks_[index % kCapacity]; }

  /// Writes `task` at `position`, once the position kCapacity before it is claimed or withdrawn.
  void write_position(uint32_t position, TaskIndex task);
  /// Publishes the positions before `end_position`, and wakes a consumer for each new one.
  void publish_tasks(uint32_t end_position);
  void wake_consumers(uint32_t count);
  /// Returns false if a consumer has claimed the position.
  [[nodiscard]] bool withdraw_task(uint32_t position);
  /// Returns the slot that has claimed the position.
  std::optional<SlotIndex> find_owner(uint32_t position) const;

  /// Returns `std::nullopt` if the queue is empty.
  std::optional<TaskIndex> claim_task(SlotIndex slot);
  /// Blocks while the queue is empty. It may return early.
  void wait_for_task();

  /// Set by the consumer that notifies the producer, which clears it before it collects results.
  std::atomic<bool> is_notified;
  /// While set, the producer collects results periodically. Only a consumer that finds the queue
  /// empty notifies it, and clears this.
  std::atomic<bool> is_polled;

 private:
  struct alignas(8) Cell {
    uint32_t position;
    TaskIndex task;
    SlotIndex owner;
  };
  static constexpr SlotIndex kUnclaimed = UINT16_MAX;
  static constexpr SlotIndex kWithdrawn = UINT16_MAX - 1;
  static_assert(std::atomic<Cell>::is_always_lock_free);

  std::optional<TaskIndex> set_owner(uint32_t position, SlotIndex owner);

  std::atomic<uint32_t> end_position_;    // Also the futex on which consumers wait.
  std::atomic<uint32_t> claim_position_;  // Each earlier position is claimed or withdrawn.
  std::array<std::atomic<Cell>, kCapacity> cells_;
  std::array<Task, kCapacity> tasks_;
};

}  // namespace talvik
