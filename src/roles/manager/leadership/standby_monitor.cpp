#include "roles/manager/leadership/standby_monitor.h"

#include <algorithm>
#include <utility>

#include "wire/control.h"

namespace talvik {
namespace {

constexpr Duration kReportInterval = 1s;
// A node that starts or returns reaches all managers within this time.
constexpr Duration kConnectTimeout = 3s;
constexpr Duration kReportLifetime = 2500ms;

}  // namespace

Time StandbyMonitor::advance_as_standby(const std::set<NodeId>& connected_peers, Time now) {
  if (connected_peers.size() >= census_.count_peers()) return report_time_ = kNever;
  report_time_ = std::min(report_time_, now + kConnectTimeout);
  if (now < report_time_) return report_time_;
  StandbyConnections report{census_.list_peers()};
  std::erase_if(report.absent_peers, [&](NodeId peer) { return connected_peers.contains(peer); });
  for (NodeId id{Role::kManager}; id.index < manager_count_; ++id.index)
    transport_.send(id, report);
  return report_time_ = now + kReportInterval;
}

void StandbyMonitor::handle_report(uint16_t standby, const StandbyConnections& report,
                                   const std::set<NodeId>& connected_peers, Time now) {
  // A frozen node keeps its open connections, but makes no new one.
  if (std::ranges::none_of(report.absent_peers, [&](NodeId peer) {
        return connected_peers.contains(peer) &&
               now - census_.get_contact_time(peer) <= kReportTimeout;
      })) {
    deficits_.erase(standby);
    return;
  }
  Deficit& deficit = deficits_.try_emplace(standby, Deficit{now, now}).first->second;
  if (now - std::exchange(deficit.last_report_time, now) > kReportLifetime)
    deficit.first_report_time = now;
}

std::vector<uint16_t> StandbyMonitor::list_cut_off_standbys(Time now) const {
  std::vector<uint16_t> standbys;
  for (const auto& [standby, deficit] : deficits_) {
    if (deficit.last_report_time - deficit.first_report_time >= kConnectTimeout &&
        now - deficit.last_report_time <= kReportLifetime)
      standbys.push_back(standby);
  }
  return standbys;
}

}  // namespace talvik
