#include "cli/subcommand.h"
#include "config/load.h"
#include "deploy/plugin_check.h"
#include "deploy/resources.h"
#include "node/buffer_file.h"
#include "node/run_node.h"
#include "node/running_settings.h"
#include "node/self_restart.h"
#include "plugin/plugin_table.h"
#include "runtime/node_log.h"
#include "testbed/faults/faulty_source.h"

namespace talvik {
namespace {

struct NodeOptions {
  std::string role;
  NodePaths paths;
  std::string log_path;
  std::string run_lock_path;
  uint16_t index = 0;
  bool has_fragment_faults = false;
  int create_error_status = 2;
  int stop_status = 0;
  std::optional<uint16_t> checked_version;
};

/// Throws unless this program could take over from the running process of `node`.
void check_restart(const Config& config, NodeId node, uint16_t cluster_version) {
  check_node(config, node, cluster_version);
  if (const char* running_settings = std::getenv(kRunningSettingsVariable))
    check_running_settings(config, node, running_settings);
  const std::vector<NodeId> nodes = list_hosted_nodes(config, node);
  // The ledger names the selection, so the library of the cluster file may be absent.
  if (node.role == Role::kManager || node.role == Role::kFilter)
    return check_network_requirements(config, nodes);
  check_node_requirements(config, nodes);
  check_plugins_strictly(config, nodes);
}

SubcommandAction define_node(CLI::App& parser) {
  auto options = std::make_shared<NodeOptions>();
  parser.add_option("role", options->role, "trigger, readout, manager, filter, storage or etcd")
      ->required();
  parser.add_option("--config", options->paths.config_file, "The cluster file")->required();
  parser.add_option("--id", options->index, "The index of the node within its role")->required();
  parser.add_option("--log", options->log_path,
                    "Log to this file, which rotates (default: stderr)");
  parser.add_option("--run-lock", options->run_lock_path,
                    "A file that a readout locks while a run needs its buffer");
  parser.add_option("--create-error-status", options->create_error_status,
                    "The exit status if a plug-in's create fails (default: 2)");
  parser.add_option("--stop-status", options->stop_status,
                    "The exit status after SIGINT or SIGTERM (default: 0)");
  parser.add_flag("--fragment-faults", options->has_fragment_faults,
                  "For tests: apply the file's [[fault]] actions on fragments");
  parser.add_option(kCheckVersionOption, options->checked_version,
                    "Only check that the node could start in a cluster of this version");
  return [options] {
    const std::optional<Role> role = parse_role(options->role);
    if (!role) throw InputError("unknown role: " + options->role);
    const Config config = load_config(options->paths.config_file);
    const NodeId node{*role, options->index};
    if (options->checked_version) {
      check_restart(config, node, *options->checked_version);
      return 0;
    }
    if (node.role == Role::kReadout) provide_buffer_file();
    SelfRestart restart;
    start_node_log(format_node_id(node), options->log_path);
    // A supervisor that is to stop would end a readout whose lock lapses in its restart.
    std::optional<FileLock> run_lock;
    if (!options->run_lock_path.empty())
      options->paths.run_lock = &run_lock.emplace(restart.open_kept_file(options->run_lock_path));
    options->paths.on_reload = [&](const Config& current) {
      restart.set_check_variable(kRunningSettingsVariable, format_running_settings(current, node));
    };
    if (config.nodes.contains(node)) options->paths.on_reload(config);
    try {
      run_node(config, node, options->paths, restart.get_responder(),
               options->has_fragment_faults ? add_fragment_faults : nullptr);
      restart.execute_if_accepted();
      return options->stop_status;
    } catch (const PluginCreateError& error) {
      report_fatal_error(error.what());
      return options->create_error_status;
    }
  };
}

const bool kRegistered = register_subcommand("node", "Run one process of a cluster", define_node);

}  // namespace
}  // namespace talvik
