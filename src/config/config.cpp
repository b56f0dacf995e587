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
    case Role::kAggregator:
      return cluster.aggregators;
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

double get_mean_byte_rate(const Config& config) {
  double event_size = 0;
  for (SourceId source = 0; source < config.cluster.readouts; ++source) {
    event_size += get_mean_payload_size(config, source) + sizeof(FragmentHeader);
  }
  return config.load.rate * event_size;
}

uint64_t get_max_event_size(const Config& config) {
  uint64_t size = 0;
  for (const auto& [node, settings] : config.nodes) {
    if (node.role == Role::kReadout) size += get_fragment_size(settings.max_payload_size);
  }
  return size;
}

}  // namespace talvik
