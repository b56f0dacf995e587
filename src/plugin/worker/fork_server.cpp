#include "plugin/worker/fork_server.h"

#include <poll.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "base/system.h"
#include "plugin/worker/memory_reporter.h"

namespace talvik {
namespace {

class ForkServer {
 public:
  explicit ForkServer(const std::function<void(SlotIndex)>& run_slot) : run_slot_(run_slot) {
    sigset_t child_signal;
    sigemptyset(&child_signal);
    sigaddset(&child_signal, SIGCHLD);
    sigprocmask(SIG_BLOCK, &child_signal, &plugin_mask_);
    struct sigaction action {};
    action.sa_handler = [](int) {
      // It must interrupt the main thread, even if a thread of the plug-in has received it.
      if (gettid() != getpid()) tgkill(getpid(), getpid(), SIGCHLD);
    };
    sigaction(SIGCHLD, &action, &plugin_action_);
  }

  void handle_command(const WorkerMessage& command) {
    if (command.kind == WorkerMessage::kKillSlot) {
      if (const pid_t worker = workers_.at(command.first_slot); worker != 0) kill(worker, SIGKILL);
      return;
    }
    const size_t end_slot = command.first_slot + command.slot_count;
    workers_.resize(std::max(workers_.size(), end_slot));
    for (size_t slot = command.first_slot; slot < end_slot; ++slot) fork_worker(slot);
  }

  // Waiting for them adds their CPU time to this process's, and so to the filter's.
  void end_workers() {
    std::erase(workers_, 0);
    for (const pid_t worker : workers_) kill(worker, SIGKILL);
    for (const pid_t worker : workers_) waitpid(worker, nullptr, 0);
  }

  void wait_for_command() {
    sigset_t wait_mask = plugin_mask_;
    sigdelset(&wait_mask, SIGCHLD);
    pollfd request{kSocketDescriptor, POLLIN, 0};
    while (true) {
      reap_workers();
      const Time now = get_monotonic_time();
      const Duration delay = memory_.measure_next_process(workers_, now) - now;
      const timespec timeout{delay / 1s, (delay % 1s).count()};
      if (ppoll(&request, 1, &timeout, &wait_mask) > 0) return;
    }
  }

 private:
  void fork_worker(SlotIndex slot) {
    std::fflush(nullptr);  // Each copy would write the buffered output again.
    const pid_t parent_id = getpid();
    const pid_t worker = fork();
    if (worker < 0) {
      std::perror("cannot fork a selection worker");
      return report_end(slot, W_EXITCODE(EXIT_FAILURE, 0));
    }
    workers_[slot] = worker;
    if (worker > 0) return;
    exit_with_parent(parent_id);
    sigaction(SIGCHLD, &plugin_action_, nullptr);
    sigprocmask(SIG_SETMASK, &plugin_mask_, nullptr);
    run_slot_(slot);
    _exit(EXIT_FAILURE);
  }

  void reap_workers() {
    int status = 0;
    for (pid_t child = 0; (child = waitpid(-1, &status, WNOHANG | WUNTRACED)) > 0;) {
      const auto worker = std::ranges::find(workers_, child);
      if (worker == workers_.end()) continue;
      if (WIFSTOPPED(status)) {
        kill(child, SIGKILL);
      } else {
        report_end(worker - workers_.begin(), status);
      }
    }
  }

  void report_end(SlotIndex slot, int status) {
    workers_[slot] = 0;
    send_worker_message(kSocketDescriptor,
                        {WorkerMessage::kSlotEnded, slot, 1, static_cast<uint64_t>(status)});
  }

  const std::function<void(SlotIndex)>& run_slot_;
  sigset_t plugin_mask_{};
  struct sigaction plugin_action_ {};
  std::vector<pid_t> workers_;  // By slot; 0 if it has none.
  MemoryReporter memory_;
};

}  // namespace

void run_fork_server(const WorkerMessage& first_command,
                     const std::function<void(SlotIndex)>& run_slot) {
  ForkServer server(run_slot);
  server.handle_command(first_command);
  server.wait_for_command();
  for (WorkerMessage command; read_command(command); server.wait_for_command())
    server.handle_command(command);
  server.end_workers();
}

void exit_with_parent(pid_t parent_id) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != parent_id) _exit(EXIT_FAILURE);
}

bool read_command(WorkerMessage& command) {
  return TEMP_FAILURE_RETRY(read(kSocketDescriptor, &command, sizeof command)) == sizeof command;
}

}  // namespace talvik
