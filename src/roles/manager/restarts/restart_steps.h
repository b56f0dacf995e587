// The policy of `talvik ctl restart`: which processes restart together, and when they are healthy.
#pragma once

#include "roles/manager/restarts/process_directory.h"

namespace talvik {

/// What the active manager knows at one time.
struct RestartView {
  const ManagerSettings& settings;
  const ClusterStatus& status;
  const ProcessDirectory& processes;
  const NodeRestart& restart;  ///< It is in progress.
  Time now;
};

/// Returns the remaining processes, of one role, that restart next.
std::vector<NodeId> choose_step(const RestartView& view);
/// Returns the other processes on which the cluster depends during `step`.
std::vector<NodeId> list_substitutes(const RestartView& view, const std::vector<NodeId>& step);
/// True if other nodes can take the work of `step`, so that it gets none before its restart.
bool can_drain(const RestartView& view, const std::vector<NodeId>& step);
bool is_healthy(const RestartView& view, NodeId process);
/// Returns the number of this run's events that lack a fragment of the readout process `process`.
uint64_t count_missing_fragments(const RestartView& view, NodeId process);

}  // namespace talvik
