#pragma once

#include "config/tables/storage_config.h"
#include "wire/node.h"

namespace talvik {

/// The failure domain of each storage node. Two copies count only in different domains.
class FailureDomains {
 public:
  explicit FailureDomains(const Membership& members) : domains_(members.storage_domains) {}

  /// True if one failure can take both storage nodes. A node that is not configured shares its
  /// domain with no other.
  bool share_domain(uint16_t first, uint16_t second) const {
    return std::max(first, second) < domains_.size() ? domains_[first] == domains_[second]
                                                     : first == second;
  }

  /// True if two of `nodes` are in different domains.
  bool spans_domains(const std::vector<uint16_t>& nodes) const {
    return std::ranges::any_of(nodes, [&](uint16_t node) { return !share_domain(node, nodes[0]); });
  }

  /// True if `kept_node` is to replace the copies that it has in common with `old_node`. Of two
  /// live nodes in one domain, the one with the lower index keeps its copy.
  bool must_replace(uint16_t kept_node, uint16_t old_node, bool is_old_node_down) const {
    return is_old_node_down || (kept_node < old_node && share_domain(kept_node, old_node));
  }

 private:
  std::vector<uint16_t> domains_;
};

}  // namespace talvik
