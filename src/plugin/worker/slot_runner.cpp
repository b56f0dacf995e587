#include "plugin/worker/slot_runner.h"

#include <fmt/core.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <unistd.h>

#include <csignal>

namespace talvik {
namespace {

// The two mprotect calls for an event take up to 10 us, so this keeps them within 1% of a slot.
constexpr Duration kProtectionInterval = 1ms;
constexpr Duration kProtectionBurst = 1s;
// After this many bytes of products a slot waits for the filter, which must get the chance to stop
// the selection before its memory is full.
constexpr size_t kMaxUncollectedSize = 512 << 10;

thread_local Task* running_task = nullptr;

// Tells the filter which of the process's tasks crashed. After a crash that bypasses this handler,
// such as a stack overflow, an exclusive attempt shows that.
void handle_crash(int signal_number) {
  if (running_task != nullptr) running_task->state = TaskState::kCrashed;
  raise(signal_number);
}

void notify_filter() { eventfd_write(kNotificationDescriptor, 1); }

}  // namespace

SlotRunner::SlotRunner(uint32_t thread_count, const LoadedLibraries& libraries)
    : queue_memory_(FileDescriptor(kQueueDescriptor), SharedMemory::Access::kReadWrite),
      event_memory_(FileDescriptor(kEventMemoryDescriptor), SharedMemory::Access::kReadOnly),
      queue_(*reinterpret_cast<TaskQueue*>(queue_memory_.get_bytes().data())),
      thread_count_(thread_count),
      libraries_(libraries) {
  protect_queue(PROT_READ);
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
  protect_queue(PROT_READ | PROT_WRITE);
  prefault_pages();
  size_t uncollected_size = 0;
  while (true) {
    if (const std::optional<TaskIndex> task = queue_.claim_task(slot)) {
      uncollected_size += run_task(*task, selector, fragments);
      if (uncollected_size >= kMaxUncollectedSize) {
        queue_.wait_for_collection(notify_filter);
        uncollected_size = 0;
        continue;
      }
      if (queue_.is_polled == 0 && queue_.is_notified.exchange(1) == 0) notify_filter();
    } else {
      if (queue_.is_polled.exchange(0) != 0) notify_filter();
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

// The queue is read-only while the plug-in runs, so a stray write crashes the worker that makes it.
// Threads, which share one mapping, and events beyond the rate limit rely on the filter's checks.
bool SlotRunner::acquire_protection(Time now) {
  if (thread_count_ > 1 || protection_time_ > now + kProtectionBurst) return false;
  protection_time_ = std::max(protection_time_, now) + kProtectionInterval;
  return true;
}

void SlotRunner::protect_queue(int protection) const {
  check_system_call(mprotect(&queue_, sizeof queue_, protection) == 0,
                    "mprotect of the task queue");
}

void SlotRunner::exit_if_overwritten(Task& task) const {
  task.state = TaskState::kClaimed;  // Neither a checksum nor the exit counts against the event.
  if (!libraries_.is_overwritten()) return;
  std::fputs("a dependency of the selection was overwritten, so its worker exits\n", stderr);
  _exit(EXIT_FAILURE);
}

size_t SlotRunner::run_task(TaskIndex index, Selector& selector,
                            std::vector<talvik_fragment>& fragments) {
  Task& task = queue_.get_task(index);
  const TaskInput input = task.input;
  const uint32_t input_checksum = input.compute_checksum();
  if (input_checksum != task.input_checksum) {
    task.state = TaskState{};  // The filter treats an unknown state as corruption.
    return 0;
  }
  task.state.store(TaskState::kClaimed, std::memory_order_relaxed);
  std::unique_lock entry_lock(entry_mutex_);
  const auto exclusive_lock = input.is_exclusive != 0 ? std::unique_lock(task_mutex_)
                                                      : std::unique_lock<std::shared_mutex>();
  const auto shared_lock =
      exclusive_lock ? std::shared_lock<std::shared_mutex>() : std::shared_lock(task_mutex_);
  entry_lock.unlock();

  const Time start_time = get_monotonic_time();
  const auto call_plugin = [&](TaskState state, const auto& function) {
    exit_if_overwritten(task);
    task.state = state;
    running_task = &task;
    const bool is_protected = acquire_protection(start_time);
    if (is_protected) protect_queue(PROT_READ);
    const bool has_succeeded = function();
    if (is_protected) protect_queue(PROT_READ | PROT_WRITE);
    running_task = nullptr;
    exit_if_overwritten(task);
    return has_succeeded;
  };
  const talvik_event event = make_event(input, fragments);
  TaskResult result{};
  const bool has_conditions =
      !selector.needs_conditions(event) ||
      call_plugin(TaskState::kLoading, [&] { return selector.load_conditions(event); });
  const bool is_decided = has_conditions && call_plugin(TaskState::kRunning, [&] {
                            return selector.call_select(event, result.path_bits);
                          });
  std::ranges::copy(selector.get_conditions_version(), result.conditions_version.begin());
  std::string error = selector.get_last_error();
  const size_t path_count = selector.get_description().path_names.size();
  ByteView products;
  if (is_decided && !selector.get_products().empty() &&
      !list_fired_paths(result.path_bits, path_count).empty()) {
    products = selector.get_products();
    if (pwrite(kProductDescriptor, products.data(), products.size(), get_products_offset(index)) !=
        std::ssize(products)) {
      products = {};
      error = fmt::format("cannot write its products: {}", std::strerror(errno));
    }
  }
  if (!error.empty()) {
    // Unlike fmt::print, fputs does not throw if the write fails.
    std::fputs(
        fmt::format("selection_error on run={} event={}: {}\n", input.run, input.event, error)
            .c_str(),
        stderr);
  }
  result.selection_time = get_monotonic_time() - start_time;
  result.is_failed = error.empty() ? 0 : 1;
  result.products_size = products.size();
  std::memcpy(&task.result, &result, TaskResult::get_size(path_count));
  task.result_checksum = result.compute_checksum(path_count, products, input_checksum);
  task.state = TaskState::kDone;
  return products.size();
}

talvik_event SlotRunner::make_event(const TaskInput& task,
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
          .trigger_time_ns =
              first_header != nullptr ? first_header->trigger_time_ns : task.trigger_time.count(),
          .run = task.run,
          .source_count = task.source_count,
          .fragments = fragments.data(),
          .luminosity_block = task.luminosity_block,
          .trigger_type = static_cast<TriggerType>(task.trigger_type)};
}

}  // namespace talvik
