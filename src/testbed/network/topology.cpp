#include "testbed/network/topology.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>

namespace talvik {
namespace {

LinkConditions get_node_conditions(const Config& config, NodeId node) {
  LinkConditions conditions{config.scenario.nodes.at(node).link_rate,
                            config.scenario.network.port_queue};
  if (node.role == Role::kFilter) {
    conditions.delay = config.scenario.network.delay;
    conditions.loss = config.scenario.network.loss;
  }
  return conditions;
}

std::set<NodeId> find_nodes_with_own_link(const Config& config) {
  std::set<NodeId> nodes;
  const bool has_partition = has_fault(config, FaultAction::kPartition);
  for (const auto& [node, settings] : config.nodes) {
    // etcd and its clients do not bind outgoing connections, so only a namespace of their own
    // gives those the source address by which a partition finds them.
    const bool uses_etcd = node.role == Role::kEtcd || node.role == Role::kManager;
    if (get_node_conditions(config, node) !=
            LinkConditions{.queue = config.scenario.network.port_queue} ||
        (has_partition && uses_etcd)) {
      nodes.insert(node);
    }
  }
  const auto add_nodes = [&](const NodeSelector& selector) {
    for (const NodeId node : select_nodes(config, selector))
      nodes.insert(get_process_node(config, node));
  };
  for (const FaultConfig& fault : config.scenario.faults) {
    if (fault.action == FaultAction::kThrottle && !fault.uplink) add_nodes(fault.target);
  }
  for (const CrossTraffic& traffic : config.scenario.network.cross_traffic)
    add_nodes(traffic.target);
  return nodes;
}

size_t add_vertex(Topology& topology, Vertex vertex) {
  topology.vertices.push_back(std::move(vertex));
  return topology.vertices.size() - 1;
}

void add_racks(const Config& config, Topology& topology) {
  const auto throttles_uplink = [](const FaultConfig& fault) { return fault.uplink; };
  if (config.scenario.network.rack_uplink_rate == 0 &&
      std::ranges::none_of(config.scenario.faults, throttles_uplink))
    return;
  const LinkConditions conditions{config.scenario.network.rack_uplink_rate,
                                  config.scenario.network.port_queue};
  for (size_t rack = 0; rack < config.cluster.racks; ++rack) {
    topology.rack_vertices.push_back(
        add_vertex(topology, {.is_switch = true, .conditions = conditions}));
  }
}

void add_hosts(const Config& config, Topology& topology) {
  const std::set<NodeId> nodes_with_own_link = find_nodes_with_own_link(config);
  std::map<size_t, size_t> shared_hosts;  // By switch.
  for (const auto& [node, settings] : config.nodes) {
    const size_t parent =
        topology.rack_vertices.empty() ? Topology::kSpine : topology.rack_vertices[settings.rack];
    const bool shares_host = !nodes_with_own_link.contains(node);
    size_t host = shares_host ? shared_hosts[parent] : 0;
    if (const NodeId process = get_process_node(config, node); process != node)
      host = topology.node_vertices.at(process);
    if (host == 0) {
      host =
          add_vertex(topology, {.parent = parent, .conditions = get_node_conditions(config, node)});
      if (shares_host) shared_hosts[parent] = host;
    }
    topology.vertices[host].nodes.push_back(node);
    topology.node_vertices[node] = host;
  }
}

void add_delay_lines(const Config& config, Topology& topology) {
  for (Vertex& vertex : topology.vertices) vertex.has_delay_line = vertex.conditions.delay > 0s;
  for (const FaultConfig& fault : config.scenario.faults) {
    if (fault.action != FaultAction::kThrottle || fault.delay == 0s) continue;
    for (const size_t index :
         find_throttled_vertices(topology, fault, select_nodes(config, fault.target))) {
      topology.vertices[index].has_delay_line = true;
    }
  }
}

}  // namespace

bool has_fault(const Config& config, FaultAction action) {
  return std::ranges::count(config.scenario.faults, action, &FaultConfig::action) > 0;
}

bool needs_private_network(const Config& config) {
  return config.scenario.network.enabled || has_fault(config, FaultAction::kPartition) ||
         has_fault(config, FaultAction::kThrottle) || !find_nodes_with_own_link(config).empty();
}

std::string get_private_address(NodeId node) {
  const unsigned number = node.index + 1U;
  return fmt::format("127.{}.{}.{}", static_cast<unsigned>(node.role) + 1, number / 256,
                     number % 256);
}

Topology plan_topology(const Config& config) {
  Topology topology{.vertices = {{.is_switch = true}, {}}};
  add_racks(config, topology);
  add_hosts(config, topology);
  add_delay_lines(config, topology);
  return topology;
}

std::vector<size_t> find_throttled_vertices(const Topology& topology, const FaultConfig& fault,
                                            const std::vector<NodeId>& targets) {
  std::vector<size_t> vertices;
  if (fault.uplink) {
    for (const uint16_t rack : fault.target.indices) {
      vertices.push_back(topology.rack_vertices.at(rack));
    }
  } else {
    for (const NodeId node : targets) vertices.push_back(topology.node_vertices.at(node));
  }
  return vertices;
}

}  // namespace talvik
