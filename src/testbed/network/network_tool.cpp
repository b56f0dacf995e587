#include "testbed/network/network_tool.h"

#include <fmt/core.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include "base/paths.h"

namespace talvik {
namespace {

std::string find_program(const NetworkTool& tool) {
  if (const auto path = find_executable(tool.arguments.front())) return *path;
  throw std::runtime_error(fmt::format("a private network needs the program {}: install {}",
                                       tool.arguments.front(), tool.package));
}

FileDescriptor create_memory_file(const std::string& contents) {
  FileDescriptor file(memfd_create("network-tool", MFD_CLOEXEC));
  check_system_call(file && pwrite(file.get(), contents.data(), contents.size(), 0) >= 0,
                    "create a memory file");
  return file;
}

std::string read_memory_file(const FileDescriptor& file) {
  std::string contents(lseek(file.get(), 0, SEEK_END), '\0');
  check_system_call(pread(file.get(), contents.data(), contents.size(), 0) >= 0, "pread");
  return contents;
}

/// Returns the wait status.
int run_program(NetworkTool& tool, const FileDescriptor& input, const FileDescriptor& output) {
  const std::string path = find_program(tool);
  std::vector<char*> arguments;
  for (std::string& argument : tool.arguments) arguments.push_back(argument.data());
  arguments.push_back(nullptr);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, input.get(), STDIN_FILENO);
  posix_spawn_file_actions_adddup2(&actions, output.get(), STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, output.get(), STDERR_FILENO);
  pid_t process = 0;
  errno = posix_spawn(&process, path.c_str(), &actions, nullptr, arguments.data(), environ);
  const bool started = errno == 0;
  posix_spawn_file_actions_destroy(&actions);
  check_system_call(started, "start " + path);
  int status = 0;
  check_system_call(TEMP_FAILURE_RETRY(waitpid(process, &status, 0)) == process, "waitpid");
  return status;
}

}  // namespace

std::string run_network_tool(const NetworkNamespace& network_namespace, NetworkTool tool,
                             const std::string& input, std::string_view feature) {
  const FileDescriptor output_file = create_memory_file("");
  int status = 0;
  network_namespace.run_inside(
      [&] { status = run_program(tool, create_memory_file(input), output_file); });
  std::string output = read_memory_file(output_file);
  if (status != 0) {
    throw std::runtime_error(fmt::format("the scenario needs {} in the kernel, but {} failed: {}",
                                         feature, tool.arguments.front(), output));
  }
  return output;
}

}  // namespace talvik
