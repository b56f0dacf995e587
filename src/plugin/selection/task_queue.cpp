#include "plugin/selection/task_queue.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace talvik {

void TaskQueue::write_position(uint32_t position, TaskIndex task) {
  cells_[position % kCapacity].store({position, task, kUnclaimed}, std::memory_order_release);
}

// std::atomic::wait is private to one process, so the futex is used directly.
void TaskQueue::wake_consumers(uint32_t count) {
  syscall(SYS_futex, &end_position_, FUTEX_WAKE, count);
}

bool TaskQueue::withdraw_task(uint32_t position) {
  return set_owner(position, kWithdrawn).has_value();
}

SlotIndex TaskQueue::get_owner(uint32_t position, TaskIndex task) const {
  const Cell cell = cells_[position % kCapacity];
  return cell.position == position && cell.task == task ? cell.owner : kWithdrawn;
}

std::optional<TaskIndex> TaskQueue::claim_task(SlotIndex slot) {
  for (uint32_t position = claim_position_; position != end_position_; position = claim_position_) {
    const std::optional<TaskIndex> task = set_owner(position, slot);
    claim_position_.compare_exchange_strong(position, position + 1);
    if (task) return task;
  }
  return std::nullopt;
}

void TaskQueue::wait_for_task(bool awaits_progress) {
  // `progress` is not the futex, so its wake-up may come just before the wait.
  constexpr timespec kProgressTimeout{0, 250'000'000};
  syscall(SYS_futex, &end_position_, FUTEX_WAIT, claim_position_.load(),
          awaits_progress ? &kProgressTimeout : nullptr);
}

void TaskQueue::wait_for_collection(void (*notify_producer)()) {
  constexpr timespec kTimeout{1, 0};  // A stray write may clear the flag without a wake-up.
  is_collection_awaited_ = 1;
  notify_producer();
  while (is_collection_awaited_ == 1)
    syscall(SYS_futex, &is_collection_awaited_, FUTEX_WAIT, 1, &kTimeout);
}

void TaskQueue::release_consumers() {
  if (is_collection_awaited_ != 0 && is_collection_awaited_.exchange(0) != 0)
    syscall(SYS_futex, &is_collection_awaited_, FUTEX_WAKE, INT32_MAX);
}

std::optional<TaskIndex> TaskQueue::set_owner(uint32_t position, SlotIndex owner) {
  std::atomic<Cell>& cell = cells_[position % kCapacity];
  Cell expected{position, cell.load().task, kUnclaimed};
  if (!cell.compare_exchange_strong(expected, {position, expected.task, owner}))
    return std::nullopt;
  return expected.task;
}

}  // namespace talvik
