#include "offline/transfer/transfer.h"

#include <fmt/core.h>

#include "cli/data_options.h"
#include "config/load.h"
#include "config/membership.h"
#include "deploy/data_directory.h"
#include "offline/reader/pending_losses.h"
#include "offline/transfer/durable_destination.h"
#include "offline/transfer/remote_destination.h"
#include "service/control/client.h"

namespace talvik {
namespace {

constexpr Duration kCommandTimeout = 30s;
constexpr Duration kStatusTimeout = 10s;  ///< Outlasts a failover.
/// Added to the age at which a storage node closes a segment.
constexpr Duration kPublicationMargin = 15s;

struct Arguments {
  DataOptions data;
  TransferOptions transfer;
  std::vector<std::string> destinations;
  std::optional<RunNumber> run;
};

void check_committed(const Command& command, const CommandResult& result) {
  if (result.status == CommandResult::kCommitted) return;
  throw std::runtime_error(
      fmt::format("{} is not confirmed: {}", describe_command(command), result.message));
}

void submit_command(ControlClient& client, Command command) {
  command.user = "transfer";
  check_committed(command, client.submit_command(command, kCommandTimeout));
}

bool submit_deletion(ControlClient& client, Command command, const ReceiptCheck& check_receipt) {
  command.user = "transfer";
  const CommandResult result = client.submit_deletion(command, check_receipt, kCommandTimeout);
  if (result.status == CommandResult::kExpired) return false;
  check_committed(command, result);
  return true;
}

bool try_command(ControlClient& client, Command command) {
  command.user = "transfer";
  try {
    const CommandResult result = client.submit_command(command, kReportTimeout);
    if (result.status == CommandResult::kNotActive) return false;
    check_committed(command, result);
  } catch (const InputError& error) {
    // This user may read the data, but lacks the token for commands.
    if (!command.lost_blocks.empty()) {
      throw std::runtime_error(
          fmt::format("the ledger does not record that {}: {}", command.comment, error.what()));
    }
  }
  return true;
}

/// The TransferOptions::try_command of the stopped cluster in `directory`, which may be read-only.
bool keep_loss_report(const std::filesystem::path& directory, const Command& command) {
  try {
    for (const uint32_t block : command.lost_blocks)
      add_pending_loss(directory, command.run, block);
    for (const uint32_t block : command.recovered_blocks)
      remove_pending_loss(directory, command.run, block);
  } catch (const std::system_error& error) {
    fmt::print(stderr, "talvik: warning: the cluster does not know that run={} {}: {}\n",
               command.run, command.comment, error.what());
  }
  return true;
}

std::optional<uint64_t> get_committed_sequence(ControlClient& client) {
  const std::optional<ClusterStatus> status = client.get_status(kStatusTimeout);
  return status ? std::optional(status->sequence) : std::nullopt;
}

void set_members(TransferOptions& options, const Config& cluster) {
  options.has_cluster_file = true;
  options.cluster_directories = list_cluster_directories(cluster);
  options.retired_nodes = {cluster.retired_nodes.begin(), cluster.retired_nodes.end()};
}

/// For the data directory of a stopped cluster.
void read_members(TransferOptions& options, const std::filesystem::path& directory) {
  const std::filesystem::path path = get_cluster_file_path(directory);
  try {
    const Config cluster = parse_recorded_config(read_text_file(path, "the cluster file"), path);
    options.retired_nodes = cluster.retired_nodes;
    options.storage_node_count = cluster.cluster.storage_nodes;
  } catch (const InputError&) {
    // The configuration of the last run names the members.
  }
}

/// A TransferOptions::reload_members that follows the changes of a cluster file.
class MemberReloader {
 public:
  MemberReloader(std::filesystem::path path, Config cluster)
      : path_(std::move(path)), cluster_(std::move(cluster)) {}

  void operator()(Dataset& source, TransferOptions& options) {
    std::error_code error;
    const auto write_time = std::filesystem::last_write_time(path_, error);
    if (error || std::exchange(write_time_, write_time) == write_time) return;
    try {
      adopt_nodes(load_config(path_));
    } catch (const std::runtime_error& failure) {
      return options.print_error(
          fmt::format("the change of {} is ignored: {}", path_.string(), failure.what()));
    }
    source.storage_nodes = open_cluster_source(cluster_).storage_nodes;
    set_members(options, cluster_);
  }

 private:
  // A follower outlives restarts of the nodes, so it also accepts the changes that need one.
  void adopt_nodes(Config next) {
    if (next.cluster.storage_nodes < cluster_.cluster.storage_nodes) {
      throw InputError(fmt::format("cluster.storage_nodes cannot decrease from {} to {}",
                                   cluster_.cluster.storage_nodes, next.cluster.storage_nodes));
    }
    cluster_.cluster.storage_nodes = next.cluster.storage_nodes;
    for (auto& [node, settings] : next.nodes) cluster_.nodes[node] = std::move(settings);
    cluster_.retired_nodes = std::move(next.retired_nodes);
  }

