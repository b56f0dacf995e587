#include "deploy/service.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/wait.h>
#include <unistd.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "config/load.h"
#include "deploy/cluster_driver.h"
#include "deploy/data_directory.h"

namespace talvik {
namespace {

/// The other hosts may start much later, so only an early exit of a node shows a failed start.
constexpr Duration kHostStartupTime = 1s;

Config load_service_config(const ServiceOptions& options) {
  std::vector<std::string> overrides = options.overrides;
  if (!options.data_directory.empty()) {
    // A JSON string is also a TOML string.
    const nlohmann::json path = std::filesystem::absolute(options.data_directory).string();
    overrides.push_back("cluster.data_directory=" + path.dump());
  }
  return load_config(options.file, overrides);
}

Deployment deploy_service(const Config& config, const ServiceOptions& options, Console& console) {
  if (needs_private_network(config)) {
    throw InputError(
        "[network], partition and throttle need a private network, which no operator could reach; "
        "use talvik run");
  }
  if (!config.faults.empty()) {
    console.print_message("only the fragment faults of [[fault]] apply; the rest need talvik run");
  }
  if (config.hosts.empty()) {
    if (!options.host.empty()) throw InputError("--host needs a file with [[host]] tables");
    return deploy_scenario(config, config.cluster.data_directory, PortChoice::kDefaultIfFree,
                           console);
  }
  const std::vector<HostConfig> hosts = find_hosts(config, options.host);
  if (!options.data_directory.empty() &&
      hosts.front().data_directory != config.cluster.data_directory) {
    throw InputError(fmt::format("--data conflicts with data_directory={} of host {}",
                                 hosts.front().data_directory.string(), hosts.front().address));
  }
  return deploy_hosts(config, options.file, hosts);
}

/// Releases the terminal or pipes of `talvik up`, then tells that process that the nodes are up.
void detach_supervisor(const Deployment& deployment, int ready_pipe) {
  const std::filesystem::path log_path = deployment.paths.log_directory / "launcher.log";
  const FileDescriptor log(open(log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
  const FileDescriptor null_device(open("/dev/null", O_RDONLY | O_CLOEXEC));
  check_system_call(log && null_device, "open " + log_path.string());
  dup2(null_device.get(), STDIN_FILENO);
  dup2(log.get(), STDOUT_FILENO);
  dup2(log.get(), STDERR_FILENO);
  check_system_call(write(ready_pipe, "", 1) == 1, "talvik up was interrupted");
}

/// `ready_pipe` is -1 in the foreground.
int run_supervisor(const Config& config, const ServiceOptions& options, int ready_pipe) {
  Console console;
  const Deployment deployment = deploy_service(config, options, console);
  const bool is_whole_cluster = deployment.nodes.size() == config.nodes.size();
  SignalReceiver signals;
  ClusterDriver driver(deployment, signals, console);
  driver.start_nodes();
  is_whole_cluster ? driver.wait_for_cluster() : driver.wait_for_nodes(kHostStartupTime);
  console.print_message("cluster file: " + deployment.paths.config_file.string());
  if (ready_pipe >= 0) detach_supervisor(deployment, ready_pipe);
  driver.supervise_until_interrupted();
  // Taking one host of many down must not end the run.
  if (is_whole_cluster) driver.finish_run();
  driver.stop_cluster();
  return 0;
}

std::filesystem::path find_service_directory(const ServiceOptions& options) {
  if (!options.data_directory.empty()) return options.data_directory;
  if (options.file.empty()) return ClusterConfig().data_directory;
  if (std::filesystem::is_directory(options.file)) return options.file;
  const Config config = load_service_config(options);
  return config.hosts.empty() ? config.cluster.data_directory
                              : find_hosts(config, options.host).front().data_directory;
}

}  // namespace

int start_service(const ServiceOptions& options) {
  const Config config = load_service_config(options);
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

int stop_service(const ServiceOptions& options) {
  const std::filesystem::path directory = find_service_directory(options);
  if (!std::filesystem::is_directory(directory)) {
    throw InputError(fmt::format("the data directory {} does not exist", directory.string()));
  }
  const std::optional<pid_t> supervisor = find_lock_holder(directory);
  if (!supervisor) {
    fmt::print("no cluster is running in {}\n", directory.string());
    return 0;
  }
  // F_GETLK gives 0 for a process in another PID namespace.
  if (*supervisor <= 0) throw InputError("the supervisor runs in another container or host");
  check_system_call(kill(*supervisor, SIGTERM) == 0, fmt::format("kill {}", *supervisor));
  while (find_lock_holder(directory) == supervisor) std::this_thread::sleep_for(10ms);
  fmt::print("stopped the cluster in {}\n", directory.string());
  return 0;
}

}  // namespace talvik
