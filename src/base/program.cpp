#include "base/program.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/auxv.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <fstream>

#include "base/system.h"

namespace talvik {
namespace {

constexpr size_t kMaxOutputSize = 4096;

}  // namespace

const std::string& get_installed_program() {
  static const std::string path = std::filesystem::absolute(
      reinterpret_cast<const char*>(getauxval(AT_EXECFN)));  // NOLINT(performance-no-int-to-ptr)
  return path;
}

std::vector<std::string> read_own_arguments() {
  std::vector<std::string> arguments;
  std::ifstream file("/proc/self/cmdline");
  for (std::string argument; std::getline(file, argument, '\0');) arguments.push_back(argument);
  check_system_call(!arguments.empty(), "read /proc/self/cmdline");
  arguments.front() = get_installed_program();
  return arguments;
}

std::vector<std::string> copy_environment() {
  std::vector<std::string> entries;
  for (char** entry = environ; *entry != nullptr; ++entry) entries.emplace_back(*entry);
  return entries;
}

std::vector<char*> create_pointer_array(const std::vector<std::string>& strings) {
  std::vector<char*> pointers(strings.size() + 1);
  std::ranges::transform(strings, pointers.begin(),
                         [](const std::string& text) { return const_cast<char*>(text.c_str()); });
  return pointers;
}

ProgramResult run_program(const std::vector<std::string>& arguments,
                          const std::vector<std::string>& environment) {
  std::array<int, 2> pipe_ends{};
  check_system_call(pipe2(pipe_ends.data(), O_CLOEXEC) == 0, "pipe2");
  FileDescriptor read_end(pipe_ends[0]);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, pipe_ends[1], STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, pipe_ends[1], STDERR_FILENO);
  // A copy of a socket would keep its port bound after this process has closed it.
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  pid_t child = 0;
  const int error =
      posix_spawn(&child, arguments.front().c_str(), &actions, nullptr,
                  create_pointer_array(arguments).data(), create_pointer_array(environment).data());
  posix_spawn_file_actions_destroy(&actions);
  close(pipe_ends[1]);
  if (error != 0) return {false, std::generic_category().message(error)};
  std::string output(kMaxOutputSize, '\0');
  size_t size = 0;
  for (ssize_t count = 0; (count = read(read_end.get(), &output[size], output.size() - size)) > 0;)
    size += count;
  read_end = FileDescriptor();
  int wait_status = -1;
  TEMP_FAILURE_RETRY(waitpid(child, &wait_status, 0));
  return {wait_status == 0, output.substr(0, size)};
}

}  // namespace talvik
