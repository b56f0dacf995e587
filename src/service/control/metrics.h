#pragma once

#include "service/control/activity_history.h"

namespace talvik {

/// Returns `status` in the Prometheus text format. A standby reports only on itself, so that a sum
/// over the managers counts the cluster once.
std::string format_metrics(const ClusterStatus& status, const RecentActivity& activity);

}  // namespace talvik
