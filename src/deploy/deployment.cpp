#include "deploy/deployment.h"

#include <fmt/core.h>

#include <algorithm>

#include "config/load.h"
#include "deploy/data_directory.h"
#include "deploy/resources.h"

namespace talvik {
namespace {

void check_ports(const Deployment& deployment) {
  for (const NodeId node : deployment.nodes) {
    check_node_ports(node, deployment.config.nodes.at(node));
  }
}

/// A continued cluster keeps its ports if they are free, so that its console keeps its address.
uint16_t choose_base_port(const Config& scenario, const std::optional<Config>& previous,
                          PortChoice port_choice, Deployment& deployment) {
  if (scenario.cluster.base_port != ClusterConfig().base_port) return scenario.cluster.base_port;
  std::optional<uint16_t> preferred_port;
  if (port_choice == PortChoice::kDefaultIfFree) preferred_port = scenario.cluster.base_port;
  if (previous) preferred_port = previous->cluster.base_port;
  return deployment.ports.emplace(count_ports(scenario), preferred_port).get_first_port();
}

}  // namespace

Deployment deploy_scenario(const Config& scenario, const std::filesystem::path& data_directory,
                           PortChoice port_choice, Console& console) {
  Deployment deployment{.nodes = list_nodes(scenario),
                        .data_directory = std::filesystem::absolute(data_directory)};
  const std::filesystem::path& directory = deployment.data_directory;
  deployment.paths = {get_cluster_file_path(directory), directory / "logs"};
  const HostLimits limits = acquire_host_limits();
  LocalDeployment placement{.data_directory = directory,
                            .total_buffer_limit = get_total_buffer_limit(limits),
                            .total_resident_limit = get_total_resident_limit(limits)};
  check_resources(resolve_local_cluster(scenario, placement), deployment.nodes, limits);
  if (needs_private_network(scenario)) {
    enter_private_network();
    placement.get_address = get_private_address;
  }
  check_node_requirements(scenario, deployment.nodes);

  deployment.lock = lock_data_directory(directory);
  const std::optional<Config> previous = read_previous_cluster(directory, scenario);
  placement.cluster_name =
      previous ? previous->cluster.name
               : fmt::format("{}-{:08x}", scenario.cluster.name, draw_system_random() >> 32);
  placement.base_port = choose_base_port(scenario, previous, port_choice, deployment);
  deployment.config = resolve_local_cluster(scenario, placement);
  check_ports(deployment);
  write_cluster_file(directory, deployment.config);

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

std::vector<HostConfig> find_hosts(const Config& cluster, const std::string& name) {
  std::vector<HostConfig> hosts;
  std::ranges::copy_if(cluster.hosts, std::back_inserter(hosts), [&](const HostConfig& host) {
    return name.empty() ? is_local_address(host.address) : host.address == name;
  });
  if (!hosts.empty()) return hosts;
  throw InputError(name.empty() ? "no [[host]] table has an address of this machine"
                                : fmt::format("no [[host]] table has the address \"{}\"", name));
}

Deployment deploy_hosts(const Config& cluster, const std::filesystem::path& file,
                        const std::vector<HostConfig>& hosts) {
  const std::filesystem::path& directory = hosts.front().data_directory;
  Deployment deployment{.config = cluster,
                        .data_directory = directory,
                        .paths = {get_cluster_file_path(directory), directory / "logs"}};
  for (const HostConfig& host : hosts) {
    for (const NodeSelector& selector : host.nodes) {
      std::ranges::copy(select_nodes(cluster, selector), std::back_inserter(deployment.nodes));
    }
  }
  check_resources(cluster, deployment.nodes, acquire_host_limits());
  check_node_requirements(cluster, deployment.nodes);
  deployment.lock = lock_data_directory(directory);
  check_ports(deployment);
  // The nodes read a copy, so that an edit of `file` does not reach only those that restart.
  const bool has_copy = std::filesystem::exists(deployment.paths.config_file);
  if (has_copy && std::filesystem::equivalent(file, deployment.paths.config_file))
    return deployment;
  if (has_copy) read_previous_cluster(directory, cluster);
  write_cluster_file(directory, cluster);
  return deployment;
}

}  // namespace talvik
