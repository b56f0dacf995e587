#include <nlohmann/json.hpp>

#include "cli/data_options.h"
#include "config/load.h"
#include "offline/audit/report.h"
#include "offline/transfer/durable_destination.h"
#include "offline/transfer/run_copy.h"
#include "service/control/client.h"

namespace talvik {
namespace {

constexpr Duration kPruneTimeout = 10s;

struct Arguments {
  RunOptions run;
  std::filesystem::path destination;
  bool prune = false;
  bool allow_lost_trigger_record = false;
};

void prune_run(const Arguments& arguments) {
  ControlClient client(load_config(arguments.run.data.cluster_file));
  for (const Command& command :
       create_prune_commands(arguments.destination, arguments.run.get_run())) {
    const CommandResult result = client.submit_command(command, kPruneTimeout);
    if (result.status != CommandResult::kCommitted) {
      throw std::runtime_error("the copy is verified, but pruning is not confirmed: " +
                               result.message);
    }
  }
  fmt::print("Run {} is pruned from the cluster.\n", arguments.run.get_run());
}

int copy_run(const Arguments& arguments) {
  if (arguments.prune) {
    const auto directories = list_cluster_directories(load_config(arguments.run.data.cluster_file));
    check_durable_destination(arguments.destination, directories);
    // An earlier copy may consist of symbolic links to the cluster's own files.
    std::error_code absent;
    for (const auto& entry :
         std::filesystem::recursive_directory_iterator(arguments.destination, absent)) {
      if (entry.is_symlink()) check_durable_destination(entry.path(), directories);
    }
  }
  const nlohmann::json report =
      copy_and_audit_run(arguments.run.open_source(), arguments.run.get_run(),
                         arguments.destination, arguments.allow_lost_trigger_record);
  fmt::print("{}", format_summary(report));
  if (!report["audit"]["ok"].get<bool>()) {
    throw std::runtime_error(
        fmt::format("the copy in {} fails the audit, so nothing is pruned; remove it to try again",
                    arguments.destination.string()));
  }
  if (arguments.prune) prune_run(arguments);
  return 0;
}

SubcommandAction define_copy(CLI::App& parser) {
  const auto arguments = std::make_shared<Arguments>();
  arguments->run.add_options(parser);
  parser
      .add_option("--to", arguments->destination, "A new directory, or an earlier copy of the run")
      ->required();
  parser.add_flag("--prune", arguments->prune, "Then delete the run's events from the cluster")
      ->needs("--config");
  add_lost_trigger_option(parser, arguments->allow_lost_trigger_record);
  return [arguments] { return copy_run(*arguments); };
}

const bool kRegistered = register_subcommand(
    "copy", "Copy a run off the cluster, audit the copy and optionally prune the run", define_copy);

}  // namespace
}  // namespace talvik
