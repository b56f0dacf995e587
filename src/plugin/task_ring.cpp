#include "plugin/task_ring.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace talvik {

// std::atomic::wait is private to one process, so the futex is used directly.
void TaskRing::publish_tasks(uint32_t end_position) {
  const uint32_t task_count = end_position - end_position_.exchange(end_position);
  if (task_count > 0) syscall(SYS_futex, &end_position_, FUTEX_WAKE, task_count);
}

Task& TaskRing::claim_task() {
  while (true) {
    uint32_t position = claim_position_;
    if (position == end_position_) {
      syscall(SYS_futex, &end_position_, FUTEX_WAIT, position, nullptr);
    } else if (claim_position_.compare_exchange_weak(position, position + 1)) {
      return get_task(position);
    }
  }
}

void TaskRing::set_start_error(std::string_view message) {
  start_error_[message.copy(start_error_.data(), start_error_.size() - 1)] = '\0';
}

std::string TaskRing::take_start_error() {
  std::string message(start_error_.data(), strnlen(start_error_.data(), start_error_.size()));
  start_error_[0] = '\0';
  return message;
}

}  // namespace talvik
