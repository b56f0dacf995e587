#include "deploy/deployment.h"

#include <fmt/core.h>

#include <algorithm>

#include "config/disk_label.h"
#include "config/membership.h"
#include "deploy/data_directory.h"
#include "deploy/resources.h"
#include "transport/local_address.h"

namespace talvik {
namespace {

constexpr Duration kStallMargin = 30s;

void check_ports(const Deployment& deployment) {
  for (const NodeId node : deployment.nodes) {
    check_node_ports(node, deployment.config.nodes.at(node));
  }
}

/// A continued cluster keeps its ports if they are free, so that its console keeps its address.
uint16_t choose_base_port(const Config& scenario, const std::optional<Config>& previous,
                          bool prefers_default, Deployment& deployment) {
  if (scenario.cluster.base_port != ClusterConfig().base_port) return scenario.cluster.base_port;
  std::optional<uint16_t> preferred_port;
  if (prefers_default) preferred_port = scenario.cluster.base_port;
  if (previous) preferred_port = previous->cluster.base_port;
  return deployment.ports.emplace(count_ports(scenario), preferred_port).get_first_port();
}

std::vector<NodeId> list_host_nodes(const Config& cluster, const std::vector<HostConfig>& hosts) {
  std::vector<NodeId> nodes;
  for (const HostConfig& host : hosts) {
    for (const NodeSelector& selector : host.nodes) {
      std::ranges::copy_if(select_nodes(cluster, selector), std::back_inserter(nodes),
                           [&](NodeId node) { return !cluster.retired_nodes.contains(node); });
    }
  }
  return nodes;
}

/// For a cluster that the launcher has placed: a node that `previous` lacks has never had a disk.
void format_added_nodes(const Config& config, const Config* previous) {
  std::vector<NodeId> nodes = list_nodes(config);
  if (previous != nullptr)
    std::erase_if(nodes, [&](NodeId node) { return previous->nodes.contains(node); });
  format_disks(config, nodes);
}

/// True if `file` is the one that the nodes of `directory` read.
bool is_cluster_file(const std::filesystem::path& file, const std::filesystem::path& directory) {
  std::error_code ignored_error;
  return std::filesystem::equivalent(file, get_cluster_file_path(directory), ignored_error);
}

}  // namespace

Duration get_stall_timeout(const Config& config) {
  return kStallMargin + config.manager.source_timeout + config.storage.timeout +
         config.selection.timeout;
}

Deployment deploy_scenario(const Config& scenario, const std::filesystem::path& data_directory,
                           const PlacementOptions& options, Console& console) {
  Deployment deployment{.nodes = list_nodes(scenario),
                        .data_directory = std::filesystem::absolute(data_directory)};
  const std::filesystem::path& directory = deployment.data_directory;
  const HostLimits limits = acquire_host_limits();
  LocalDeployment placement{.data_directory = directory,
                            .total_buffer_limit = get_total_buffer_limit(limits),
                            .get_address = options.get_address,
                            .total_resident_limit = get_total_resident_limit(limits)};
  const Config preview = resolve_local_cluster(scenario, placement);
  check_resources(preview, deployment.nodes, limits);
  check_node_requirements(preview, deployment.nodes);

  deployment.lock = lock_data_directory(directory);
  const std::optional<Config> previous = read_previous_cluster(directory, scenario);
  if (previous) check_local_cluster(directory, *previous);
  if (previous && options.check_continuation) options.check_continuation();
  placement.cluster_name =
      previous ? previous->cluster.name
               : fmt::format("{}-{:08x}", scenario.cluster.name, draw_system_random() >> 32);
  placement.base_port =
      choose_base_port(scenario, previous, options.prefers_default_ports, deployment);
  deployment.placement = placement;
  deployment.config = resolve_local_cluster(scenario, placement);
  check_ports(deployment);
  write_cluster_file(directory, deployment.config);
  format_added_nodes(deployment.config, previous ? &*previous : nullptr);

  const uint64_t requested_bytes = sum_buffer_sizes(scenario, deployment.nodes);
  const uint64_t buffer_bytes = sum_buffer_sizes(deployment.config, deployment.nodes);
  if (buffer_bytes < requested_bytes) {
    console.print_message(fmt::format(
        "readout.buffer_time asks for {:.1f} GB of buffers; using {:.1f} GB of the {:.1f} GB of "
        "available memory",
        static_cast<double>(requested_bytes) / 1e9, static_cast<double>(buffer_bytes) / 1e9,
        static_cast<double>(limits.memory_bytes) / 1e9));
  }
  return deployment;
}

std::vector<HostConfig> find_hosts(const Config& cluster, const std::string& name,
                                   const std::set<std::string>& known_addresses) {
  std::vector<HostConfig> hosts;
  std::ranges::copy_if(cluster.hosts, std::back_inserter(hosts), [&](const HostConfig& host) {
    return name.empty() ? known_addresses.contains(host.address) || is_local_address(host.address)
                        : host.address == name;
  });
  if (!hosts.empty()) return hosts;
  throw InputError(name.empty() ? "no [[host]] table has an address of this machine"
                                : fmt::format("no [[host]] table has the address \"{}\"", name));
}

std::vector<NodeId> list_local_nodes(const Config& cluster) {
  if (cluster.hosts.empty()) return list_nodes(cluster);
  std::vector<HostConfig> hosts = cluster.hosts;
  std::erase_if(hosts, [](const HostConfig& host) { return !is_local_address(host.address); });
  return list_host_nodes(cluster, hosts);
}

Deployment deploy_hosts(const Config& cluster, const std::filesystem::path& file,
                        const std::vector<HostConfig>& hosts) {
  const std::filesystem::path& directory = hosts.front().data_directory;
  Deployment deployment{
      .config = cluster, .nodes = list_host_nodes(cluster, hosts), .data_directory = directory};
  for (const HostConfig& host : hosts) deployment.addresses.insert(host.address);
  check_resources(cluster, deployment.nodes, acquire_host_limits());
  check_node_requirements(cluster, deployment.nodes);
  // A storage node on a read-only disk still hands over its copies.
  deployment.lock = lock_data_directory(
      directory, std::ranges::count(deployment.nodes, Role::kStorage, &NodeId::role) > 0);
  check_ports(deployment);
  // The nodes read a copy, so that an edit of `file` does not reach only those that restart.
  if (is_cluster_file(file, directory)) return deployment;
  if (std::filesystem::exists(get_cluster_file_path(directory)))
    read_previous_cluster(directory, cluster);
  write_cluster_file(directory, cluster);
  return deployment;
}

void reclaim_data_directory(Deployment& deployment, const std::filesystem::path& file) {
  const std::filesystem::path& directory = deployment.data_directory;
  FileLock lock = lock_data_directory(directory);
  if (!is_cluster_file(file, directory)) {
    const std::optional<Config> previous = std::filesystem::exists(get_cluster_file_path(directory))
                                               ? read_previous_cluster(directory, deployment.config)
                                               : std::nullopt;
    if (previous && previous->cluster.name != deployment.config.cluster.name) {
      throw InputError(fmt::format("{} now holds cluster.name={}, and not {}; mount the right disk",
                                   directory.string(), previous->cluster.name,
                                   deployment.config.cluster.name));
    }
    write_cluster_file(directory, deployment.config);
  }
  deployment.lock = std::move(lock);
}

void change_members(Deployment& deployment, const Config& next, const std::filesystem::path& file,
                    const std::string& host) {
  if (deployment.placement.has_value() != next.hosts.empty()) {
    throw InputError("adding the first [[host]] table or removing the last needs a restart");
  }
  Config config = deployment.placement ? resolve_local_cluster(next, *deployment.placement) : next;
  check_membership_change(deployment.config, config);
  std::vector<HostConfig> hosts;
  if (!deployment.placement) hosts = find_hosts(config, host, deployment.addresses);
  std::vector<NodeId> nodes =
      deployment.placement ? list_nodes(config) : list_host_nodes(config, hosts);
  for (const NodeId node : deployment.nodes) check_control_hosts(deployment.config, config, node);
  for (const NodeId node : nodes) check_control_hosts(deployment.config, config, node);
  std::vector<NodeId> added_nodes = nodes;
  std::erase_if(added_nodes,
                [&](NodeId node) { return std::ranges::count(deployment.nodes, node) > 0; });
  check_resources(config, added_nodes, acquire_host_limits());
  check_node_requirements(config, added_nodes);
  for (const NodeId node : added_nodes) {
    if (!deployment.config.nodes.contains(node)) check_node_ports(node, config.nodes.at(node));
  }
  if (deployment.placement) format_added_nodes(config, &deployment.config);
  if (deployment.placement || !is_cluster_file(file, deployment.data_directory)) {
    write_cluster_file(deployment.data_directory, config);
  }
  for (const HostConfig& table : hosts) deployment.addresses.insert(table.address);
  deployment.config = std::move(config);
  deployment.nodes = std::move(nodes);
}

}  // namespace talvik
