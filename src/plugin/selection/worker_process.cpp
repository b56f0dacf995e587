#include "plugin/selection/worker_process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>

#include "plugin/plugin_library.h"

namespace talvik {
namespace {

constexpr const char* kWorkerName = "talvik-selection-worker";

/// Passes `descriptors` as the values of WorkerDescriptor, in order.
pid_t spawn_worker(std::vector<int> descriptors) {
  descriptors.push_back(open_worker_program());
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  // The copies have higher numbers, so no dup2 overwrites the input of a later one.
  std::vector<FileDescriptor> copies;
  int target = kSocketDescriptor;
  for (const int descriptor : descriptors) {
    copies.emplace_back(fcntl(descriptor, F_DUPFD_CLOEXEC, kEndDescriptor + 1));
    posix_spawn_file_actions_adddup2(&actions, copies.back().get(), target++);
  }
  posix_spawn_file_actions_addclosefrom_np(&actions, target);

  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t empty_mask;
  sigemptyset(&empty_mask);
  posix_spawnattr_setsigmask(&attributes, &empty_mask);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK);

  std::string program = get_private_file_path(kWorkerName);
  const std::string open_path = fmt::format("/proc/self/fd/{}", target - 1);
  const std::array<char*, 2> arguments{program.data(), nullptr};
  pid_t process_id = 0;
  const int error =
      posix_spawn(&process_id, open_path.c_str(), &actions, &attributes, arguments.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) throw std::system_error(error, std::generic_category(), "start " + program);
  return process_id;
}

}  // namespace

int open_worker_program() {
  static const FileDescriptor program = [] {
    const std::string path = get_private_file_path(kWorkerName);
    FileDescriptor file(open(path.c_str(), O_PATH | O_CLOEXEC));
    check_system_call(static_cast<bool>(file), "open " + path);
    return file;
  }();
  return program.get();
}

WorkerExit describe_wait_status(int status) {
  if (!WIFSIGNALED(status)) return {false, fmt::format("exit status {}", WEXITSTATUS(status))};
  const int signal_number = WTERMSIG(status);
  return {signal_number == SIGKILL || signal_number == SIGTERM || signal_number == SIGHUP,
          fmt::format("signal {} ({})", signal_number, strsignal(signal_number))};
}

WorkerProcess::WorkerProcess(const SealedLibrary& library, WorkerSetup setup,
                             std::vector<int> descriptors)
    : setup_file_(memfd_create("talvik-worker-setup", MFD_CLOEXEC)) {
  check_system_call(static_cast<bool>(setup_file_), "memfd_create");
  setup.library_path = library.get_path();
  setup.parent_process_id = getpid();
  replace_memory_file(setup_file_.get(), encode(setup));
  std::array<int, 2> sockets{};
  check_system_call(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, sockets.data()) == 0,
                    "socketpair");
  socket_ = FileDescriptor(sockets[0]);
  const FileDescriptor worker_socket(sockets[1]);
  check_system_call(fcntl(socket_.get(), F_SETFL, O_NONBLOCK) == 0, "fcntl");
  descriptors.insert(descriptors.begin(),
                     {worker_socket.get(), setup_file_.get(), library.get_descriptor()});
  process_id_ = spawn_worker(std::move(descriptors));
}

WorkerProcess::~WorkerProcess() {
  if (process_id_ != 0) reap_process();
}

bool WorkerProcess::read_messages(std::vector<WorkerMessage>& messages) {
  while (true) {
    WorkerMessage message;
    const ssize_t size = read(socket_.get(), &message, sizeof message);
    if (size != sizeof message) return size < 0 && (errno == EAGAIN || errno == EINTR);
    message.error.back() = '\0';
    messages.push_back(message);
  }
}

StartReport WorkerProcess::read_start_report() const {
  return decode<StartReport>(read_memory_file(setup_file_.get()))
      .value_or(StartReport{"the selection worker's report is malformed"});
}

WorkerProcess::Condition WorkerProcess::get_condition() const {
  siginfo_t status{};
  if (waitid(P_PID, process_id_, &status, WEXITED | WSTOPPED | WNOHANG | WNOWAIT) != 0) {
    return Condition::kExited;
  }
  if (status.si_pid == 0) return Condition::kRunning;
  return status.si_code == CLD_STOPPED ? Condition::kStopped : Condition::kExited;
}

// The status has no lines on memory once the main thread has left its address space.
bool WorkerProcess::is_exiting() const {
  std::ifstream status(fmt::format("/proc/{}/status", process_id_));
  bool has_memory = !status;
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("CoreDumping:") && line.ends_with('1')) return true;
    if (line.starts_with("ShdPnd:") &&
        (std::stoull(line.substr(line.size() - 4), nullptr, 16) >> (SIGKILL - 1) & 1) != 0)
      return true;
    has_memory |= line.starts_with("VmSize:");
  }
  return !has_memory;
}

void WorkerProcess::kill_process() const {
  if (process_id_ != 0) kill(process_id_, SIGKILL);
}

void WorkerProcess::request_exit(std::chrono::milliseconds timeout) const {
  shutdown(socket_.get(), SHUT_WR);
  pollfd request{socket_.get(), POLLRDHUP, 0};
  poll(&request, 1, static_cast<int>(timeout.count()));
}

WorkerExit WorkerProcess::reap_process() {
  kill_process();
  int status = 0;
  TEMP_FAILURE_RETRY(waitpid(process_id_, &status, 0));
  process_id_ = 0;
  return describe_wait_status(status);
}

StartReport WorkerProcess::wait_for_report(const std::filesystem::path& path, Duration timeout) {
  pollfd request{socket_.get(), POLLIN, 0};
  const int timeout_ms = static_cast<int>(std::min<int64_t>(timeout / 1ms, INT32_MAX));
  check_plugin_table(TEMP_FAILURE_RETRY(poll(&request, 1, timeout_ms)) > 0, path,
                     "it did not load within selection.create_timeout");
  std::vector<WorkerMessage> messages;
  std::ignore = read_messages(messages);
  if (messages.empty())
    check_plugin_table(false, path, "its process ended with " + reap_process().description);
  StartReport report = read_start_report();
  if (!report.error.empty()) throw InputError(report.error);
  return report;
}

SelectionDescription inspect_selection_library(const std::filesystem::path& path,
                                               Duration timeout) {
  return WorkerProcess(SealedLibrary(path), {.only_inspects = true}, {})
      .wait_for_report(path, timeout)
      .description;
}

}  // namespace talvik
