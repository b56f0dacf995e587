#include "deploy/child_process.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>
#include <fstream>

#include "base/program.h"
#include "base/shared_memory.h"

namespace talvik {
namespace {

constexpr int kExecFailureStatus = 127;
constexpr std::streamoff kLogTailBytes = 16384;

std::vector<std::string> merge_environment(const std::vector<std::string>& overrides) {
  std::vector<std::string> entries = overrides;
  for (char** inherited = environ; *inherited != nullptr; ++inherited) {
    const std::string_view entry = *inherited;
    const std::string_view prefix = entry.substr(0, entry.find('=') + 1);
    const auto has_prefix = [&](const std::string& other) { return other.starts_with(prefix); };
    if (std::ranges::none_of(overrides, has_prefix)) entries.emplace_back(entry);
  }
  return entries;
}

/// Async-signal-safe. The receiver of the signal is a property of an open file description, so each
/// child opens the pipe anew, and keeps it open across exec.
bool request_kill_on_close(const char* pipe_path) {
  const int descriptor =
      fcntl(open(pipe_path, O_RDONLY | O_CLOEXEC), F_DUPFD, kInheritedDescriptor + 1);
  return descriptor >= 0 && fcntl(descriptor, F_SETOWN, -getpid()) == 0 &&
         fcntl(descriptor, F_SETSIG, SIGKILL) == 0 && fcntl(descriptor, F_SETFL, O_ASYNC) == 0;
}

/// Async-signal-safe.
bool prepare_child(const SpawnOptions& options, int log_descriptor, const char* owner_pipe_path) {
  setpgid(0, 0);
  dup2(open("/dev/null", O_RDONLY | O_CLOEXEC), STDIN_FILENO);
  dup2(log_descriptor, STDOUT_FILENO);
  dup2(log_descriptor, STDERR_FILENO);
  if (options.prepare && !options.prepare()) return false;
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGHUP);  // A request to reload waits until the child can handle it.
  sigprocmask(SIG_SETMASK, &signals, nullptr);
  if (options.owner_pipe >= 0 && !request_kill_on_close(owner_pipe_path)) return false;
  return options.inherited_descriptor < 0 ||
         (dup2(options.inherited_descriptor, kInheritedDescriptor) >= 0 &&
          fcntl(kInheritedDescriptor, F_SETFD, 0) == 0);
}

}  // namespace

pid_t spawn_talvik(const SpawnOptions& options) {
  const std::string& executable = get_installed_program();
  std::vector<std::string> arguments = options.arguments;
  arguments.insert(arguments.begin(), executable);
  std::vector<std::string> environment = options.environment;
  if (options.inherited_descriptor >= 0) environment.emplace_back("LISTEN_FDS=1");
  environment = merge_environment(environment);
  const std::vector<char*> argument_pointers = create_pointer_array(arguments);
  const std::vector<char*> environment_pointers = create_pointer_array(environment);
  const FileDescriptor log(
      open(options.log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
  check_system_call(static_cast<bool>(log), "open " + options.log_path.string());

  const std::string owner_pipe_path = fmt::format("/proc/self/fd/{}", options.owner_pipe);
  const pid_t child = fork();
  check_system_call(child >= 0, "fork");
  if (child == 0) {
    if (prepare_child(options, log.get(), owner_pipe_path.c_str())) {
      execve(executable.c_str(), argument_pointers.data(), environment_pointers.data());
    }
    for (const char* text : {"cannot start the process: ", strerrordesc_np(errno), "\n"}) {
      if (write(STDERR_FILENO, text, std::strlen(text)) < 0) break;
    }
    _exit(kExecFailureStatus);
  }
  setpgid(child, child);  // In both processes, so that the group exists whichever runs first.
  return child;
}

std::pair<FileDescriptor, FileDescriptor> create_pipe() {
  std::array<int, 2> descriptors{};
  check_system_call(pipe2(descriptors.data(), O_CLOEXEC) == 0, "pipe2");
  return {FileDescriptor(descriptors[0]), FileDescriptor(descriptors[1])};
}

std::string describe_wait_status(int wait_status) {
  if (WIFEXITED(wait_status)) return fmt::format("exited with status {}", WEXITSTATUS(wait_status));
  return fmt::format("was ended by signal {} ({})", WTERMSIG(wait_status),
                     strsignal(WTERMSIG(wait_status)));
}

std::vector<std::string> read_last_lines(const std::filesystem::path& log_path) {
  std::ifstream file(log_path, std::ios::ate);
  file.seekg(std::max<std::streamoff>(0, file.tellg() - kLogTailBytes));
  std::vector<std::string> lines(1);
  for (std::string line; std::getline(file, line);) {
    if (!line.empty()) lines.push_back(line);
  }
  return lines;
}

}  // namespace talvik
