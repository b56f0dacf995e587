#pragma once

#include "roles/common/manager_follower.h"

namespace talvik {

/// True if the manager has reported an outage, or seems to have failed itself.
inline bool is_outage(const ManagerFollower& manager, Time now) {
  // Over two intervals between statuses. A saturated manager is often later, which is an overload.
  constexpr Duration kSilenceTime = 400ms;
  constexpr Duration kSaturatedSilenceTime = 1200ms;
  const ManagerStatus& status = manager.get_status();
  const bool is_saturated = status.bottleneck.reason == BusyCause::kManagerCpu ||
                            status.bottleneck.reason == BusyCause::kManagerLink;
  return !manager.is_connected() || (status.is_outage && !is_saturated) ||
         now - manager.get_status_time() > (is_saturated ? kSaturatedSilenceTime : kSilenceTime);
}

}  // namespace talvik
