#pragma once

#include <compare>
#include <optional>
#include <string>

#include "base/codec.h"

namespace talvik {

enum class Role : uint8_t { kTrigger, kReadout, kManager, kFilter, kStorage, kEtcd };
inline constexpr size_t kRoleCount = 6;
/// No node has this role. Only the notices and configurations of earlier builds name it.
inline constexpr auto kFormerAggregatorRole = static_cast<Role>(6);

struct NodeId {
  Role role = Role::kTrigger;
  uint16_t index = 0;
  TALVIK_FIELDS(role, index)
  auto operator<=>(const NodeId&) const = default;
};

inline constexpr NodeId kTriggerId{Role::kTrigger, 0};

std::string_view get_role_name(Role role);
std::optional<Role> parse_role(std::string_view name);
/// Returns a name such as "readout:17".
std::string format_node_id(NodeId node);

/// True if `dialer` opens and reopens the one connection between the two nodes.
bool should_dial(NodeId dialer, NodeId listener);

}  // namespace talvik
