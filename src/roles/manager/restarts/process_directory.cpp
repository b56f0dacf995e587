#include "roles/manager/restarts/process_directory.h"

#include "config/syntax/node_list.h"

namespace talvik {
namespace {

constexpr Duration kQueryInterval = 1s;
constexpr Duration kReadinessLifetime = 500ms;

}  // namespace

std::vector<NodeId> ProcessDirectory::list_processes() const {
  std::vector<NodeId> processes;
  for (size_t role = 0; role < kRoleCount; ++role) {
    NodeId node{static_cast<Role>(role)};
    const uint16_t count = node.role == Role::kEtcd ? settings_.etcd_member_count
                                                    : settings_.get_node_count(node.role);
    for (; node.index < count; ++node.index) {
      const bool is_hosted =
          node.role == Role::kReadout && settings_.first_sources[node.index] != node.index;
      if (!is_hosted && !settings_.members.is_retired(node)) processes.push_back(node);
    }
  }
  return processes;
}

const Build* ProcessDirectory::find_build(NodeId process, Time now) const {
  if (process.role != Role::kEtcd) return transport_.find_build(process);
  const RestartReport* report = find_recent_report(process, kReportTimeout, now);
  return report != nullptr ? &report->build : nullptr;
}

std::vector<BuildReport> ProcessDirectory::list_builds(Time now) const {
  std::map<Build, std::vector<NodeId>> groups;
  for (const NodeId process : list_processes()) {
    if (const Build* build = find_build(process, now)) groups[*build].push_back(process);
  }
  std::vector<BuildReport> builds;
  builds.reserve(groups.size());
  for (const auto& [build, processes] : groups)
    builds.push_back({build, format_node_selectors(processes)});
  return builds;
}

const RestartReport& ProcessDirectory::get_report(NodeId process) const {
  static const RestartReport kEmptyReport;
  const auto entry = reports_.find(process);
  return entry != reports_.end() ? entry->second.report : kEmptyReport;
}

const RestartReport* ProcessDirectory::find_recent_report(NodeId process, Duration max_age,
                                                          Time now) const {
  const auto entry = reports_.find(process);
  return entry != reports_.end() && now < entry->second.time + max_age ? &entry->second.report
                                                                       : nullptr;
}

bool ProcessDirectory::is_ready(NodeId process, Time now) const {
  const RestartReport* report = find_recent_report(process, kReadinessLifetime, now);
  return report != nullptr && report->is_ready;
}

void ProcessDirectory::send_request(NodeId process, const RestartRequest& request, Time now) {
  if (process != self_ && process.role != Role::kEtcd) return transport_.send(process, request);
  if (sender_) sender_(process, request, now);
}

void ProcessDirectory::handle_report(NodeId process, RestartReport report, Time now) {
  reports_[process] = {std::move(report), now};
}

void ProcessDirectory::query_etcd_members(Time now) {
  if (now < query_time_) return;
  query_time_ = now + kQueryInterval;
  for (NodeId member{Role::kEtcd}; member.index < settings_.etcd_member_count; ++member.index)
    send_request(member, {}, now);
}

}  // namespace talvik
