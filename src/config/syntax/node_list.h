#pragma once

#include "config/syntax/node_selector.h"

namespace talvik {

/// Returns a text such as "readout:3,7-9".
inline std::string format_all_nodes(Role role, const IndexList& indices) {
  return std::string(get_role_name(role)) + ":" + format_index_list(indices);
}

/// Returns a text such as "readout:3,7-9 filter:0" for sorted `nodes`.
inline std::string format_node_selectors(const std::vector<NodeId>& nodes) {
  std::string text;
  for (auto node = nodes.begin(); node != nodes.end();) {
    const Role role = node->role;
    IndexList indices;
    for (; node != nodes.end() && node->role == role; ++node) indices.push_back(node->index);
    text += (text.empty() ? "" : " ") + format_all_nodes(role, indices);
  }
  return text;
}

/// Returns a text such as "readout:3,7-9 and 40 more", for a message of bounded length.
inline std::string format_nodes(Role role, IndexList indices) {
  constexpr size_t kMaxRangeCount = 16;
  size_t listed_count = 0;
  for (size_t range_count = 0; listed_count < indices.size(); ++listed_count) {
    const bool begins_range =
        listed_count == 0 || indices[listed_count] != indices[listed_count - 1] + 1;
    if (begins_range && ++range_count > kMaxRangeCount) break;
  }
  const size_t omitted_count = indices.size() - listed_count;
  indices.resize(listed_count);
  return format_all_nodes(role, indices) +
         (omitted_count == 0 ? "" : " and " + std::to_string(omitted_count) + " more");
}

}  // namespace talvik
