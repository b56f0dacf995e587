// The program in which a filter runs a selection. It creates the plug-in, and then either runs
// slots itself or forks a worker for each slot. The filter ends it by a signal.
#include <dlfcn.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <link.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>
#include <future>
#include <thread>

#include "ledger/selection_version.h"
#include "plugin/plugin_library.h"
#include "plugin/worker/batch_runner.h"
#include "plugin/worker/fork_safety.h"
#include "plugin/worker/fork_server.h"
#include "plugin/worker/loaded_libraries.h"
#include "plugin/worker/memory_reporter.h"
#include "plugin/worker/program_environment.h"
#include "plugin/worker/python_script.h"
#include "plugin/worker/slot_runner.h"

namespace talvik {
namespace {

void send_start_report(const StartReport& report) {
  replace_memory_file(kSetupDescriptor, encode(report));
  send_worker_message(kSocketDescriptor, {WorkerMessage::kStartReport});
  // A process that is not forked may remain a spare, which reports nothing further.
  if (!report.spawn_reason.empty()) MemoryReporter().measure_next_process({}, get_monotonic_time());
}

/// Loads the sealed library under the name of its original file, which errors and dladdr show.
SelectionPlugin load_plugin(const WorkerSetup& setup) {
  const std::string& original_path = setup.library_path;
  const std::string path = is_python_script(original_path)
                               ? load_python_script(setup)
                               : fmt::format("/proc/self/fd/{}", int{kLibraryDescriptor});
  load_as_program(path);
  try {
    SelectionPlugin plugin(path);
    link_map* library = nullptr;
    if (dlinfo(dlopen(path.c_str(), RTLD_NOW | RTLD_NOLOAD), RTLD_DI_LINKMAP, &library) == 0) {
      library->l_name = strdup(original_path.c_str());
    }
    return plugin;
  } catch (const InputError& error) {
    std::string message = error.what();
    for (size_t offset = 0; (offset = message.find(path, offset)) != std::string::npos;
         offset += original_path.size()) {
      message.replace(offset, path.size(), original_path);
    }
    throw InputError(message);
  }
}

class Worker {
 public:
  explicit Worker(const WorkerSetup& setup)
      : setup_(setup),
        libraries_(setup.files),
        plugin_(prepare_plugin()),
        selector_(plugin_, setup.context) {}

  /// Creates the instances of the other threads, one at a time.
  StartReport start_threads() {
    selector_.register_memory(consumer_.get_event_memory());
    for (uint32_t index = 1; index < setup_.thread_count && !plugin_.is_asynchronous(); ++index) {
      const auto creation = std::make_shared<std::promise<void>>();
      std::future<void> result = creation->get_future();
      start_slot_thread([this, index, creation, first_slot = first_slot_] {
        run_thread(index, *creation, first_slot);
      });
      result.get();
    }
    SelectionDescription description = selector_.get_description();
    const HistogramLayout& layout = selector_.get_histogram_layout();
    description.version = format_selection_version(
        {description.version,
         libraries_.list_dependencies(setup_.library_path,
                                      add_runtime_patterns(setup_.unchecked_libraries)),
         layout.is_empty() ? 0 : layout.compute_id()});
    return {.description = description,
            .spawn_reason = selector_.declares_fork_safety()
                                ? fork_safety_.find_exclusive_resource()
                                : "it has no reinitialize_after_fork, or has register_memory",
            .histogram_layout = layout,
            .is_asynchronous = plugin_.is_asynchronous()};
  }

  void run_command(const WorkerMessage& command) {
    if (command.kind == WorkerMessage::kForkSlots) {
      return run_fork_server(command, [this](SlotIndex slot) { run_forked_slot(slot); });
    }
    first_slot_promise_.set_value(command.first_slot);
    std::thread([] {
      for (MemoryReporter memory;;)
        std::this_thread::sleep_until(memory.measure_next_process({}, get_monotonic_time()));
    }).detach();
    if (plugin_.is_asynchronous())
      BatchRunner(setup_, consumer_, selector_).run_slots(command.slot_count);
    runner_.run_slot(command.first_slot, selector_);
  }

