#include "testbed/faults/testbed.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "testbed/faults/process_faults.h"
#include "testbed/network/cross_traffic.h"
#include "testbed/network/private_network.h"
#include "testbed/network/response_relay.h"

namespace talvik {
namespace {

struct ActiveFault {
  FaultConfig config;
  std::vector<NodeId> targets;
};

bool is_preload_action(FaultAction action) {
  return action == FaultAction::kDelayResponses || action == FaultAction::kSlowSync ||
         action == FaultAction::kFullDisk || action == FaultAction::kIoError ||
         action == FaultAction::kClockStep;
}

/// Returns the nodes that any occurrence of `fault` can affect.
std::vector<NodeId> list_possible_targets(const Config& config, const FaultConfig& fault) {
  std::vector<NodeId> nodes = list_process_nodes(config, select_nodes(config, fault.target));
  const auto is_exempt = [&](NodeId node) {
    return fault.action == FaultAction::kDelayResponses ? node.role != Role::kReadout
                                                        : node.role == Role::kEtcd;
  };
  std::erase_if(nodes, is_exempt);
  if (nodes.empty() && fault.target.kind != NodeSelector::Kind::kRack) {
    throw InputError(fmt::format(
        "fault action=\"{}\" cannot apply to target=\"{}\": {}", get_action_name(fault.action),
        format_node_selector(fault.target),
        fault.action == FaultAction::kDelayResponses
            ? "only readouts send responses"
            : "etcd makes system calls without the C library; use pause, throttle or partition"));
  }
  return nodes;
}

/// Returns `nodes`, and the other sources of their processes.
std::set<NodeId> add_hosted_nodes(const Config& config, const std::vector<NodeId>& nodes) {
  std::set<NodeId> result;
  for (const NodeId process : list_process_nodes(config, nodes)) {
    for (const NodeId node : list_hosted_nodes(config, process)) result.insert(node);
  }
  return result;
}

void apply_throttle(const FaultConfig& fault, LinkConditions& conditions) {
  if (fault.rate > 0) conditions.rate = fault.rate;
  if (fault.queue) conditions.queue = *fault.queue;
  if (fault.delay > 0s) conditions.delay = fault.delay;
  if (fault.loss > 0) conditions.loss = fault.loss;
}

}  // namespace

struct Testbed::Parts {
  const Config& config;
  std::optional<PrivateNetwork> network;
  std::map<NodeId, ProcessFaults> process_faults;
  std::map<NodeId, std::unique_ptr<ResponseRelay>> relays;
  std::optional<CrossTrafficSender> cross_traffic;
  std::map<FaultHandle, ActiveFault> active_faults;
  FaultHandle next_handle = 1;

  ProcessFaultState& add_process_faults(NodeId node) {
    return process_faults.try_emplace(node, config.nodes.at(node)).first->second.get_state();
  }

  /// A node cannot be made faster, so a factor above 1 slows the other nodes of its role instead.
  void add_speed_factors() {
    std::map<Role, double> top_speeds;
    for (const auto& [node, settings] : config.scenario.nodes) {
      top_speeds[node.role] = std::max({top_speeds[node.role], settings.speed, 1.0});
    }
    for (const auto& [node, settings] : config.scenario.nodes) {
      const double speed = settings.speed / top_speeds[node.role];
      if (speed < 1 && node.role != Role::kEtcd)
        add_process_faults(get_process_node(config, node)).speed = speed;
    }
  }

  void add_relay(NodeId node) {
    std::unique_ptr<ResponseRelay>& relay = relays[node];
    if (relay) return;
    const Endpoint& endpoint = config.nodes.at(node).endpoint;
    const auto create_relay = [&] { relay = std::make_unique<ResponseRelay>(endpoint); };
    network ? network->get_node_namespace(node).run_inside(create_relay) : create_relay();
    ProcessFaultState& state = add_process_faults(node);
    state.relayed_port = endpoint.port;
    state.replacement_port = relay->get_node_port();
  }

