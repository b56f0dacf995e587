// The part of the configuration that can change while the cluster runs.
#pragma once

#include "config/config.h"
#include "wire/node.h"

namespace talvik {

/// Returns the nodes of `config` that are not retired.
std::vector<NodeId> list_nodes(const Config& config);

Membership get_membership(const Config& config);

/// Throws InputError unless running nodes can go from the members of `current` to those of `next`:
/// only filters and storage nodes are added, and no listening node changes its
/// address or failure domain. Managers, etcd members and the trigger may change their host.
void check_membership_change(const Config& current, const Config& next);

/// Throws InputError if `running_node` needs a restart because a manager, an etcd member or the
/// trigger changes its host: it is a manager, whose clients keep their addresses, or has that role.
void check_control_hosts(const Config& current, const Config& next, NodeId running_node);

/// Calls check_membership_change, then gives `config` the members and [selection] of `next`,
/// also in its text.
void adopt_members(Config& config, const Config& next);

/// Returns a key, other than those of the members and the menu, that the two files set differently.
std::optional<std::string> find_changed_setting(const Config& current, const Config& next);

}  // namespace talvik
