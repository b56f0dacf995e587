#include <fmt/core.h>

#include "cli/data_options.h"
#include "config/disk_label.h"
#include "config/load.h"
#include "deploy/data_directory.h"
#include "http/client.h"
#include "ledger/restoration.h"
#include "offline/restoration/log_restoration.h"

namespace talvik {
namespace {

constexpr Duration kRequestTimeout = 10s;

struct Arguments {
  DataOptions data;
  RestorationOptions restoration;
};

/// A short archive does not know the nodes that were added later, so the cluster file is required.
Config read_cluster_file(const DataOptions& data) {
  if (!data.cluster_file.empty()) return load_config(data.cluster_file);
  const std::filesystem::path path = get_cluster_file_path(data.directory);
  return parse_recorded_config(
      read_text_file(path, "the current cluster file, which lists the storage nodes"), path);
}

uint64_t read_disk_id(const DataOptions& data, const Config& cluster, NodeId node) {
  if (data.cluster_file.empty())
    return read_disk_label(data.directory / get_node_directory_name(node))
        .value_or(DiskLabel{})
        .disk_id;
  const httplib::Result result = send_http_request(cluster, node, "/v1/disk", kRequestTimeout);
  const auto id =
      result && result->status == 200 ? decode<uint64_t>(view_text(result->body)) : std::nullopt;
  if (!id) throw std::runtime_error(describe_http_failure(cluster, node, result));
  return *id;
}

int run_restoration(Arguments arguments) {
  const DataSource source = arguments.data.open_nodes();
  const Config cluster = read_cluster_file(arguments.data);
  arguments.restoration.storage_node_count = cluster.cluster.storage_nodes;
  arguments.restoration.retired_nodes = cluster.retired_nodes;
  arguments.restoration.read_disk_id = [&](NodeId node) {
    return read_disk_id(arguments.data, cluster, node);
  };
  const LogRestoration result = restore_log(source, arguments.restoration);
  fmt::print("The log is restored up to sequence={}. Restart every node of the cluster.\n",
             result.position.sequence);
  if (result.open_run != 0) {
    fmt::print(
        "Run {} was open. Its outcomes that were committed but not yet archived are lost, and "
        "those events will be stored as incomplete. Each storage node keeps those that it had "
        "already stored in its directory {}.\n",
        result.open_run, kUnrecordedDirectory);
  }
  return 0;
}

SubcommandAction define_restore_log(CLI::App& parser) {
  const auto arguments = std::make_shared<Arguments>();
  arguments->data.add_options(parser);
  parser
      .add_option("--to", arguments->restoration.etcd_directories,
                  "The data directories of the stopped etcd members on this host")
      ->required();
  parser
      .add_option("--give-up", arguments->restoration.given_up,
                  "Lose the commits that only this storage:N or etcd directory has; repeatable")
      ->allow_extra_args(false);
  return [arguments] { return run_restoration(*arguments); };
}

const bool kRegistered = register_subcommand(
    "restore-log", "Rebuild the outcome log from the storage archives after etcd lost every disk",
    define_restore_log);

}  // namespace
}  // namespace talvik
