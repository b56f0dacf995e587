#pragma once

#include "config/config.h"

namespace talvik {

/// The failure domain of each storage node. Two copies count only in different domains.
class FailureDomains {
 public:
  /// `nodes` must outlive the object, and may gain nodes.
  explicit FailureDomains(const std::map<NodeId, NodeConfig>& nodes) : nodes_(nodes) {}

  /// True if one failure can take both storage nodes. A node that is not configured shares its
  /// domain with no other.
  bool share_domain(uint16_t first, uint16_t second) const {
    const auto first_node = nodes_.find({Role::kStorage, first});
    const auto second_node = nodes_.find({Role::kStorage, second});
    if (first_node == nodes_.end() || second_node == nodes_.end()) return first == second;
    return first_node->second.failure_domain == second_node->second.failure_domain;
  }

  /// True if `kept_node` is to replace the copies that it has in common with `old_node`. Of two
  /// live nodes in one domain, the one with the lower index keeps its copy.
  bool must_replace(uint16_t kept_node, uint16_t old_node, bool is_old_node_down) const {
    return is_old_node_down || (kept_node < old_node && share_domain(kept_node, old_node));
  }

 private:
  const std::map<NodeId, NodeConfig>& nodes_;
};

}  // namespace talvik
