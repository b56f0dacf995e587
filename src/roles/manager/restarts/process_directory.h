#pragma once

#include <map>

#include "roles/manager/manager_settings.h"
#include "wire/control.h"
#include "wire/restart_messages.h"

namespace talvik {

/// Carries a request to the manager's own process or to an etcd member. The answer, if one comes,
/// goes to Manager::handle_restart_report.
using RestartSender = std::function<void(NodeId, const RestartRequest&, Time)>;

/// The builds of the cluster's processes, and their latest RestartReport.
class ProcessDirectory {
 public:
  /// The references must outlive it. `sender` may be empty.
  ProcessDirectory(const ManagerSettings& settings, Transport& transport, NodeId self,
                   const RestartSender& sender)
      : settings_(settings), transport_(transport), self_(self), sender_(sender) {}

  NodeId get_self() const { return self_; }
  /// Returns the processes that are not retired, sorted.
  std::vector<NodeId> list_processes() const;
  /// Returns null if the process is absent.
  const Build* find_build(NodeId process, Time now) const;
  std::vector<BuildReport> list_builds(Time now) const;

  /// Returns an empty report if there is none.
  const RestartReport& get_report(NodeId process) const;
  /// True if the latest report is recent, and has `is_ready`.
  bool is_ready(NodeId process, Time now) const;
  void send_request(NodeId process, const RestartRequest& request, Time now);
  void handle_report(NodeId process, RestartReport report, Time now);
  /// The process counts as unchecked until its next report.
  void discard_check(NodeId process) { reports_[process].report.checked_id = 0; }
  /// Call it periodically. No connection tells the build of an etcd member.
  void query_etcd_members(Time now);

 private:
  struct TimedReport {
    RestartReport report;
    Time time;
  };

  const RestartReport* find_recent_report(NodeId process, Duration max_age, Time now) const;

  const ManagerSettings& settings_;
  Transport& transport_;
  NodeId self_;
  const RestartSender& sender_;
  std::map<NodeId, TimedReport> reports_;
  Time query_time_;
};

}  // namespace talvik
