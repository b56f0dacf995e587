// The notation for sets of indices and sets of nodes.
#pragma once

#include <string>
#include <vector>

#include "base/node_id.h"

namespace talvik {

/// Ascending, distinct indices, written as "0-7,12".
using IndexList = std::vector<uint16_t>;

struct NodeSelector {
  enum class Kind : uint8_t {
    kIndices,  ///< "readout:5", "filter:0-9,12"
    kAll,      ///< "filter:all", "filter", "trigger"
    kRack,     ///< "rack:1". `indices` holds rack numbers and `role` is unused.
    kLeader,   ///< "manager:leader", "etcd:leader"
    kBusiest,  ///< "filter:busiest"
    kAny,      ///< "filter:any": one node drawn from the seed.
  };
  Kind kind = Kind::kAll;
  Role role = Role::kTrigger;
  IndexList indices;
};

/// These throw InputError on malformed `text`.
IndexList parse_index_list(std::string_view text);
NodeSelector parse_node_selector(std::string_view text);

std::string format_index_list(const IndexList& indices);
std::string format_node_selector(const NodeSelector& selector);

}  // namespace talvik
