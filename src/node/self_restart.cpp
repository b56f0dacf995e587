#include "node/self_restart.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <filesystem>
#include <thread>

#include "base/log.h"
#include "base/program.h"
#include "base/version.h"
#include "runtime/node_log.h"

namespace talvik {
namespace {

constexpr const char* kRestartIdVariable = "TALVIK_RESTART_ID";
/// The checks of all nodes of a host run at once, beside the run.
constexpr int kCheckNiceness = 10;

uint64_t take_restart_id() {
  const char* text = std::getenv(kRestartIdVariable);
  const uint64_t id = text != nullptr ? std::strtoull(text, nullptr, 10) : 0;
  unsetenv(kRestartIdVariable);
  return id;
}

std::vector<int> list_descriptors() {
  std::vector<int> descriptors;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd"))
    descriptors.push_back(std::stoi(entry.path().filename()));
  // One was that of the iterator.
  std::erase_if(descriptors, [](int descriptor) { return fcntl(descriptor, F_GETFD) < 0; });
  return descriptors;
}

std::string check_program(const std::vector<std::string>& arguments,
                          const std::vector<std::string>& environment) try {
  setpriority(PRIO_PROCESS, 0, kCheckNiceness);  // Of this thread, and of its child.
  ProgramResult result = run_program(arguments, environment);
  if (result.has_succeeded) return {};
  result.output.erase(result.output.find_last_not_of('\n') + 1);
  std::ranges::replace(result.output, '\n', ' ');
  return fmt::format("{} has failed: {}", arguments.front(), result.output);
} catch (const std::system_error& error) {
  return error.what();
}

}  // namespace

SelfRestart::SelfRestart()
    : arguments_(read_own_arguments()),
      inherited_descriptors_(list_descriptors()),
      responder_(take_restart_id(), get_own_build(),
                 std::bind_front(&SelfRestart::start_check, this)) {
  environment_ = copy_environment();
  for (const int descriptor : {STDOUT_FILENO, STDERR_FILENO})
    output_copies_[descriptor] =
        FileDescriptor(fcntl(descriptor, F_DUPFD_CLOEXEC, STDERR_FILENO + 1));
}

std::future<std::string> SelfRestart::start_check(uint16_t cluster_version) const {
  std::vector<std::string> arguments = arguments_;
  arguments.push_back(fmt::format("{}={}", kCheckVersionOption, cluster_version));
  std::vector<std::string> environment = environment_;
  for (const auto& [name, value] : check_variables_)
    environment.push_back(fmt::format("{}={}", name, value));
  std::packaged_task<std::string()> task(std::bind_front(check_program, arguments, environment));
  std::future<std::string> error = task.get_future();
  // A check that hangs must not keep the node from stopping.
  std::thread(std::move(task)).detach();
  return error;
}

FileDescriptor SelfRestart::open_kept_file(const std::filesystem::path& path) {
  for (const int descriptor : inherited_descriptors_) {
    std::error_code ignored_error;
    if (equivalent(path, fmt::format("/proc/self/fd/{}", descriptor), ignored_error))
      return FileDescriptor(descriptor);
  }
  FileDescriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0644));
  check_system_call(static_cast<bool>(file), "open " + path.string());
  inherited_descriptors_.push_back(file.get());
  return file;
}

void SelfRestart::execute_if_accepted() {
  const uint64_t id = responder_.get_accepted_id();
  if (id == 0) return;
  spdlog::info("restarting as {}", arguments_.front());
  flush_node_log();
  environment_.push_back(fmt::format("{}={}", kRestartIdVariable, id));
  for (const auto& [descriptor, copy] : output_copies_) dup2(copy.get(), descriptor);
  // A plug-in may have left a socket or device open.
  for (const int descriptor : list_descriptors()) {
    const bool is_kept = std::ranges::count(inherited_descriptors_, descriptor) > 0;
    fcntl(descriptor, F_SETFD, is_kept ? 0 : FD_CLOEXEC);
  }
  execve(arguments_.front().c_str(), create_pointer_array(arguments_).data(),
         create_pointer_array(environment_).data());
  check_system_call(false, "execve " + arguments_.front());
}

}  // namespace talvik
