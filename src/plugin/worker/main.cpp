// The selection worker of one filter: a thread and a plug-in instance for each slot. It never
// exits by itself; the filter kills it.
#include <fmt/core.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <csignal>
#include <mutex>
#include <thread>

#include "base/shared_memory.h"
#include "plugin/task_ring.h"

namespace talvik {
namespace {

thread_local Task* running_task = nullptr;

// Tells the filter which of the running tasks crashed. A crash that bypasses this handler, such as
// a stack overflow, is attributed by running the suspects one at a time.
void handle_crash(int signal_number) {
  if (running_task != nullptr) running_task->state = TaskState::kCrashed;
  raise(signal_number);
}

void install_signal_handlers() {
  struct sigaction action {};
  action.sa_handler = handle_crash;
  action.sa_flags = SA_RESETHAND;
  for (const int signal_number : {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTRAP, SIGABRT}) {
    sigaction(signal_number, &action, nullptr);
  }
  signal(SIGINT, SIG_IGN);  // A terminal sends it to the filter too, which decides when to stop.
}

// A full socket already holds a notification, so a failure is harmless.
void notify_filter() { send(kNotificationDescriptor, "", 1, MSG_DONTWAIT | MSG_NOSIGNAL); }

class Worker {
 public:
  Worker()
      : control_memory_(FileDescriptor(kControlMemoryDescriptor), SharedMemory::Access::kReadWrite),
        event_memory_(FileDescriptor(kEventMemoryDescriptor), SharedMemory::Access::kReadOnly),
        ring_(*reinterpret_cast<TaskRing*>(control_memory_.get_bytes().data())),
        setup_(decode<WorkerSetup>(control_memory_.get_bytes().subspan(sizeof(TaskRing))).value()) {
  }

  [[noreturn]] void run_slots() {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (getppid() != setup_.filter_process_id) _exit(EXIT_FAILURE);
    install_signal_handlers();
    try {
      for (uint32_t slot = 1; slot < setup_.slot_count; ++slot) {
        std::thread([this] { run_slot(); }).detach();
      }
    } catch (const std::system_error& error) {
      fail_start(fmt::format("cannot start selection.slots={} threads: {}", setup_.slot_count,
                             error.what()));
    }
    run_slot();
  }

 private:
  [[noreturn]] void fail_start(std::string_view message) {
    ring_.set_start_error(message);
    _exit(EXIT_FAILURE);
  }

  Selector create_selector() {
    const std::lock_guard lock(create_mutex_);
    try {
      Selector selector(setup_.selection);
      if (++created_count_ == setup_.slot_count) notify_filter();
      return selector;
    } catch (const std::exception& error) {
      fail_start(error.what());
    }
  }

  [[noreturn]] void run_slot() {
    Selector selector = create_selector();
    std::vector<talvik_fragment> fragments;
    while (true) {
      Task& task = ring_.claim_task();
      const Time start_time = get_monotonic_time();
      if (auto queued = TaskState::kQueued;
          !task.state.compare_exchange_strong(queued, TaskState::kRunning)) {
        finish_task(task, TaskState::kSkipped);
        continue;
      }
      running_task = &task;
      const Verdict verdict = selector.select_event(make_event(task, fragments));
      running_task = nullptr;
      if (verdict.error) {
        // Unlike fmt::print, fputs does not throw if the log's disk is full.
        const std::string line = fmt::format("selection_error on run={} event={}: {}\n", task.run,
                                             task.event, selector.get_last_error());
        std::fputs(line.c_str(), stderr);
      }
      task.paths = verdict.paths;
      task.busy_time = get_monotonic_time() - start_time;
      finish_task(task, verdict.error ? TaskState::kFailed : TaskState::kDone);
    }
  }

  void finish_task(Task& task, TaskState state) {
    task.state = state;
    if (!ring_.get_notification_flag().exchange(true)) notify_filter();
  }

  talvik_event make_event(const Task& task, std::vector<talvik_fragment>& fragments) const {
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

  SharedMemory control_memory_;
  SharedMemory event_memory_;
  TaskRing& ring_;
  WorkerSetup setup_;
  std::mutex create_mutex_;
  uint32_t created_count_ = 0;  // Guarded by create_mutex_.
};

}  // namespace
}  // namespace talvik

int main() {
  try {
    talvik::Worker().run_slots();
  } catch (const std::exception& error) {
    fmt::print(stderr, "talvik-selection-worker must be started by a filter: {}\n", error.what());
    return EXIT_FAILURE;
  }
}
