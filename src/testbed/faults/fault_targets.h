#pragma once

#include <set>

#include "config/config.h"

namespace talvik {

struct FaultTargets {
  std::vector<NodeId> nodes;
  std::vector<NodeId> peers;
};

/// True if the targets of `fault` depend on the state of the running cluster.
bool needs_cluster_state(const FaultConfig& fault);

/// Resolves the selectors of `fault`. If needs_cluster_state, it blocks for up to a few seconds,
/// and returns `std::nullopt` if there is no leader to ask. Thread-safe.
std::optional<FaultTargets> resolve_fault_targets(const Config& config, const FaultConfig& fault);

/// Returns the nodes that are absent at first: those that a join fault names, unless an earlier
/// kill or drain fault names them too.
std::set<NodeId> find_joining_nodes(const Config& config);

}  // namespace talvik
