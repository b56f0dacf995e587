#include <fmt/core.h>

#include "cli/cluster_options.h"
#include "cli/subcommand.h"
#include "config/copied_directory.h"
#include "config/disk_label.h"
#include "config/load.h"
#include "deploy/data_directory.h"
#include "offline/transfer/remote_destination.h"
#include "transport/local_address.h"

namespace talvik {
namespace {

struct FormatOptions {
  ClusterOptions cluster;
  std::vector<std::string> selectors;
  bool renews = false;
  std::vector<std::string> destinations;
};

/// Returns the nodes of this machine that `selectors` name, and that have a disk.
std::vector<NodeId> select_local_disks(const Config& config,
                                       const std::vector<std::string>& selectors) {
  std::vector<NodeId> nodes;
  for (const std::string& selector : selectors) {
    const size_t previous_count = nodes.size();
    for (const NodeId node : select_nodes(config, parse_node_selector(selector))) {
      const auto settings = config.nodes.find(node);
      if (has_disk(node) && settings != config.nodes.end() &&
          is_local_address(settings->second.endpoint.host)) {
        nodes.push_back(node);
      }
    }
    if (nodes.size() == previous_count)
      throw InputError(
          fmt::format("{} is no trigger, storage or etcd node of this host", selector));
  }
  return nodes;
}

/// A --data that was moved, or that an earlier release has written, can be formatted too.
Config load_cluster(const ClusterOptions& options) {
  const std::filesystem::path& directory = options.get_data_directory();
  if (directory.empty()) return options.load_cluster();
  const std::filesystem::path path = get_cluster_file_path(directory);
  Config config = parse_recorded_config(read_text_file(path, "the cluster file"), path);
  if (!is_copied_directory(directory, config)) return config;
  for (auto& [node, settings] : config.nodes)
    settings.data_directory = directory / settings.data_directory.filename();
  return config;
}

int format_nodes(const FormatOptions& options) {
  if (options.selectors.empty())
    throw InputError("name the nodes to format, such as storage:1, or a --destination");
  const Config config = load_cluster(options.cluster);
  for (const NodeId node : select_local_disks(config, options.selectors)) {
    check_directory_user(config.nodes.at(node).data_directory);
    const bool is_new = format_disk(config, node, options.renews);
    fmt::print("{} {} for {}\n", config.nodes.at(node).data_directory.string(),
               is_new ? "is now formatted" : "was already formatted", format_node_id(node));
  }
  return 0;
}

int format_destinations(const std::vector<std::string>& paths) {
  for (const std::string& path : paths) {
    const DestinationId id = is_remote_url(path) ? RemoteDestination::format(path).get_id()
                                                 : format_destination(path).id;
    fmt::print("{} is formatted as the destination {}\n", path, format_destination_id(id));
  }
  return 0;
}

SubcommandAction define_format(CLI::App& parser) {
  const auto options = std::make_shared<FormatOptions>();
  parser.add_option("nodes", options->selectors,
                    "Nodes of this host whose disk is new, such as storage:1, etcd or trigger");
  options->cluster.add_to(parser);
  parser.add_flag("--renew", options->renews,
                  "Give a formatted directory a new disk id, and keep its files");
  parser
      .add_option("--destination", options->destinations,
                  "Instead, directories or root:// URLs to which `transfer` and `copy` may prune")
      ->excludes("nodes", "--renew");
  return [options] {
    return options->destinations.empty() ? format_nodes(*options)
                                         : format_destinations(options->destinations);
  };
}

const bool kRegistered = register_subcommand(
    "format", "Declare a directory as a node's new disk, or as a destination for pruning",
    define_format);

}  // namespace
}  // namespace talvik
