#pragma once

#include "service/control/status_summary.h"

namespace talvik {

/// Returns the nodes that have not reported to the active manager. `status` needs node detail.
std::vector<NodeId> find_silent_nodes(const ClusterStatus& status);

/// Returns the filters that lack a connection to, or an answer from, a node that they need.
std::vector<NodeId> find_blocked_filters(const ClusterStatus& status);
/// True if no event can be decided until an operator undrains a filter.
bool are_all_filters_drained(const ClusterStatus& status);

/// Returns a text such as "readout:1, readout:2 and 30 more".
std::string format_node_list(const std::vector<NodeId>& nodes);

/// Returns the progress line. The rate is that since `previous`.
std::string format_progress(const ClusterStatus& status, const ClusterStatus& previous);

/// Names everything in `status` that keeps the cluster from being ready or settled.
std::string describe_wait_reasons(const ClusterStatus& status);

}  // namespace talvik
