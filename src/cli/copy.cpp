#include <nlohmann/json.hpp>

#include "cli/data_options.h"
#include "config/load.h"
#include "offline/audit/report.h"
#include "offline/transfer/destination.h"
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

/// `files` are the stamps of the copy from before its audit.
void prune_run(const Arguments& arguments, const Destination& parent,
               const std::vector<FileStamp>& files) {
  ControlClient client(load_config(arguments.run.data.cluster_file));
  const auto commands = create_prune_commands(arguments.destination, arguments.run.get_run());
  const auto check_receipt = [&]() -> std::optional<Time> {
    parent.check_identity();
    if (!std::ranges::all_of(files, &FileStamp::is_current)) return std::nullopt;
    return get_monotonic_time() + kReceiptLifetime;
  };
  for (const Command& command : commands) {
    const CommandResult result = command.is_deletion()
                                     ? client.submit_deletion(command, check_receipt, kPruneTimeout)
                                     : client.submit_command(command, kPruneTimeout);
    if (result.status != CommandResult::kCommitted) {
      throw std::runtime_error("the copy is verified, but pruning is not confirmed: " +
                               result.message);
    }
  }
  fmt::print("Run {} is pruned from the cluster.\n", arguments.run.get_run());
}

int copy_run(const Arguments& arguments) {
  std::optional<Destination> parent;
  if (arguments.prune) {
    const auto directories = list_cluster_directories(load_config(arguments.run.data.cluster_file));
    std::vector<std::filesystem::path> paths = {arguments.destination};
    // An earlier copy may consist of symbolic links to the cluster's own files.
    std::error_code absent;
    for (const auto& entry :
         std::filesystem::recursive_directory_iterator(arguments.destination, absent)) {
      if (entry.is_symlink()) paths.push_back(entry.path());
    }
    check_durable_destinations(paths, directories);
    parent = open_parent_destination(
        arguments.destination, Ledger(arguments.run.open_source()).get_summary().destinations);
  }
  std::vector<FileStamp> files;
  const nlohmann::json report =
      copy_and_audit_run(arguments.run.open_source(), arguments.run.get_run(),
                         arguments.destination, arguments.allow_lost_trigger_record, &files);
  fmt::print("{}", format_summary(report));
  if (!report["audit"]["ok"].get<bool>()) {
    throw std::runtime_error(
        fmt::format("the copy in {} fails the audit, so nothing is pruned; remove it to try again",
                    arguments.destination.string()));
  }
  if (parent) prune_run(arguments, *parent, files);
  return 0;
}

SubcommandAction define_copy(CLI::App& parser) {
  const auto arguments = std::make_shared<Arguments>();
  arguments->run.add_options(parser);
  parser
      .add_option("--to", arguments->destination, "A new directory, or an earlier copy of the run")
      ->required();
  parser
      .add_flag(
          "--prune", arguments->prune,
          "Then delete the run's events from the cluster. The parent of --to must be formatted")
      ->needs("--config");
  add_lost_trigger_option(parser, arguments->allow_lost_trigger_record);
  return [arguments] { return copy_run(*arguments); };
}

const bool kRegistered = register_subcommand(
    "copy", "Copy a run off the cluster, audit the copy and optionally prune the run", define_copy);

}  // namespace
}  // namespace talvik
