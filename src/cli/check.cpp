#include <fmt/core.h>

#include <fstream>

#include "cli/subcommand.h"
#include "config/describe.h"
#include "config/load.h"
#include "deploy/deployment.h"
#include "deploy/plugin_check.h"
#include "deploy/resources.h"
#include "plugin/selection/menu_setup.h"

namespace talvik {
namespace {

struct CheckOptions {
  std::string file;
  std::vector<std::string> overrides;
  bool list_nodes = false;
};

/// The kernel exempts root from this list, but the service does not run as root.
void check_unprivileged_congestion_control(const Config& config) {
  const std::string& algorithm = config.tcp.congestion_control;
  std::ifstream file("/proc/sys/net/ipv4/tcp_allowed_congestion_control");
  if (algorithm.empty() || !file || list_local_nodes(config).empty()) return;
  for (std::string name; file >> name;) {
    if (name == algorithm) return;
  }
  const std::string message = fmt::format(
      "tcp.congestion_control={} needs root, because net.ipv4.tcp_allowed_congestion_control lacks "
      "it",
      algorithm);
  // The service runs only files with [[host]] tables, and root may run any other itself.
  if (!config.hosts.empty()) throw InputError(message);
  fmt::print(stderr, "warning: {}\n", message);
}

/// Loads each plug-in library, but creates no instance, so it touches no hardware.
void check_named_files(const Config& config) {
  check_cluster_plugins(config);
  if (config.playback) check_node_plugins(config, list_local_nodes(config));
  check_selection_library(config);
  check_network_requirements(config, list_local_nodes(config));
  check_unprivileged_congestion_control(config);
}

SubcommandAction define_check(CLI::App& parser) {
  auto options = std::make_shared<CheckOptions>();
  parser.add_option("file", options->file, "Scenario or cluster file")->required();
  parser.add_option("--set", options->overrides, "Override a key: TABLE.KEY=VALUE")
      ->allow_extra_args(false);
  parser.add_flag("--nodes", options->list_nodes, "List each node's address, ports and directory");
  return [options] {
    const Config config = load_config(options->file, options->overrides);
    check_named_files(config);
    fmt::print("{}", options->list_nodes ? describe_nodes(config) : describe_config(config));
    return 0;
  };
}

const bool kRegistered = register_subcommand(
    "check", "Validate a scenario or cluster file and print the resolved sizes", define_check);

}  // namespace
}  // namespace talvik
