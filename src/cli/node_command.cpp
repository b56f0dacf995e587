#include "cli/subcommand.h"
#include "config/load.h"
#include "node/run_node.h"
#include "plugin/plugin_table.h"
#include "runtime/node_log.h"
#include "testbed/faults/faulty_source.h"

namespace talvik {
namespace {

struct NodeOptions {
  std::string role;
  NodePaths paths;
  std::string log_path;
  uint16_t index = 0;
  bool has_fragment_faults = false;
  int create_error_status = 2;
};

SubcommandAction define_node(CLI::App& parser) {
  auto options = std::make_shared<NodeOptions>();
  parser
      .add_option("role", options->role,
                  "trigger, readout, manager, filter, storage, etcd or aggregator")
      ->required();
  parser.add_option("--config", options->paths.config_file, "The cluster file")->required();
  parser.add_option("--id", options->index, "The index of the node within its role")->required();
  parser.add_option("--log", options->log_path,
                    "Log to this file, which rotates (default: stderr)");
  parser.add_option("--run-lock", options->paths.run_lock,
                    "A file that a readout locks while a run needs its buffer");
  parser.add_option("--create-error-status", options->create_error_status,
                    "The exit status if a plug-in's create fails (default: 2)");
  parser.add_flag("--fragment-faults", options->has_fragment_faults,
                  "For tests: apply the file's [[fault]] actions on fragments");
  return [options] {
    const std::optional<Role> role = parse_role(options->role);
    if (!role) throw InputError("unknown role: " + options->role);
    const Config config = load_config(options->paths.config_file);
    const NodeId node{*role, options->index};
    start_node_log(format_node_id(node), options->log_path);
    try {
      return run_node(config, node, options->paths,
                      options->has_fragment_faults ? add_fragment_faults : nullptr);
    } catch (const PluginCreateError& error) {
      report_fatal_error(error.what());
      return options->create_error_status;
    }
  };
}

const bool kRegistered = register_subcommand("node", "Run one process of a cluster", define_node);

}  // namespace
}  // namespace talvik
