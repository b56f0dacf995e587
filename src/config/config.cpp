#include "config/config.h"

#include <algorithm>

#include "format/fragment.h"

namespace talvik {

uint16_t get_node_count(const ClusterConfig& cluster, Role role) {
  switch (role) {
    case Role::kTrigger:
      return 1;
    case Role::kReadout:
      return cluster.readouts;
    case Role::kManager:
      return cluster.managers;
    case Role::kFilter:
      return cluster.filters;
    case Role::kStorage:
      return cluster.storage_nodes;
    case Role::kEtcd:
      return cluster.etcd_members;
  }
  return 0;
}

std::vector<NodeId> select_nodes(const Config& config, const NodeSelector& selector) {
  std::vector<NodeId> nodes;
  if (selector.kind == NodeSelector::Kind::kRack) {
    for (const auto& [node, settings] : config.nodes) {
      if (std::ranges::binary_search(selector.indices, settings.rack)) nodes.push_back(node);
    }
  } else if (selector.kind == NodeSelector::Kind::kIndices) {
    for (const uint16_t index : selector.indices) nodes.push_back({selector.role, index});
  } else {
    for (uint16_t index = 0; index < get_node_count(config.cluster, selector.role); ++index) {
      nodes.push_back({selector.role, index});
    }
  }
  return nodes;
}

NodeId get_process_node(const Config& config, NodeId node) {
  if (node.role == Role::kReadout) node.index = config.nodes.at(node).first_source;
  return node;
}

std::vector<NodeId> list_process_nodes(const Config& config, const std::vector<NodeId>& nodes) {
  std::vector<NodeId> processes;
  std::set<NodeId> listed;
  for (const NodeId node : nodes) {
    const NodeId process = get_process_node(config, node);
    if (listed.insert(process).second) processes.push_back(process);
  }
  return processes;
}

std::vector<NodeId> list_hosted_nodes(const Config& config, NodeId node) {
  const NodeId process = get_process_node(config, node);
  std::vector<NodeId> nodes;
  for (node = process; config.nodes.contains(node) && get_process_node(config, node) == process;
       ++node.index) {
    nodes.push_back(node);
  }
  return nodes;
}

double get_mean_byte_rate(const Config& config) {
  double event_size = 0;
  for (SourceId source = 0; source < config.cluster.readouts; ++source) {
    event_size += get_mean_payload_size(config, source) + sizeof(FragmentHeader);
  }
  return config.load.rate * event_size;
}

SelectionConfig get_filter_selection(const Config& config, uint16_t filter) {
  SelectionConfig selection = config.selection;
  selection.slots = config.nodes.at({Role::kFilter, filter}).slots;
  if (selection.exclusive) selection.worker_threads = selection.slots;
  return selection;
}

uint64_t count_farm_slots(const Config& config) {
  uint64_t count = 0;
  for (const auto& [node, settings] : config.nodes) count += settings.slots;
  return count;
}

uint64_t get_max_event_size(const Config& config) {
  uint64_t size = 0;
  for (const auto& [node, settings] : config.nodes) {
    if (node.role == Role::kReadout) size += get_fragment_size(settings.max_payload_size);
  }
  return size;
}

}  // namespace talvik
