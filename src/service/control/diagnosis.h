// Tells the shift crew what is wrong, on which node, and what to do.
#pragma once

#include <variant>

#include "service/control/activity_history.h"

namespace talvik {

/// A readout with a larger lag is a straggler.
inline constexpr Duration kLagLimit = 40ms;

/// A node, or the name of a path or run.
using AlarmSubject = std::variant<NodeId, std::string>;

struct Finding {
  Severity severity = Severity::kOk;
  std::string_view code;  ///< Stable; one of those in docs/guides/shift.md.
  std::optional<NodeId> node;
  std::string message;
  std::string advice;
  std::vector<AlarmSubject> subjects;  ///< All that it concerns, with or without `node`.
};

/// Returns every condition that needs attention, the most severe first.
std::vector<Finding> find_alarms(const ClusterStatus& status, const RecentActivity& activity);

/// Returns why `etcd` cannot commit, if the reason is known.
std::optional<Finding> find_etcd_failure(const EtcdHealth& etcd);

/// Returns why the detector is busy, unless it is not, or that is unknown: because of one of
/// `alarms`, or because this manager may have been replaced.
std::optional<Finding> explain_busy(const ClusterStatus& status, const RecentActivity& activity,
                                    const std::vector<Finding>& alarms);

/// Returns the one-line summary: why the detector is busy, after the first of `alarms` (the result
/// of find_alarms) that is as severe; or else a critical alarm, or else the run state.
Finding diagnose_cluster(const ClusterStatus& status, const RecentActivity& activity,
                         const std::vector<Finding>& alarms);

}  // namespace talvik
