#include <fmt/core.h>

#include <algorithm>

#include "config/node_selector.h"
#include "service/control/diagnosis.h"
#include "service/control/status_summary.h"
#include "wire/storage_messages.h"

namespace talvik {
namespace {

constexpr Duration kStallTimeout = 2s;
constexpr double kMinFreeFraction = 0.1;
constexpr double kMinSecondsUntilFull = 15 * 60;
constexpr uint64_t kMaxFailoversPerMinute = 2;
constexpr size_t kMaxListedNodes = 8;

/// Returns a text such as "readout:3,7-9", shortened if there are many `indices`.
std::string format_nodes(Role role, IndexList indices) {
  const size_t omitted_count = indices.size() - std::min(indices.size(), kMaxListedNodes);
  indices.resize(indices.size() - omitted_count);
  return fmt::format("{}:{}{}", get_role_name(role), format_index_list(indices),
                     omitted_count == 0 ? "" : fmt::format(" and {} more", omitted_count));
}

class AlarmFinder {
 public:
  AlarmFinder(const ClusterStatus& status, const RecentActivity& activity)
      : status_(status), activity_(activity) {}

  std::vector<Finding> find_all() {
    check_progress();
    check_failovers();
    check_control_nodes();
    check_readouts();
    check_lag();
    check_filters();
    check_storage_nodes();
    check_copies();
    check_disk_space();
    std::ranges::stable_sort(alarms_, std::greater(), &Finding::severity);
    return std::move(alarms_);
  }

 private:
  /// Adds one alarm for all of `indices`, if any, so that the list stays short in a large cluster.
  void add_group_alarm(Severity severity, std::string_view code, Role role,
                       const IndexList& indices, std::string_view condition,
                       const std::string& advice) {
    if (indices.empty()) return;
    alarms_.push_back({severity, code, NodeId{role, indices.front()},
                       fmt::format("{} {}", format_nodes(role, indices), condition), advice});
  }

  void check_progress() {
    if (status_.commit_age > kStallTimeout) {
      alarms_.push_back({Severity::kCritical, "log_unavailable",
                         NodeId{Role::kManager, status_.active_manager},
                         fmt::format("manager:{} has not reached the outcome log for {:.0f} s",
                                     status_.active_manager, to_seconds(status_.commit_age)),
                         "Restore a majority of the etcd members and the network to them."});
    }
    if (!is_reporting(status_.trigger)) {
      add_group_alarm(get_outage_severity(), "trigger_unreachable", Role::kTrigger, {0},
                      "does not report, so trigger counts are out of date",
                      "Restart the trigger or restore its network.");
    }
    if (status_.oldest_event_age > kStallTimeout && count_events_in_flight(status_) > 0) {
      alarms_.push_back({Severity::kCritical, "stall", status_.bottleneck,
                         fmt::format("Event {} has had no outcome for {:.0f} s, waiting for {}",
                                     status_.decided_below, to_seconds(status_.oldest_event_age),
                                     format_node_id(status_.bottleneck)),
                         "Check that node. The events stay in the readout buffers."});
    }
  }

  void check_failovers() {
    if (activity_.failover_count <= kMaxFailoversPerMinute) return;
    alarms_.push_back(
        {Severity::kWarning, "frequent_failover", std::nullopt,
         fmt::format("The active manager changed {} times in the last minute",
                     activity_.failover_count),
         "Check the load on the manager and etcd hosts, or raise manager.failover_timeout."});
  }

  void check_control_nodes() {
    add_group_alarm(Severity::kWarning, "manager_unreachable", Role::kManager,
                    status_.disconnected_managers, "not connected: it cannot take over",
                    "Restart it or restore its network.");
    add_group_alarm(Severity::kWarning, "etcd_member_absent", Role::kEtcd,
                    status_.absent_etcd_members, "not voting: the outcome log has fewer copies",
                    "Restart it or restore its network. Stop no other member until this clears.");
  }

  void check_readouts() {
    add_group_alarm(Severity::kCritical, "readout_down", Role::kReadout,
                    find_nodes(status_.readouts, "down"), "down: every event is stored incomplete",
                    "Restart it, or mask it so that selection resumes without it.");
    add_group_alarm(get_outage_severity(), "readout_unreachable", Role::kReadout,
                    find_nodes(status_.readouts, "unreachable"), "not reporting",
                    "Restart it or restore its network. Events wait until manager.source_timeout.");
    add_group_alarm(Severity::kNotice, "readout_masked", Role::kReadout,
                    find_nodes(status_.readouts, "masked"),
                    "masked: kept events are stored incomplete", "Unmask it once it is repaired.");
  }

