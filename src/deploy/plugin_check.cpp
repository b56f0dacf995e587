#include "deploy/plugin_check.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <climits>
#include <csignal>
#include <map>

#include "deploy/child_process.h"
#include "plugin/playback_source.h"
#include "plugin/plugin_source.h"
#include "plugin/trigger/loader.h"

namespace talvik {
namespace {

constexpr int kLoadTimeoutMs = 10'000;

using NodesByLibrary = std::map<std::filesystem::path, std::vector<NodeId>>;

/// Returns an empty path if `node` has no plug-in, or a built-in one.
std::filesystem::path get_library_path(const Config& config, NodeId node) {
  if (node.role == Role::kReadout) return get_source_plugin(config.fragments, node.index).library;
  return node.role == Role::kTrigger ? config.trigger.plugin : std::filesystem::path();
}

/// In the child process: writes the first defect to `result_pipe`, and then a null character.
[[noreturn]] void load_libraries(const Config& config, const std::vector<NodeId>& nodes,
                                 int result_pipe) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  const int null_device = open("/dev/null", O_RDWR);
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) dup2(null_device, stream);
  std::string defect;
  try {
    for (const NodeId node : nodes) {
      if (node.role == Role::kReadout) describe_source_plugin(config, node.index);
      if (node.role == Role::kTrigger) check_trigger_library(config.trigger);
    }
  } catch (const InputError& error) {
    defect = std::string_view(error.what()).substr(0, PIPE_BUF - 1);
  } catch (...) {
    _exit(EXIT_FAILURE);
  }
  _exit(write(result_pipe, defect.c_str(), defect.size() + 1) < 0 ? EXIT_FAILURE : EXIT_SUCCESS);
}

/// Loads the library that `nodes` share in a process of its own, because the dynamic loader reuses
/// the first dependency of each SONAME. Throws InputError for a defect. Returns false if the
/// process gives no result within `timeout_ms`, which is unlimited if negative.
bool check_library(const Config& config, const std::vector<NodeId>& nodes, int timeout_ms) {
  auto [read_end, write_end] = create_pipe();
  const pid_t child = fork();
  check_system_call(child >= 0, "fork");
  if (child == 0) load_libraries(config, nodes, write_end.get());
  write_end = FileDescriptor();
  std::array<char, PIPE_BUF + 1> defect{};
  pollfd result{.fd = read_end.get(), .events = POLLIN};
  const bool has_result =
      poll(&result, 1, timeout_ms) > 0 && read(result.fd, defect.data(), PIPE_BUF) > 0;
  kill(child, SIGKILL);
  waitpid(child, nullptr, 0);
  if (defect[0] != '\0') throw InputError(defect.data());
  return has_result;
}

}  // namespace

void check_node_plugins(const Config& config, const std::vector<NodeId>& nodes) {
  NodesByLibrary libraries;
  for (const NodeId node : nodes) {
    if (config.playback && node.role == Role::kReadout) create_playback_source(config, node.index);
    const std::filesystem::path path = get_library_path(config, node);
    if (path.empty()) continue;
    libraries[path].push_back(node);
    if (access(path.c_str(), R_OK) == 0) continue;
    const std::string cause = std::generic_category().message(errno);
    throw InputError(fmt::format("cannot read plug-in {}: {}", path.string(), cause));
  }
  for (const auto& [path, library_nodes] : libraries)
    check_library(config, library_nodes, kLoadTimeoutMs);
}

void check_cluster_plugins(const Config& config) {
  std::vector<NodeId> nodes{{Role::kTrigger, 0}};
  for (SourceId source = 0; source < config.cluster.readouts; ++source)
    nodes.push_back({Role::kReadout, source});
  check_plugins_strictly(config, nodes);
}

void check_plugins_strictly(const Config& config, const std::vector<NodeId>& nodes) {
  NodesByLibrary libraries;
  for (const NodeId node : nodes) libraries[get_library_path(config, node)].push_back(node);
  for (const auto& [path, library_nodes] : libraries) {
    if (check_library(config, library_nodes, /*timeout_ms=*/-1)) continue;
    throw std::runtime_error(
        fmt::format("the process that loads plug-in {} failed", path.string()));
  }
}

}  // namespace talvik