  std::filesystem::path path_;
  Config cluster_;
  std::optional<std::filesystem::file_time_type> write_time_;
};

int run_transfer(Arguments arguments) {
  DataOptions& data = arguments.data;
  TransferOptions& options = arguments.transfer;
  for (const std::string& destination : arguments.destinations) {
    if (is_remote_url(destination)) {
      options.remote_urls.push_back(destination);
    } else {
      options.destinations.emplace_back(destination);
    }
  }
  if (options.destinations.empty()) {
    throw InputError(
        "a transfer to a URL also needs a directory, in which it writes and verifies the files "
        "before their upload");
  }
  if (arguments.run) options.first_run = options.last_run = *arguments.run;
  if (!data.directory.empty() && find_launcher(data.directory)) {
    data.cluster_file = get_cluster_file_path(data.directory);
  }
  std::optional<Config> cluster;
  std::optional<ControlClient> client;
  if (!data.cluster_file.empty()) {
    cluster = load_config(data.cluster_file);
    options.publication_timeout = cluster->storage.segment_max_age + kPublicationMargin;
    set_members(options, *cluster);
    options.reload_members = MemberReloader(data.cluster_file, *cluster);
    client.emplace(*cluster);
    options.try_command = [&](const Command& command) { return try_command(*client, command); };
    options.get_committed_sequence = [&] { return get_committed_sequence(*client); };
  } else if (data.directory.empty()) {
    throw InputError("expected --config CLUSTER_FILE or --data DIRECTORY");
  } else if (options.prune || options.follow) {
    throw InputError("--follow and --prune need a running cluster, or --config CLUSTER_FILE");
  } else {
    read_members(options, data.directory);
    options.try_command = std::bind_front(keep_loss_report, data.directory);
  }
  options.submit_command = [&](const Command& command) { submit_command(*client, command); };
  options.submit_deletion = [&](const Command& command, const ReceiptCheck& check_receipt) {
    return submit_deletion(*client, command, check_receipt);
  };
  options.print_error = [](const std::string& text) { fmt::print(stderr, "talvik: {}\n", text); };
  options.print_progress = [](const std::string& text) {
    fmt::print("{}\n", text);
    std::fflush(stdout);
  };
  return transfer_runs(data.open_nodes(), options) ? 0 : 1;
}

SubcommandAction define_transfer(CLI::App& parser) {
  const auto arguments = std::make_shared<Arguments>();
  TransferOptions& options = arguments->transfer;
  parser
      .add_option("destination", arguments->destinations,
                  "Directories and root:// URLs, each of which gets all files")
      ->required();
  parser.add_option("--config", arguments->data.cluster_file,
                    "Read from the running nodes of this cluster file");
  parser
      .add_option("--data", arguments->data.directory,
                  "The data directory of a cluster on this host")
      ->excludes("--config");
  parser.add_flag("--follow", options.follow,
                  "Wait for further luminosity blocks and runs, and repeat what fails");
  parser
      .add_option("--run", arguments->run, "Only this run. Default: every run that is not pruned")
      ->check(CLI::PositiveNumber);
  parser.add_option("--first-run", options.first_run, "Skip the runs before this one")
      ->check(CLI::PositiveNumber)
      ->excludes("--run");
  parser.add_option("--jobs", options.job_count, "Luminosity blocks in progress at a time")
      ->check(CLI::Range(1, 64))
      ->capture_default_str();
  parser.add_flag("--prune", options.prune,
                  "Delete each luminosity block from the cluster once it is verified");
  parser
      .add_flag("--redundant", options.is_redundant,
                "Declare that one destination survives the loss of a disk")
      ->needs("--prune");
  parser
      .add_flag("--drop-raw-data", options.drop_raw_data,
                "Also prune events whose streams keep only a part of them")
      ->needs("--prune");
  parser
      .add_flag("--retire", options.retire,
                "Also delete the ledger files and trigger record of each run but the last")
      ->needs("--prune");
  parser
      .add_flag("--allow-lost-events", options.allow_lost_events,
                "Omit and list the events that have no good copy")
      ->needs("--run")
      ->excludes("--follow");
  parser
      .add_option("--give-up", options.given_up,
                  "A storage:N that cannot answer whether it has a lost file; repeatable")
      ->allow_extra_args(false);
  parser
      .add_flag("--new-destination", options.is_new_destination,
                "Accept destinations that were replaced or emptied since the cluster used them")
      ->excludes("--follow");
  parser.add_flag("--allow-removed-files", options.allow_removed_files,
                  "Accept that files of pruned luminosity blocks have left the destinations");
  add_lost_trigger_option(parser, options.allow_lost_trigger_record);
  return [arguments] { return run_transfer(*arguments); };
}

const bool kRegistered = register_subcommand(
    "transfer", "Write one file per stream and luminosity block, and optionally prune them",
    define_transfer);

}  // namespace
}  // namespace talvik
