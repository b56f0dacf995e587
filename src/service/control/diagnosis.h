// Tells the shift crew what is wrong, on which node, and what to do.
#pragma once

#include "service/control/activity_history.h"

namespace talvik {

/// A readout with a larger lag is a straggler.
inline constexpr Duration kLagLimit = 40ms;

struct Finding {
  Severity severity = Severity::kOk;
  std::string_view code;  ///< Stable; one of those in docs/operations.md.
  std::optional<NodeId> node;
  std::string message;
  std::string advice;
};

/// Returns every condition that needs attention, the most severe first.
std::vector<Finding> find_alarms(const ClusterStatus& status, const RecentActivity& activity);

/// Returns why `etcd` cannot commit, if the reason is known.
std::optional<Finding> find_etcd_failure(const EtcdHealth& etcd);

/// Returns the one-line summary: why the detector is busy, or else the most severe of `alarms`
/// (the result of find_alarms), or else the run state.
Finding diagnose_cluster(const ClusterStatus& status, const RecentActivity& activity,
                         const std::vector<Finding>& alarms);

}  // namespace talvik
