#pragma once

#include "config/node_selector.h"

namespace talvik {

/// Returns a text such as "readout:3,7-9 and 40 more", for a message of bounded length.
inline std::string format_nodes(Role role, IndexList indices) {
  constexpr size_t kMaxListedNodes = 8;
  const size_t omitted_count = indices.size() - std::min(indices.size(), kMaxListedNodes);
  indices.resize(indices.size() - omitted_count);
  return std::string(get_role_name(role)) + ":" + format_index_list(indices) +
         (omitted_count == 0 ? "" : " and " + std::to_string(omitted_count) + " more");
}

}  // namespace talvik
