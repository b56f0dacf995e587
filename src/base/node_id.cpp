#include "base/node_id.h"

#include <fmt/core.h>

namespace talvik {
namespace {

constexpr auto kRoleNames = std::to_array<std::string_view>(
    {"trigger", "readout", "manager", "filter", "storage", "etcd", "aggregator"});

}  // namespace

std::string_view get_role_name(Role role) {
  const auto index = static_cast<size_t>(role);
  return index < kRoleNames.size() ? kRoleNames[index] : "unknown";
}

std::optional<Role> parse_role(std::string_view name) {
  for (size_t index = 0; index < kRoleNames.size(); ++index) {
    if (kRoleNames[index] == name) return static_cast<Role>(index);
  }
  return std::nullopt;
}

std::string format_node_id(NodeId node) {
  return fmt::format("{}:{}", get_role_name(node.role), node.index);
}

bool should_dial(NodeId dialer, NodeId listener) {
  switch (listener.role) {
    case Role::kManager:
      return dialer.role == Role::kManager ? dialer.index > listener.index
                                           : dialer.role != Role::kEtcd;
    case Role::kTrigger:
      return dialer.role == Role::kReadout;
    case Role::kReadout:
      return dialer.role == Role::kFilter;
    case Role::kStorage:
      return dialer.role == Role::kFilter ||
             (dialer.role == Role::kStorage && dialer.index > listener.index);
    default:
      return false;
  }
}

}  // namespace talvik