  /// Derives the state of `node` from all active faults: delays and steps add up.
  void update_process(NodeId node) {
    const auto entry = process_faults.find(node);
    if (entry == process_faults.end()) return;
    std::map<FaultAction, Duration> totals;
    for (const auto& [handle, fault] : active_faults) {
      if (std::ranges::count(fault.targets, node) == 0) continue;
      totals[fault.config.action] += fault.config.delay + fault.config.step;
    }
    ProcessFaultState& state = entry->second.get_state();
    state.disk_is_full = totals.contains(FaultAction::kFullDisk);
    state.disk_is_failing = totals.contains(FaultAction::kIoError);
    state.sync_delay_ns = totals[FaultAction::kSlowSync].count();
    state.clock_offset_ns = totals[FaultAction::kClockStep].count();
    if (relays.contains(node)) relays.at(node)->set_delay(totals[FaultAction::kDelayResponses]);
  }

  /// Derives the state of all links from the active faults: the latest throttle wins.
  void update_links() {
    const Topology& topology = network->get_topology();
    std::map<size_t, LinkConditions> conditions;
    for (size_t vertex = Topology::kLauncher; vertex < topology.vertices.size(); ++vertex) {
      conditions[vertex] = topology.vertices[vertex].conditions;
    }
    for (const auto& [handle, fault] : active_faults) {
      if (fault.config.action != FaultAction::kThrottle) continue;
      for (const size_t vertex : find_throttled_vertices(topology, fault.config, fault.targets)) {
        apply_throttle(fault.config, conditions[vertex]);
      }
    }
    network->set_link_conditions(conditions);
  }

  void update_targets(const ActiveFault& fault) {
    if (fault.config.action == FaultAction::kThrottle) update_links();
    for (const NodeId node : fault.targets) update_process(node);
  }
};

bool is_testbed_action(FaultAction action) {
  return action == FaultAction::kPartition || action == FaultAction::kThrottle ||
         is_preload_action(action);
}

Testbed::Testbed(const Config& config) : parts_(new Parts{config}) {
  if (needs_private_network(config)) parts_->network.emplace(config);
  parts_->add_speed_factors();
  for (const FaultConfig& fault : config.scenario.faults) {
    if (!is_preload_action(fault.action)) continue;
    for (const NodeId node : list_possible_targets(config, fault)) {
      parts_->add_process_faults(node);
      if (fault.action == FaultAction::kDelayResponses) parts_->add_relay(node);
    }
  }
}

Testbed::~Testbed() = default;

ProcessEnvironment Testbed::get_process_environment(NodeId node) const {
  ProcessEnvironment environment;
  if (parts_->network) {
    environment.network_namespace = parts_->network->get_node_namespace(node).get_descriptor();
  }
  if (parts_->process_faults.contains(node)) {
    environment.variables = parts_->process_faults.at(node).get_variables();
  }
  return environment;
}

Testbed::FaultHandle Testbed::begin_fault(const FaultConfig& fault,
                                          const std::vector<NodeId>& targets,
                                          const std::vector<NodeId>& peers) {
  const FaultHandle handle = parts_->next_handle++;
  if (fault.action == FaultAction::kPartition) {
    const std::set<NodeId> isolated = add_hosted_nodes(parts_->config, targets);
    std::set<NodeId> others = add_hosted_nodes(parts_->config, peers);
    if (peers.empty()) {
      for (const auto& [node, settings] : parts_->config.nodes) others.insert(node);
    }
    for (const NodeId node : isolated) others.erase(node);
    parts_->network->add_partition(handle, {isolated.begin(), isolated.end()},
                                   {others.begin(), others.end()}, fault.one_way);
  }
  parts_->update_targets(parts_->active_faults[handle] = {fault, targets});
  return handle;
}

void Testbed::end_fault(FaultHandle handle) {
  const auto entry = parts_->active_faults.extract(handle);
  if (!entry) return;
  if (entry.mapped().config.action == FaultAction::kPartition) {
    parts_->network->remove_partition(handle);
  }
  parts_->update_targets(entry.mapped());
}

void Testbed::begin_run() {
  if (!parts_->config.scenario.network.cross_traffic.empty())
    parts_->cross_traffic.emplace(parts_->config);
}

void Testbed::end_run() {
  parts_->cross_traffic.reset();
  while (!parts_->active_faults.empty()) end_fault(parts_->active_faults.begin()->first);
}

uint64_t Testbed::count_link_drops() const {
  return parts_->network ? parts_->network->count_link_drops() : 0;
}

}  // namespace talvik
