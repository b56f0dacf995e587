#include "plugin/worker_process.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "plugin/task_ring.h"

namespace talvik {
namespace {

/// Passes `descriptors` as the values of WorkerDescriptor, in order.
pid_t spawn_worker(const std::array<int, 3>& descriptors) {
  constexpr int kFirstUnusedDescriptor = kControlMemoryDescriptor + 1;
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  // The copies have higher numbers, so no dup2 overwrites the input of a later one.
  std::vector<FileDescriptor> copies;
  int target = kNotificationDescriptor;
  for (const int descriptor : descriptors) {
    copies.emplace_back(fcntl(descriptor, F_DUPFD_CLOEXEC, kFirstUnusedDescriptor));
    posix_spawn_file_actions_adddup2(&actions, copies.back().get(), target++);
  }
  posix_spawn_file_actions_addclosefrom_np(&actions, kFirstUnusedDescriptor);

  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t empty_mask;
  sigemptyset(&empty_mask);
  posix_spawnattr_setsigmask(&attributes, &empty_mask);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK);

  std::string program = get_private_file_path("talvik-selection-worker");
  const std::array<char*, 2> arguments{program.data(), nullptr};
  pid_t process_id = 0;
  const int error =
      posix_spawn(&process_id, program.c_str(), &actions, &attributes, arguments.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) throw std::system_error(error, std::generic_category(), "start " + program);
  return process_id;
}

}  // namespace

WorkerProcess::WorkerProcess(int event_memory_descriptor, int control_memory_descriptor) {
  std::array<int, 2> sockets{};
  check_system_call(
      socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0, sockets.data()) == 0,
      "socketpair");
  socket_ = FileDescriptor(sockets[0]);
  const FileDescriptor worker_socket(sockets[1]);
  process_id_ =
      spawn_worker({worker_socket.get(), event_memory_descriptor, control_memory_descriptor});
}

WorkerProcess::~WorkerProcess() {
  if (process_id_ != 0) reap_process();
}

bool WorkerProcess::read_notifications() {
  std::array<char, 256> buffer{};
  const ssize_t size = read(socket_.get(), buffer.data(), buffer.size());
  ready_ |= size > 0;
  return size > 0 || (size < 0 && (errno == EAGAIN || errno == EINTR));
}

WorkerProcess::Condition WorkerProcess::get_condition() const {
  siginfo_t status{};
  if (waitid(P_PID, process_id_, &status, WEXITED | WSTOPPED | WNOHANG | WNOWAIT) != 0) {
    return Condition::kExited;
  }
  if (status.si_pid == 0) return Condition::kRunning;
  return status.si_code == CLD_STOPPED ? Condition::kStopped : Condition::kExited;
}

void WorkerProcess::kill_process() const { kill(process_id_, SIGKILL); }

WorkerExit WorkerProcess::reap_process() {
  kill_process();
  int status = 0;
  while (waitpid(process_id_, &status, 0) < 0 && errno == EINTR) {
  }
  process_id_ = 0;
  if (!WIFSIGNALED(status)) return {false, fmt::format("exit status {}", WEXITSTATUS(status))};
  const int signal_number = WTERMSIG(status);
  return {signal_number == SIGKILL || signal_number == SIGTERM || signal_number == SIGHUP,
          fmt::format("signal {} ({})", signal_number, strsignal(signal_number))};
}

}  // namespace talvik
