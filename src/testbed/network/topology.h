// Decides which namespaces and links a scenario needs.
#pragma once

#include "config/config.h"

namespace talvik {

/// The state of a link, equal in both directions.
struct LinkConditions {
  double rate = 0;  ///< Bits per second; 0 means unlimited.
  uint64_t queue = 0;
  Duration delay{};
  double loss = 0;
  bool operator==(const LinkConditions&) const = default;
};

/// A namespace, and its link to the switch above it.
struct Vertex {
  bool is_switch = false;
  size_t parent = 0;
  std::vector<NodeId> nodes;  ///< Empty for a switch and for the launcher.
  LinkConditions conditions;
  bool has_delay_line = false;
};

/// A tree of switches and hosts. Nodes whose links nothing can affect share a host, where they
/// talk through the loopback device at full speed.
struct Topology {
  static constexpr size_t kSpine = 0;  ///< The root, which has no link.
  static constexpr size_t kLauncher = 1;

  std::vector<Vertex> vertices;  ///< A parent precedes its children.
  std::map<NodeId, size_t> node_vertices;
  std::vector<size_t> rack_vertices;  ///< Empty unless an uplink has a rate or is throttled.
};

/// True if `config` has links, a partition or a throttle. Its nodes then need the addresses of
/// get_private_address, and are unreachable from outside the launcher's process tree.
bool needs_private_network(const Config& config);

/// Returns the address of `node` in the private network, which lies in 127.0.0.0/8.
std::string get_private_address(NodeId node);

Topology plan_topology(const Config& config);

/// Returns the vertices whose links a throttle of `targets` changes.
std::vector<size_t> find_throttled_vertices(const Topology& topology, const FaultConfig& fault,
                                            const std::vector<NodeId>& targets);

bool has_fault(const Config& config, FaultAction action);

}  // namespace talvik