  void check_lag() {
    IndexList lagging;
    Duration largest_lag{};
    for (const uint16_t index : find_nodes(status_.readouts, "ok")) {
      const Duration lag = get_lag(status_.readouts[index]);
      if (lag > kLagLimit) lagging.push_back(index);
      largest_lag = std::max(largest_lag, lag);
    }
    add_group_alarm(Severity::kWarning, "readout_lag", Role::kReadout, lagging,
                    fmt::format("lagging by up to {:.0f} ms", to_seconds(largest_lag) * 1000),
                    "Check its source, link and CPU. No data is lost.");
  }

  void check_filters() {
    const bool has_filter = !find_nodes(status_.filters, "ok").empty();
    add_group_alarm(has_filter ? Severity::kWarning : get_outage_severity(), "filter_unreachable",
                    Role::kFilter, find_nodes(status_.filters, "unreachable"), "not reporting",
                    "Restart it, or drain it to clear this alarm. Its events go to other filters.");
  }

  void check_storage_nodes() {
    const bool has_pair = find_nodes(status_.storage_nodes, "ok").size() >= 2;
    const Severity severity = has_pair ? Severity::kWarning : get_outage_severity();
    add_group_alarm(severity, "storage_unreachable", Role::kStorage,
                    find_nodes(status_.storage_nodes, "unreachable"),
                    "not reporting: its events have at most one reachable copy",
                    "Restart it. After storage.timeout, its events are copied to other nodes.");
    add_group_alarm(severity, "storage_down", Role::kStorage,
                    find_nodes(status_.storage_nodes, "down"), "down",
                    "Restart or replace it; an empty disk is fine.");
    add_group_alarm(Severity::kCritical, "disk_unwritable", Role::kStorage,
                    find_nodes(status_.storage_nodes, "unwritable"),
                    "cannot write: its disk is full or failing",
                    "Move finished runs off and prune them, or replace the disk.");
  }

  void check_copies() {
    IndexList nodes;
    IndexList unchecked_nodes;
    uint64_t batch_count = 0;
    for (size_t index = 0; index < status_.storage_nodes.size(); ++index) {
      const StorageReport& storage = status_.storage_nodes[index];
      if (!is_reporting(storage)) continue;
      // Until a restarted node has checked the whole ledger, its counts are too low.
      if (storage.status.published_sequence == 0) unchecked_nodes.push_back(index);
      const uint64_t count =
          storage.status.single_copy_batch_count + storage.status.missing_batch_count;
      if (count == 0) continue;
      nodes.push_back(index);
      batch_count += count;
    }
    add_group_alarm(Severity::kCritical, "single_copy", Role::kStorage, nodes,
                    fmt::format("reporting {} batches of events with only one copy", batch_count),
                    "Stop no storage node until the repair ends. It needs two writable nodes.");
    add_group_alarm(Severity::kWarning, "copies_unchecked", Role::kStorage, unchecked_nodes,
                    "comparing its files with the ledger: events may have only one copy",
                    "Stop no storage node until this clears.");
  }

  void check_disk_space() {
    IndexList nodes;
    uint64_t least_free_bytes = UINT64_MAX;
    for (const uint16_t index : find_nodes(status_.storage_nodes, "ok")) {
      const StorageStatus& storage = status_.storage_nodes[index].status;
      const auto free_bytes = static_cast<double>(storage.free_bytes);
      const std::vector<double>& rates = activity_.storage_fill_rates;
      const double fill_rate = index < rates.size() ? rates[index] : 0;
      if (free_bytes <
              kMinFreeFraction * (free_bytes + static_cast<double>(storage.stored_bytes)) ||
          free_bytes < kMinSecondsUntilFull * fill_rate) {
        nodes.push_back(index);
        least_free_bytes = std::min(least_free_bytes, storage.free_bytes);
      }
    }
    add_group_alarm(
        Severity::kWarning, "disk_filling", Role::kStorage, nodes,
        fmt::format("filling up: {:.1f} GB free", static_cast<double>(least_free_bytes) / 1e9),
        "Move finished runs off and prune them.");
  }

  Severity get_outage_severity() const {
    return is_run_in_progress(status_) ? Severity::kCritical : Severity::kWarning;
  }

  const ClusterStatus& status_;
  const RecentActivity& activity_;
  std::vector<Finding> alarms_;
};

}  // namespace

std::vector<Finding> find_alarms(const ClusterStatus& status, const RecentActivity& activity) {
  return AlarmFinder(status, activity).find_all();
}

}  // namespace talvik