 private:
  SelectionPlugin prepare_plugin() {
    if (setup_.thread_count > 1) consumer_.enable_concurrency();
    SelectionPlugin plugin = load_plugin(setup_);
    libraries_.record_linked_libraries();
    if (!plugin.is_asynchronous()) return plugin;
    check_plugin_table(!setup_.is_one_of_several, setup_.library_path,
                       "it has submit, so one process takes all slots; remove "
                       "selection.worker_start and selection.worker_threads");
    consumer_.enable_concurrency();
    return plugin;
  }

  void run_forked_slot(SlotIndex slot) {
    if (libraries_.is_overwritten()) {  // Only a new parent loads the files again.
      kill(fork_parent_id_, SIGKILL);
      return;
    }
    WorkerMessage message{WorkerMessage::kSlotStarted, slot, 1};
    try {
      fork_safety_.reopen_input_files();
      selector_.reinitialize_after_fork();
    } catch (const std::exception& error) {
      fmt::format_to_n(message.error.data(), message.error.size() - 1, "after the fork: {}",
                       error.what());
    }
    send_worker_message(kSocketDescriptor, message);
    close(kSocketDescriptor);
    if (message.error[0] == '\0') runner_.run_slot(slot, selector_);
  }

  void run_thread(uint32_t index, std::promise<void>& creation,
                  const std::shared_future<SlotIndex>& first_slot) {
    std::optional<Selector> selector;
    try {
      selector.emplace(plugin_, setup_.context);
      check_plugin_table(selector->get_histogram_layout().compute_id() ==
                             selector_.get_histogram_layout().compute_id(),
                         setup_.library_path, "two instances have booked different histograms");
      selector->register_memory(consumer_.get_event_memory());
    } catch (const std::exception&) {
      return creation.set_exception(std::current_exception());
    }
    creation.set_value();
    runner_.run_slot(first_slot.get() + index, *selector);
  }

  const WorkerSetup& setup_;
  pid_t fork_parent_id_ = getpid();
  LoadedLibraries libraries_;
  TaskConsumer consumer_{libraries_};
  SlotRunner runner_{setup_, consumer_};
  ForkSafety fork_safety_;
  SelectionPlugin plugin_;
  Selector selector_;
  std::promise<SlotIndex> first_slot_promise_;
  std::shared_future<SlotIndex> first_slot_ = first_slot_promise_.get_future();
};

[[noreturn]] void run_worker() {
  const WorkerSetup setup = decode<WorkerSetup>(read_memory_file(kSetupDescriptor)).value();
  exit_with_parent(setup.parent_process_id);
  prctl(PR_SET_NAME, program_invocation_short_name);  // The exec has named it after a descriptor.
  signal(SIGINT, SIG_IGN);  // A terminal sends it to the filter too, which decides when to stop.
  // The standard output of a command such as `talvik replay` carries its results.
  if (setup.context.is_offline) dup2(STDERR_FILENO, STDOUT_FILENO);
  setlinebuf(stdout);
  for (int descriptor = kSocketDescriptor; descriptor < kEndDescriptor; ++descriptor)
    fcntl(descriptor, F_SETFD, FD_CLOEXEC);
  std::optional<Worker> worker;
  try {
    send_start_report(setup.only_inspects
                          ? StartReport{.description = load_plugin(setup).description}
                          : worker.emplace(setup).start_threads());
  } catch (const std::exception& error) {
    send_start_report({.error = error.what()});
  }
  if (WorkerMessage command; read_command(command)) worker.value().run_command(command);
  _exit(EXIT_FAILURE);
}

}  // namespace
}  // namespace talvik

int main() {
  try {
    talvik::run_worker();
  } catch (const std::exception& error) {
    fmt::print(stderr, "talvik-selection-worker, which only a filter can start, failed: {}\n",
               error.what());
    _exit(EXIT_FAILURE);
  }
}
