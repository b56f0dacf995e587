#pragma once

#include <map>

#include "roles/manager/leadership/reachability_poll.h"

namespace talvik {

/// Finds the standbys that lack a node which reports to the active manager, such as after a change
/// of address. The managers can reach such a standby, but it might not continue a run.
class StandbyMonitor {
 public:
  /// The references must outlive the monitor.
  StandbyMonitor(uint16_t manager_count, const ReachabilityPoll& census, Transport& transport)
      : manager_count_(manager_count), census_(census), transport_(transport) {}

  /// Reports the peers that `connected_peers` keeps lacking. Returns the time by which it must be
  /// called again.
  Time advance_as_standby(const std::set<NodeId>& connected_peers, Time now);
  /// `connected_peers` are those of this manager.
  void handle_report(uint16_t standby, const StandbyConnections& report,
                     const std::set<NodeId>& connected_peers, Time now);
  std::vector<uint16_t> list_cut_off_standbys(Time now) const;

 private:
  struct Deficit {
    Time first_report_time;
    Time last_report_time;
  };

  uint16_t manager_count_;
  const ReachabilityPoll& census_;
  Transport& transport_;
  Time report_time_ = kNever;
  std::map<uint16_t, Deficit> deficits_;  // By standby.
};

}  // namespace talvik
