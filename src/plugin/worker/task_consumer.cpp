#include "plugin/worker/task_consumer.h"

#include <fmt/core.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <csignal>

#include "plugin/worker/exit_guard.h"

namespace talvik {
namespace {

// After this many bytes of products a slot waits for the filter, which must get the chance to stop
// the selection before its memory is full.
constexpr size_t kMaxUncollectedSize = 512 << 10;

struct CurrentTask {
  Task* task = nullptr;
  uint64_t input_checksum = 0;  // Another thread may have ended the task since.
};

thread_local CurrentTask current_task;
const WriteProtection* queue_protection = nullptr;
pid_t worker_process_id = 0;  // 0 without concurrency. A child of the selection has another.
const LoadedLibraries* loaded_libraries = nullptr;

// Tells the filter which of the process's tasks crashed. After a crash that bypasses this handler,
// such as a stack overflow, further attempts show that.
void handle_crash(int signal_number) {
  const auto [task, input_checksum] = current_task;
  // A write in place destroys the mapped code and data. The filter takes SIGKILL for an
  // interruption, and selects the event again.
  if (loaded_libraries->has_new_stamp()) raise(SIGKILL);
  if (task != nullptr && getpid() == worker_process_id) {
    queue_protection->allow_writes_in_handler();
    if (task->input_checksum == input_checksum && task->state != TaskState::kDone)
      task->state = TaskState::kCrashed;
  }
  raise(signal_number);
}

// The futex calls use `syscall` too. eventfd_write would touch two more cold pages of code.
void notify_filter() {
  const uint64_t count = 1;
  syscall(SYS_write, kNotificationDescriptor, &count, sizeof count);
}

bool write_output(TaskIndex task, ByteView products, ByteView fills) {
  const std::array<iovec, 2> parts{{{const_cast<uint8_t*>(products.data()), products.size()},
                                    {const_cast<uint8_t*>(fills.data()), fills.size()}}};
  const ssize_t size = std::ssize(products) + std::ssize(fills);
  return size == 0 ||
         pwritev(kProductDescriptor, parts.data(), parts.size(), get_products_offset(task)) == size;
}

}  // namespace

TaskConsumer::TaskConsumer(const LoadedLibraries& libraries)
    : queue_memory_(FileDescriptor(kQueueDescriptor), SharedMemory::Access::kReadWrite),
      event_memory_(FileDescriptor(kEventMemoryDescriptor), SharedMemory::Access::kReadOnly),
      queue_(*reinterpret_cast<TaskQueue*>(queue_memory_.get_bytes().data())),
      libraries_(libraries),
      protection_(queue_memory_.get_bytes()) {
  loaded_libraries = &libraries_;
  struct sigaction action {};
  action.sa_handler = handle_crash;
  action.sa_flags = SA_RESETHAND;
  for (const int signal_number : {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTRAP, SIGABRT}) {
    sigaction(signal_number, &action, nullptr);
  }
}

void TaskConsumer::enable_concurrency() {
  protection_.enable_concurrency();
  queue_protection = &protection_;
  worker_process_id = getpid();
  guard_exit();
}

// A forked process inherits no page table entries for shared or file pages. All workers of a farm
// would otherwise take these faults together, in the first events of a run.
void TaskConsumer::prepare_thread() {
  protection_.allow_writes();
  static_cast<void>(get_monotonic_time());
  static_cast<void>(queue_.get_task(0).state.load());
  static_cast<void>(*static_cast<volatile uint8_t*>(event_memory_.get_bytes().data()));
}

bool TaskConsumer::claim_task(SlotIndex slot, ClaimedTask& task) {
  while (const std::optional<TaskIndex> index = queue_.claim_task(slot)) {
    Task& shared = queue_.get_task(*index);
    const TaskInput input = shared.input;
    task.index = *index;
    task.input_checksum = input.compute_checksum();
    if (task.input_checksum != shared.input_checksum) {
      shared.state = TaskState{};  // The filter treats an unknown state as corruption.
      notify_of_result();
      continue;
    }
    shared.state.store(TaskState::kClaimed, std::memory_order_relaxed);
    task.is_exclusive = input.is_exclusive != 0;
    task.event = make_event(input, task.fragments);
    return true;
  }
  return false;
}

void TaskConsumer::exit_if_overwritten(const ClaimedTask& task) const {
  // Neither a checksum nor the exit counts against the event.
  set_state(task, TaskState::kClaimed);
  if (!libraries_.is_overwritten()) return;
  std::fputs("a dependency of the selection was overwritten, so its worker exits\n", stderr);
  _exit(EXIT_FAILURE);
}

void TaskConsumer::set_current_task(const ClaimedTask* task) const {
  current_task = task == nullptr ? CurrentTask{}
                                 : CurrentTask{&queue_.get_task(task->index), task->input_checksum};
}

size_t TaskConsumer::publish_result(ClaimedTask& task, const EventOutput& output,
                                    std::string_view conditions_version, std::string error) {
  TaskResult& result = task.result;
  const size_t path_count = output.get_path_count();
  ByteView products;
  ByteView fills;
  if (error.empty()) {
    products = output.get_products();
    fills = output.get_fills();
  }
  if (!products.empty() && list_fired_paths(result.path_bits, path_count).empty()) products = {};
  if (!write_output(task.index, products, fills)) {
    products = fills = {};
    error = fmt::format("cannot write its products and fills: {}", std::strerror(errno));
  }
  if (!error.empty()) {
    // Unlike fmt::print, fputs does not throw if the write fails.
    std::fputs(fmt::format("selection_error on run={} event={}: {}\n", task.event.run,
                           task.event.event, error)
                   .c_str(),
               stderr);
  }
  result.selection_time = get_monotonic_time() - task.start_time;
  result.is_failed = error.empty() ? 0 : 1;
  result.products_size = products.size();
  result.fills_size = fills.size();
  result.conditions_version_size = conditions_version.size();
  Task& shared = queue_.get_task(task.index);
  shared.result.copy_used_fields(result, path_count);
  std::ranges::copy(conditions_version, shared.conditions_version.begin());
  shared.result_checksum =
      result.compute_checksum(path_count, products, fills, conditions_version, task.input_checksum);
  shared.state = TaskState::kDone;
  return products.size() + fills.size();
}

void TaskConsumer::notify_of_result() {
  if (queue_.is_polled == 0 && queue_.is_notified.exchange(1) == 0) notify_filter();
}

bool TaskConsumer::limit_uncollected_size(size_t uncollected_size) {
  if (uncollected_size < kMaxUncollectedSize) return false;
  queue_.wait_for_collection(notify_filter);
  return true;
}

void TaskConsumer::wait_for_task(bool awaits_progress) {
  if (queue_.is_polled.exchange(0) != 0) notify_filter();
  queue_.wait_for_task(awaits_progress);
}

talvik_event TaskConsumer::make_event(const TaskInput& task,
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
