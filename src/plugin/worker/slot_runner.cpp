#include "plugin/worker/slot_runner.h"

#include <fmt/core.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <csignal>

namespace talvik {
namespace {

thread_local Task* running_task = nullptr;

// Tells the filter which of the process's tasks crashed. After a crash that bypasses this handler,
// such as a stack overflow, an exclusive attempt shows that.
void handle_crash(int signal_number) {
  if (running_task != nullptr) running_task->state = TaskState::kCrashed;
  raise(signal_number);
}

void notify_filter() { eventfd_write(kNotificationDescriptor, 1); }

}  // namespace

SlotRunner::SlotRunner(uint32_t thread_count)
    : queue_memory_(FileDescriptor(kQueueDescriptor), SharedMemory::Access::kReadWrite),
      event_memory_(FileDescriptor(kEventMemoryDescriptor), SharedMemory::Access::kReadOnly),
      queue_(*reinterpret_cast<TaskQueue*>(queue_memory_.get_bytes().data())) {
  if (thread_count == 1) return;
  struct sigaction action {};
  action.sa_handler = handle_crash;
  action.sa_flags = SA_RESETHAND;
  for (const int signal_number : {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTRAP, SIGABRT}) {
    sigaction(signal_number, &action, nullptr);
  }
}

void SlotRunner::run_slot(SlotIndex slot, Selector& selector) {
  std::vector<talvik_fragment> fragments;
  prefault_pages();
  while (true) {
    if (const std::optional<TaskIndex> task = queue_.claim_task(slot)) {
      run_task(*task, selector, fragments);
      if (!queue_.is_polled && !queue_.is_notified.exchange(true)) notify_filter();
    } else {
      if (queue_.is_polled.exchange(false)) notify_filter();
      queue_.wait_for_task();
    }
  }
}

// A forked process inherits no page table entries for shared or file pages. All workers of a farm
// would otherwise take these faults together, in the first events of a run.
void SlotRunner::prefault_pages() {
  { const std::lock_guard lock(entry_mutex_); }
  static_cast<void>(get_monotonic_time());
  static_cast<void>(queue_.get_task(0).state.load());
  static_cast<void>(*static_cast<volatile uint8_t*>(event_memory_.get_bytes().data()));
}

void SlotRunner::run_task(TaskIndex index, Selector& selector,
                          std::vector<talvik_fragment>& fragments) {
  Task& task = queue_.get_task(index);
  std::unique_lock entry_lock(entry_mutex_);
  const auto exclusive_lock =
      task.is_exclusive ? std::unique_lock(task_mutex_) : std::unique_lock<std::shared_mutex>();
  const auto shared_lock =
      exclusive_lock ? std::shared_lock<std::shared_mutex>() : std::shared_lock(task_mutex_);
  entry_lock.unlock();

  const Time start_time = get_monotonic_time();
  task.state = TaskState::kRunning;
  running_task = &task;
  const bool is_decided = selector.call_select(make_event(task, fragments), task.path_bits);
  running_task = nullptr;
  std::string error = selector.get_last_error();
  const Bytes& products = selector.get_products();
  task.products_size = 0;
  if (is_decided && !products.empty() &&
      !list_fired_paths(task.path_bits, selector.get_description().path_names.size()).empty()) {
    task.products_size = products.size();
    if (pwrite(kProductDescriptor, products.data(), products.size(), get_products_offset(index)) !=
        std::ssize(products)) {
      error = fmt::format("cannot write its products: {}", std::strerror(errno));
    }
  }
  if (!error.empty()) {
    // Unlike fmt::print, fputs does not throw if the write fails.
    std::fputs(fmt::format("selection_error on run={} event={}: {}\n", task.run, task.event, error)
                   .c_str(),
               stderr);
  }
  task.selection_time = get_monotonic_time() - start_time;
  task.state = error.empty() ? TaskState::kDone : TaskState::kFailed;
}

talvik_event SlotRunner::make_event(const Task& task,
                                    std::vector<talvik_fragment>& fragments) const {
  const uint8_t* memory = event_memory_.get_bytes().data();
  const auto* location = reinterpret_cast<const FragmentLocation*>(memory + task.location_offset);
  const size_t stride = task.location_stride;
  const FragmentHeader* first_header = nullptr;
  fragments.resize(task.source_count);
  for (talvik_fragment& fragment : fragments) {
    fragment = {};
    if (location->word_offset != FragmentLocation::kAbsent) {
      const auto* header =
          reinterpret_cast<const FragmentHeader*>(memory + size_t{8} * location->word_offset);
      fragment = {header + 1, location->payload_size};
      if (first_header == nullptr) first_header = header;
    }
    location += stride;
  }
  return {.event = task.event,
          .trigger_time_ns = first_header != nullptr ? first_header->trigger_time_ns : 0,
          .run = task.run,
          .source_count = task.source_count,
          .fragments = fragments.data()};
}

}  // namespace talvik
