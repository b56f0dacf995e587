#include <fmt/core.h>

#include "base/expected_mount.h"
#include "cli/data_options.h"
#include "config/load.h"
#include "http/client.h"
#include "ledger/restoration.h"
#include "offline/transfer/log_restoration.h"
#include "wire/mount_messages.h"

namespace talvik {
namespace {

constexpr Duration kRequestTimeout = 10s;

struct Arguments {
  DataOptions data;
  std::vector<std::filesystem::path> etcd_directories;
};

/// No manager runs that could tell the storage nodes of `config` that they lack a mount.
void check_running_nodes(const Config& config, const LedgerState& state,
                         const std::vector<uint16_t>& indices) {
  for (const uint16_t index : indices) {
    const NodeId node{Role::kStorage, index};
    if (get_mount_points(state, node).empty()) continue;
    const httplib::Result result = send_http_request(config, node, "/v1/mounts", kRequestTimeout);
    const std::optional<MountReport> report = result && result->status == 200
                                                  ? decode<MountReport>(view_text(result->body))
                                                  : std::nullopt;
    if (!report) throw std::runtime_error(describe_http_failure(config, node, result));
    if (const auto mount_point = report->find_missing_mount_point(get_mount_points(state, node))) {
      throw std::runtime_error(
          fmt::format("{}: {}", format_node_id(node),
                      describe_missing_mount(*mount_point, config.nodes.at(node).data_directory)));
    }
  }
}

void check_mounted(const std::filesystem::path& directory) {
  if (const auto missing_mount = find_missing_mount((directory / "").parent_path()))
    throw std::runtime_error(*missing_mount);
}

/// If the cluster file in `directory` has one host and all storage nodes in `directory`, an absent
/// subdirectory is a lost disk. Adds those to `source` as empty nodes.
void add_lost_nodes(const std::filesystem::path& directory, Dataset& source) {
  Config config;
  try {
    config = load_config(directory / "cluster.toml");
  } catch (const std::runtime_error&) {
    return;  // restore_log refuses each absent node that it needs.
  }
  std::set<std::string> hosts;  // Another host may use the same path.
  std::map<uint16_t, NodeFilesPointer> nodes;
  for (const auto& [node, settings] : config.nodes) {
    if (config.retired_nodes.contains(node)) continue;
    hosts.insert(settings.endpoint.host);
    if (node.role != Role::kStorage) continue;
    std::error_code ignored_error;
    if (!equivalent(settings.data_directory.parent_path(), directory, ignored_error)) return;
    nodes[node.index] = open_node_directory(directory / get_node_directory_name(node), node.role);
  }
  if (hosts.size() == 1) source.storage_nodes.merge(nodes);
}

int run_restoration(const Arguments& arguments) {
  const DataOptions& data = arguments.data;
  DataSource source = data.open_nodes();
  // An absent disk may have the longest archive, or the log itself.
  std::ranges::for_each(arguments.etcd_directories, check_mounted);
  if (data.cluster_file.empty()) {
    add_lost_nodes(data.directory, source);
    for (const auto& [index, files] : source.storage_nodes)
      check_mounted(data.directory / get_node_directory_name({Role::kStorage, index}));
  }
  const auto check_state = [&](const LedgerState& state, const std::vector<uint16_t>& indices) {
    if (!data.cluster_file.empty())
      check_running_nodes(load_config(data.cluster_file), state, indices);
  };
  const LogRestoration result = restore_log(source, arguments.etcd_directories, check_state);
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
      .add_option("--to", arguments->etcd_directories,
                  "The data directories of the stopped etcd members on this host")
      ->required();
  return [arguments] { return run_restoration(*arguments); };
}

const bool kRegistered = register_subcommand(
    "restore-log", "Rebuild the outcome log from the storage archives after etcd lost every disk",
    define_restore_log);

}  // namespace
}  // namespace talvik
