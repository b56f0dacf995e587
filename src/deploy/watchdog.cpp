#include "deploy/watchdog.h"

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "deploy/child_process.h"

namespace talvik {
namespace {

[[noreturn]] void run_watchdog(int pipe_descriptor, std::span<std::atomic<pid_t>> groups) {
  // A signal to the launcher's process group or terminal must not end the watchdog first.
  setsid();
  sigset_t signals;
  sigfillset(&signals);
  sigprocmask(SIG_SETMASK, &signals, nullptr);
  prctl(PR_SET_NAME, "talvik-watchdog");
  dup2(pipe_descriptor, STDIN_FILENO);
  closefrom(STDOUT_FILENO);
  char byte = 0;
  while (read(STDIN_FILENO, &byte, 1) < 0 && errno == EINTR) {
  }
  for (const pid_t group : groups) {
    if (group > 0) kill(-group, SIGKILL);
  }
  _exit(0);
}

}  // namespace

Watchdog::Watchdog(size_t slot_count) {
  void* memory = mmap(nullptr, slot_count * sizeof(std::atomic<pid_t>), PROT_READ | PROT_WRITE,
                      MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  check_system_call(memory != MAP_FAILED, "mmap of the process group table");
  groups_ = {static_cast<std::atomic<pid_t>*>(memory), slot_count};
  auto [read_end, write_end] = create_pipe();
  pipe_ = std::move(write_end);
  process_id_ = fork();
  check_system_call(process_id_ >= 0, "fork of the watchdog");
  if (process_id_ == 0) run_watchdog(read_end.get(), groups_);
}

Watchdog::~Watchdog() {
  // If the watchdog has been reaped, its id may belong to another process by now.
  if (waitpid(process_id_, nullptr, WNOHANG) == 0) {
    kill(process_id_, SIGKILL);
    waitpid(process_id_, nullptr, 0);
  }
  munmap(groups_.data(), groups_.size_bytes());
}

}  // namespace talvik
