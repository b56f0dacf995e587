// Alarms about progress, the managers and the outcome log.
#include <map>

#include "service/control/alarms/alarm_list.h"
#include "service/control/cause_explanation.h"

namespace talvik {
namespace {

constexpr Duration kStallTimeout = 2s;
constexpr uint64_t kMaxFailoversPerMinute = 2;
constexpr double kMaxQuotaFraction = 0.5;

void check_outcome_log(AlarmList& alarms) {
  const ClusterStatus& status = alarms.status;
  EtcdHealth etcd = status.etcd;
  // A manager that is cut off misses healthy members too.
  if (!alarms.has_listened()) etcd.absent_members.clear();
  const std::optional<Finding> cause = find_etcd_failure(etcd);
  if (etcd.is_full && cause) {
    alarms.findings.push_back(*cause);
  } else if (status.commit_age > kStallTimeout) {
    const NodeId manager{Role::kManager, status.active_manager};
    alarms.findings.push_back(
        {Severity::kCritical, "log_unavailable", cause ? cause->node : std::nullopt,
         fmt::format("{} has not reached the outcome log for {:.0f} s{}", format_node_id(manager),
                     to_seconds(status.commit_age), cause ? ": " + cause->message : ""),
         cause ? cause->advice : "Check the disks of the etcd members and the network to them."});
    if (cause) add_subjects(alarms.findings.back(), Role::kEtcd, etcd.absent_members);
  }
  if (!etcd.is_full && etcd.quota_fraction > kMaxQuotaFraction) {
    alarms.findings.push_back(
        {Severity::kWarning, "etcd_filling", std::nullopt,
         fmt::format("The outcome log uses {:.0f}% of etcd's quota", etcd.quota_fraction * 100),
         "The log is trimmed only behind two storage nodes: restore them."});
  }
  alarms.add_group(Severity::kWarning, "etcd_member_absent", Role::kEtcd,
                   status.etcd.absent_members, "not voting: the outcome log has fewer copies",
                   status.etcd.cold_start_refusal.value_or("Restart it or restore its network") +
                       ". Stop no other member until this clears.");
}

void check_progress(AlarmList& alarms) {
  const ClusterStatus& status = alarms.status;
  if (status.oldest_event_age <= kStallTimeout || count_events_in_flight(status) == 0 ||
      status.draining_event_count > 0)
    return;
  const Explanation explanation = explain_cause(status, status.bottleneck);
  alarms.findings.push_back(
      {Severity::kCritical, "stall", status.bottleneck.get_node(),
       fmt::format("Event {} has had no outcome for {:.0f} s: {}", status.decided_below,
                   to_seconds(status.oldest_event_age), explanation.condition),
       explanation.advice + " The events stay in the readout buffers."});
}

void check_managers(AlarmList& alarms) {
  const ClusterStatus& status = alarms.status;
  const bool has_standby = status.unreachable_managers.size() + 1 < status.manager_count;
  alarms.add_group(has_standby ? Severity::kWarning : alarms.get_outage_severity(),
                   "manager_unreachable", Role::kManager, status.unreachable_managers,
                   has_standby ? "not responding: it cannot take over"
                               : "not responding: no standby is left to take over",
                   "Restart it or restore its network.");
  alarms.add_group(Severity::kWarning, "standby_cut_off", Role::kManager, status.cut_off_standbys,
                   "lacking a node that the active manager hears: it might not continue a run",
                   "Restore its network. If its address has changed, reload every other host.");
  if (alarms.activity.failover_count <= kMaxFailoversPerMinute) return;
  alarms.findings.push_back(
      {Severity::kWarning, "frequent_failover", std::nullopt,
       fmt::format("The active manager changed {} times in the last minute",
                   alarms.activity.failover_count),
       "Check the load on the manager and etcd hosts, or raise manager.failover_timeout."});
}

void check_refusals(AlarmList& alarms) {
  const std::vector<RefusedPeer>& peers = alarms.status.refused_nodes;
  if (peers.empty()) return;
  std::map<Role, IndexList> others;
  for (const RefusedPeer& peer : std::span(peers).subspan(1))
    others[peer.node.role].push_back(peer.node.index);
  std::string message = "Refused: " + peers.front().reason;
  for (const auto& [role, indices] : others) message += "; also " + format_all_nodes(role, indices);
  alarms.findings.push_back({alarms.get_outage_severity(), "node_refused", peers.front().node,
                             message,
                             "Give the node a compatible build and the same cluster file, and each "
                             "id one process; then restart it."});
  for (const RefusedPeer& peer : peers) alarms.findings.back().subjects.emplace_back(peer.node);
}

void check_absent_disks(AlarmList& alarms) {
  Finding alarm{Severity::kCritical, "disk_absent"};
  for (const auto& [node, reason] : alarms.status.absent_disks) {
    alarm.node = alarm.node.value_or(node);
    alarm.message += fmt::format("{}{}", alarm.message.empty() ? "Waiting for its disk: " : ", ",
                                 format_node_id(node));
    alarm.advice +=
        fmt::format("{}{}: {}.", alarm.advice.empty() ? "" : " ", format_node_id(node), reason);
    alarm.subjects.emplace_back(node);
  }
  if (alarm.node) alarms.findings.push_back(std::move(alarm));
}

void check_foreign_nodes(AlarmList& alarms) {
  std::map<Role, IndexList> nodes;
  for (const NodeId node : alarms.status.foreign_nodes) nodes[node.role].push_back(node.index);
  for (const auto& [role, indices] : nodes) {
    alarms.add_group(Severity::kCritical, "foreign_ledger", role, indices,
                     "holding the ledger of another cluster: it is ignored",
                     role == Role::kStorage || role == Role::kTrigger
                         ? "Its files are unchanged. Mount its own disk, or format a new one."
                         : "Restart it.");
  }
}

}  // namespace

std::optional<Finding> find_etcd_failure(const EtcdHealth& etcd) {
  if (etcd.is_full) {
    return Finding{Severity::kCritical, "etcd_full", std::nullopt,
                   "etcd has reached its quota and refuses writes, so nothing can be committed",
                   "Restore two storage nodes, then restart all etcd members together."};
  }
  if (etcd.has_quorum) return std::nullopt;
  if (etcd.cold_start_refusal) {
    return Finding{Severity::kCritical, "log_unavailable", std::nullopt,
                   "etcd's cold start waits, because it could lose commits",
                   *etcd.cold_start_refusal + "."};
  }
  if (etcd.absent_members.empty()) {
    return Finding{Severity::kCritical, "log_unavailable", std::nullopt,
                   "etcd has no majority that this manager reaches",
                   "Restart the etcd members, or restore this manager's network."};
  }
  return Finding{Severity::kCritical, "log_unavailable",
                 NodeId{Role::kEtcd, etcd.absent_members.front()},
                 fmt::format("etcd has no majority without {}",
                             format_all_nodes(Role::kEtcd, etcd.absent_members)),
                 "Restart those members or restore the network to them."};
}

void check_control_nodes(AlarmList& alarms) {
  check_foreign_nodes(alarms);
  check_absent_disks(alarms);
  check_refusals(alarms);
  check_outcome_log(alarms);
  check_progress(alarms);
  check_managers(alarms);
}

}  // namespace talvik
