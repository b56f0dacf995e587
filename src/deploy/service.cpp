#include "deploy/service.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/wait.h>
#include <unistd.h>

#include <future>
#include <nlohmann/json.hpp>
#include <thread>

#include "config/disk_label.h"
#include "config/load.h"
#include "deploy/data_directory.h"
#include "deploy/handover.h"
#include "deploy/supervisor.h"
#include "transport/local_address.h"

namespace talvik {
namespace {

constexpr Duration kAddressRetryInterval = 1s;

/// At boot, a service may start before its address is configured or its name resolves.
void wait_for_address(const Config& config, const std::string& name, Console& console) {
  const std::vector<HostConfig> hosts = name.empty() ? config.hosts : find_hosts(config, name);
  const auto has_address = [&] {
    return std::ranges::any_of(hosts, is_local_address, &HostConfig::address);
  };
  if (has_address()) return;
  console.print_message(fmt::format("waiting until this machine has the address {}",
                                    name.empty() ? "of a [[host]] table" : name));
  while (!has_address()) std::this_thread::sleep_for(kAddressRetryInterval);
}

Deployment deploy_service(const Config& config, const ServiceOptions& options, Console& console) {
  if (config.hosts.empty()) {
    if (!options.host.empty()) throw InputError("--host needs a file with [[host]] tables");
    return deploy_scenario(config, config.cluster.data_directory, {.prefers_default_ports = true},
                           console);
  }
  if (options.foreground) wait_for_address(config, options.host, console);
  const std::vector<HostConfig> hosts = find_hosts(config, options.host);
  if (!options.data_directory.empty() &&
      hosts.front().data_directory != config.cluster.data_directory) {
    throw InputError(fmt::format("--data conflicts with data_directory={} of host {}",
                                 hosts.front().data_directory.string(), hosts.front().address));
  }
  if (options.host.empty()) format_new_local_cluster(config);
  return deploy_hosts(config, options.file, hosts);
}

/// Releases the terminal or pipes of `talvik up`, then tells that process that the nodes are up.
void detach_supervisor(const Deployment& deployment, Console& console, int ready_pipe) {
  const std::filesystem::path log_path =
      prepare_log_file(get_log_directory(deployment.data_directory) / "launcher.log", console);
  const FileDescriptor log(open(log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
  const FileDescriptor null_device(open("/dev/null", O_RDONLY | O_CLOEXEC));
  check_system_call(log && null_device, "open " + log_path.string());
  dup2(null_device.get(), STDIN_FILENO);
  dup2(log.get(), STDOUT_FILENO);
  dup2(log.get(), STDERR_FILENO);
  // The nodes stay up even then, because a run may have begun.
  if (write(ready_pipe, "", 1) != 1) fmt::print(stderr, "talvik up was interrupted\n");
}

/// Returns the result of `supervise`, after the start of the nodes.
int keep_nodes_on_failure(Console& console, const std::function<int()>& supervise) try {
  return supervise();
} catch (const Interrupted&) {
  throw;
} catch (const std::exception& error) {
  // The destructors would end the readouts. The watchdog keeps those that a run needs.
  console.print_message(fmt::format("the supervisor has failed: {}", error.what()));
  _exit(1);
}

/// `ready_pipe` is -1 in the foreground.
int run_supervisor(const Config& config, const ServiceOptions& options, int ready_pipe) {
  Console console;
  Deployment deployment = deploy_service(config, options, console);
  if (options.formats_disks) format_disks(deployment.config, deployment.nodes);
  deployment.applies_fragment_faults = options.applies_fragment_faults;
  deployment.is_service = true;
  Supervisor supervisor(config, options, deployment, console);
  supervisor.start_nodes();
  console.print_message("cluster file: " +
                        get_cluster_file_path(deployment.data_directory).string());
  return keep_nodes_on_failure(console, [&] {
    if (ready_pipe >= 0) detach_supervisor(deployment, console, ready_pipe);
    return supervisor.supervise_nodes();
  });
}

/// Returns at least one. The tables of one machine may have one supervisor, or one each. Those
/// with readouts come first, because only they can refuse a stop.
std::vector<std::filesystem::path> list_service_directories(const ServiceOptions& options) {
  if (!options.data_directory.empty()) return {options.data_directory};
  if (options.file.empty()) return {ClusterConfig().data_directory};
  if (std::filesystem::is_directory(options.file)) return {options.file};
  const Config config = load_service_config(options);
  if (config.hosts.empty()) return {config.cluster.data_directory};
  std::vector<std::filesystem::path> directories;
  std::vector<HostConfig> hosts = find_hosts(config, options.host);
  std::stable_partition(hosts.begin(), hosts.end(), [&](const HostConfig& host) {
    return std::ranges::any_of(host.nodes, [&](const NodeSelector& selector) {
      return std::ranges::count(select_nodes(config, selector), Role::kReadout, &NodeId::role) > 0;
    });
  });
  for (const HostConfig& host : hosts) {
    if (std::ranges::count(directories, host.data_directory) == 0)
      directories.push_back(host.data_directory);
  }
  // A table that was never started has no directory. If none has one, the path is wrong.
  const auto is_absent = [](const auto& path) { return !std::filesystem::is_directory(path); };
  if (!std::ranges::all_of(directories, is_absent)) std::erase_if(directories, is_absent);
  return directories;
}

std::optional<pid_t> find_supervisor(const std::filesystem::path& directory) {
  if (!std::filesystem::is_directory(directory)) {
    throw InputError(fmt::format("the data directory {} does not exist", directory.string()));
  }
  const std::optional<pid_t> supervisor = find_launcher(directory);
  if (supervisor && *supervisor <= 0)
    throw InputError("the supervisor runs in another container or host");
  return supervisor ? supervisor : find_hidden_launcher(directory);
}

int stop_supervisor(pid_t supervisor, const std::filesystem::path& directory,
                    const ServiceOptions& options) {
  const std::optional<int> exit_status =
      submit_request(supervisor, {.force = options.force, .timeout = options.timeout});
  if (exit_status) return *exit_status;
  // `talvik run` takes no requests; it drains on SIGTERM and prints its own result.
  check_system_call(kill(supervisor, SIGTERM) == 0, fmt::format("kill {}", supervisor));
  while (find_supervisor(directory) == supervisor) std::this_thread::sleep_for(10ms);
  throw std::runtime_error(
      fmt::format("process {} has ended, but only its own output tells whether it drained the "
                  "cluster: it is no `talvik up` of this release",
                  supervisor));
}

}  // namespace

Config load_service_config(const ServiceOptions& options) {
  std::vector<std::string> overrides = options.overrides;
  if (!options.data_directory.empty()) {
    // A JSON string is also a TOML string.
    const nlohmann::json path = std::filesystem::absolute(options.data_directory).string();
    overrides.push_back("cluster.data_directory=" + path.dump());
  }
  return load_config(options.file, overrides);
}

int start_service(const Config& config, const ServiceOptions& options) {
  if (options.foreground) return run_supervisor(config, options, -1);
  auto [read_end, write_end] = create_pipe();
  const pid_t supervisor = fork();
  check_system_call(supervisor >= 0, "fork of the supervisor");
  if (supervisor == 0) {
    read_end = FileDescriptor();
    setsid();
    return run_supervisor(config, options, write_end.get());
  }
  write_end = FileDescriptor();
  char byte = 0;
  if (read(read_end.get(), &byte, 1) == 1) return 0;
  int wait_status = 0;
  const bool has_exited = waitpid(supervisor, &wait_status, 0) > 0 && WIFEXITED(wait_status);
  return has_exited ? WEXITSTATUS(wait_status) : 1;
}

std::optional<int> resume_service(ServiceOptions options) {
  auto state = take_handover();
  if (!state) return std::nullopt;
  const SupervisorHandover& handover = state->second;
  options.file = handover.file;
  options.overrides = handover.overrides;
  Console console;
  Supervisor supervisor(parse_recorded_config(handover.source_text, handover.file), options,
                        state->first, console, SupervisorListener(handover.listener_descriptor));
  supervisor.adopt_nodes();
  return keep_nodes_on_failure(console, [&] { return supervisor.supervise_nodes(); });
}

int reload_service(const ServiceOptions& options) {
  const std::vector<std::filesystem::path> directories = list_service_directories(options);
  SupervisorRequest request{.kind = SupervisorRequest::kReload,
                            .timeout = options.timeout,
                            .overrides = options.overrides};
  if (!options.file.empty() && !std::filesystem::is_directory(options.file))
    request.file = std::filesystem::absolute(options.file);
  // Each supervisor may wait until the others have reloaded the file.
  std::vector<std::future<std::optional<int>>> results;
  for (const std::filesystem::path& directory : directories) {
    if (const std::optional<pid_t> supervisor = find_supervisor(directory))
      results.push_back(std::async(std::launch::async, submit_request, *supervisor, request));
  }
  std::optional<int> exit_status;
  for (auto& result : results) exit_status = std::max(exit_status, result.get());
  if (exit_status) return *exit_status;
  throw std::runtime_error(
      fmt::format("no `talvik up` is running in {}", directories.front().string()));
}

int stop_service(const ServiceOptions& options) {
  const std::vector<std::filesystem::path> directories = list_service_directories(options);
  std::vector<std::filesystem::path> unsupervised_directories;
  int exit_status = 0;
  for (const std::filesystem::path& directory : directories) {
    const std::optional<pid_t> supervisor = find_supervisor(directory);
    if (!supervisor) {
      unsupervised_directories.push_back(directory);
      continue;
    }
    const int result = stop_supervisor(*supervisor, directory, options);
    // The readouts of a supervisor that has refused need the nodes of the others.
    if (result != 0 && !options.force && find_supervisor(directory) == supervisor) return result;
    exit_status = std::max(exit_status, result);
  }
  std::ranges::for_each(unsupervised_directories, check_no_running_node);
  if (unsupervised_directories == directories)
    fmt::print("no cluster is running in {}\n", directories.front().string());
  return exit_status;
}

}  // namespace talvik
