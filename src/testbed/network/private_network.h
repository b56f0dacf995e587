#pragma once

#include "testbed/network/delay_line.h"
#include "testbed/network/topology.h"

namespace talvik {

/// The namespaces, switches and links of a Topology.
///
/// A switch is a bridge whose own interface routes between its ports, so that a host needs one
/// neighbour entry, not one for each peer (journal/testbed.md).
class PrivateNetwork {
 public:
  /// `config` must outlive the network.
  explicit PrivateNetwork(const Config& config);

  const Topology& get_topology() const { return topology_; }
  const NetworkNamespace& get_node_namespace(NodeId node) const;

  /// Changes the links above the vertices that are the keys of `conditions`.
  void set_link_conditions(const std::map<size_t, LinkConditions>& conditions);
  /// Silently drops what `sources` send to `destinations`, and unless `one_way` the reverse.
  void add_partition(uint64_t handle, const std::vector<NodeId>& sources,
                     const std::vector<NodeId>& destinations, bool one_way);
  void remove_partition(uint64_t handle);
  uint64_t count_link_drops() const;

 private:
  struct Link {
    std::array<NetworkDevice, 2> devices;  ///< The switch's port, then the child's interface.
    std::unique_ptr<DelayLine> delay_line;
    LinkConditions conditions;
  };

  const NetworkNamespace& get_namespace(size_t vertex) const;
  void create_link(size_t vertex);
  std::vector<std::string> list_addresses(size_t vertex) const;
  std::string format_uplink_commands(size_t vertex) const;
  void configure_switch(size_t vertex) const;
  void configure_host(size_t vertex) const;
  void wait_for_carrier(size_t vertex) const;
  void run_in_partition_namespaces(const std::string& commands) const;

  const Config& config_;
  Topology topology_;
  std::map<size_t, NetworkNamespace> namespaces_;  // By vertex, without the launcher's.
  std::vector<Link> links_;                        // Indexed by the vertex below the link.
};

}  // namespace talvik
