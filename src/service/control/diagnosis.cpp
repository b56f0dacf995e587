#include "service/control/diagnosis.h"

#include <fmt/format.h>

#include <algorithm>

#include "service/control/status_summary.h"

namespace talvik {
namespace {

/// The dead time that the rated rate allows.
constexpr double kDeadTimeLimit = 0.001;
constexpr double kCriticalDeadTime = 0.5;
constexpr double kHighOccupancy = 0.5;

struct Explanation {
  std::string condition;
  std::string advice;
};

Explanation explain_readout(const ReadoutReport& readout, uint16_t index,
                            const FaultCounts& faults) {
  const std::string mask_command = fmt::format("`talvik ctl mask {}`", index);
  if (readout.down) {
    return {"is down, so every event is stored incomplete",
            fmt::format("Restart it, or run {} to resume selection without it.", mask_command)};
  }
  if (!is_reporting(readout)) {
    return {"does not respond",
            fmt::format("Restart it or restore its network, or run {}.", mask_command)};
  }
  if (index < faults.missing_fragments.size() && get_lag(readout) <= kLagLimit &&
      faults.missing_fragments[index].get_total() > 0) {
    return {"lacks valid fragments, so events are stored without selection",
            fmt::format("Repair its source, or run {}.", mask_command)};
  }
  if (get_lag(readout) <= kLagLimit && get_occupancy(readout) > kHighOccupancy) {
    return {fmt::format("has its buffer {:.0f}% full", get_occupancy(readout) * 100),
            "Lower the trigger rate or its fragment size, or enlarge its buffer."};
  }
  return {
      fmt::format("lags by {:.0f} ms", to_seconds(get_lag(readout)) * 1000),
      fmt::format("Check its source, link and CPU. If it does not recover, run {}.", mask_command)};
}

Explanation explain_filter(const ClusterStatus& status, const FilterReport& filter,
                           uint16_t index) {
  const size_t working_count = find_nodes(status.filters, "ok").size();
  if (working_count == 0) {
    return {"and all other filters are unreachable or drained", "Start or undrain a filter."};
  }
  if (is_reporting(filter) && filter.status.is_selection_stalled) {
    return {"has a selection that does not return, in every slot",
            "Read its log, and check what the selection waits for. Each event is tried again after "
            "selection.timeout."};
  }
  return {fmt::format(
              "{}; {} of {} filters take events",
              is_reporting(filter) ? "is the slowest of an overloaded farm" : "does not respond",
              working_count, status.filters.size()),
          fmt::format("Lower the trigger rate or add filters. If only this one is slow, run "
                      "`talvik ctl drain {}`.",
                      index)};
}

Explanation explain_storage(const ClusterStatus& status, const StorageReport& storage) {
  const std::string_view state = get_node_state(storage);
  const std::string suffix = find_nodes(status.storage_nodes, "ok").size() < 2
                                 ? ", and fewer than two storage nodes can write"
                                 : "";
  if (state == "unwritable") {
    return {"has a full or failing disk" + suffix,
            "Free space with `talvik transfer --prune`, or replace the disk."};
  }
  if (state != "ok") return {"does not respond" + suffix, "Restart it or restore its network."};
  return {"cannot write the kept events fast enough" + suffix,
          "Check its disk, lower the accept rate, or add storage nodes."};
}

Explanation explain_trigger(const TriggerStatus& trigger) {
  if (!trigger.disk_error.empty()) {
    return {"cannot write its record: " + trigger.disk_error,
            "Free space on its disk, or replace the disk."};
  }
  if (!trigger.device_error.empty()) {
    return {"reports a fault of its plug-in or hardware: " + trigger.device_error,
            "Check the trigger hardware and the link to it."};
  }
  return {"was down or cannot sync its record fast enough", "Check its process and its disk."};
}

Explanation explain_cause(const ClusterStatus& status, const FaultCounts& faults, NodeId cause) {
  if (cause.role == Role::kReadout && cause.index < status.readouts.size()) {
    return explain_readout(status.readouts[cause.index], cause.index, faults);
  }
  if (cause.role == Role::kFilter && cause.index < status.filters.size()) {
    return explain_filter(status, status.filters[cause.index], cause.index);
  }
  if (cause.role == Role::kStorage && cause.index < status.storage_nodes.size()) {
    return explain_storage(status, status.storage_nodes[cause.index]);
  }
  if (cause.role == Role::kTrigger) {
    return explain_trigger(status.trigger.status);
  }
  if (cause.role == Role::kManager) {
    return {"did not reach the trigger", "Check that manager, its host and its network."};
  }
  return {"delays the commit of outcomes", "Check the etcd members, their disks and the network."};
}

/// TriggerStatus::busy_cause alternates many times a second under overload, so the dead time of
/// the latest sample decides first.
std::optional<Finding> explain_busy(const ClusterStatus& status, const RecentActivity& activity) {
  if (status.state != RunState::kRunning) return std::nullopt;
  const ActivitySample sample = activity.sample.value_or(ActivitySample{});
  const bool has_dead_time = sample.dead_time_fraction > kDeadTimeLimit;
  const std::optional<NodeId> cause = has_dead_time ? sample.dead_time_cause : status.busy_cause;
  if (!cause) return std::nullopt;
  const Explanation explanation = explain_cause(status, activity.faults, *cause);
  const std::string share =
      has_dead_time ? fmt::format(" {:.1f}% of the time", sample.dead_time_fraction * 100) : "";
  return Finding{
      sample.dead_time_fraction > kCriticalDeadTime ? Severity::kCritical : Severity::kWarning,
      "busy", cause,
      fmt::format("Busy{}: {} {}", share, format_node_id(*cause), explanation.condition),
      explanation.advice};
}

Finding describe_run_state(const ClusterStatus& status) {
  const std::string_view code = get_run_state_name(status.state);
  switch (status.state) {
    case RunState::kRunning:
      return {Severity::kOk, code, {}, fmt::format("Run {} is taking data; not busy", status.run)};
    case RunState::kPaused:
      return {Severity::kNotice,
              code,
              {},
              fmt::format("Run {} is paused", status.run),
              "Resume or stop it."};
    case RunState::kDraining:
      return {Severity::kNotice,
              code,
              {},
              fmt::format("Run {} is ending, with {} events in flight", status.run,
                          count_events_in_flight(status))};
    default:
      return {
          Severity::kNotice,
          code,
          {},
          "No run is in progress",
          status.start_obstacles.empty()
              ? "The cluster is ready to start one."
              : fmt::format("It cannot start one: {}.", fmt::join(status.start_obstacles, "; "))};
  }
}

}  // namespace

Finding diagnose_cluster(const ClusterStatus& status, const RecentActivity& activity,
                         const std::vector<Finding>& alarms) {
  // With any of these alarms, the busy cause in `status` is out of date.
  const auto outage = std::ranges::find_if(alarms, [](const Finding& alarm) {
    return alarm.code == "log_unavailable" || alarm.code == "etcd_full" ||
           alarm.code == "trigger_unreachable";
  });
  if (outage != alarms.end()) return *outage;
  if (std::optional<Finding> busy = explain_busy(status, activity)) {
    if (!alarms.empty()) busy->severity = std::max(busy->severity, alarms.front().severity);
    return std::move(*busy);
  }
  if (!alarms.empty() && alarms.front().severity == Severity::kCritical) return alarms.front();
  if (status.state == RunState::kRunning && !activity.sample) {
    return {Severity::kNotice,
            "running",
            {},
            fmt::format("Run {} is running", status.run),
            "This manager has not measured the dead time yet."};
  }
  return describe_run_state(status);
}

}  // namespace talvik
