#include "service/control/diagnosis.h"

#include <fmt/format.h>

#include <algorithm>

#include "service/control/cause_explanation.h"
#include "service/control/status_summary.h"

namespace talvik {
namespace {

/// The dead time that the rated rate allows.
constexpr double kDeadTimeLimit = 0.001;
constexpr double kCriticalDeadTime = 0.5;

/// With such an alarm, the busy cause in the status is out of date.
bool is_outage(const Finding& alarm) {
  return alarm.code == "log_unavailable" || alarm.code == "etcd_full" ||
         alarm.code == "trigger_unreachable";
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
      return {Severity::kNotice,
              code,
              {},
              "No run is in progress",
              status.unmet_start_conditions.empty()
                  ? "The cluster is ready to start one."
                  : fmt::format("It cannot start one: {}.",
                                fmt::join(status.unmet_start_conditions, "; "))};
  }
}

/// True if the trigger may be reporting to a successor, so that its silence shows no dead time.
bool may_miss_reports(const ClusterStatus& status) {
  return status.is_unconfirmed && status.unreported_time > 0ns;
}

}  // namespace

// TriggerStatus::busy_cause alternates many times a second under overload, so the dead time of
// the latest sample decides first.
std::optional<Finding> explain_busy(const ClusterStatus& status, const RecentActivity& activity,
                                    const std::vector<Finding>& alarms) {
  if (status.state != RunState::kRunning || std::ranges::any_of(alarms, is_outage) ||
      may_miss_reports(status))
    return std::nullopt;
  const ActivitySample sample = activity.sample.value_or(ActivitySample{});
  const bool has_dead_time = sample.dead_time_fraction > kDeadTimeLimit;
  const std::optional<BusyCause> cause = has_dead_time ? sample.dead_time_cause : status.busy_cause;
  if (!cause) return std::nullopt;
  const Explanation explanation = explain_cause(status, *cause);
  const std::string share =
      has_dead_time ? fmt::format(" {:.1f}% of the time", sample.dead_time_fraction * 100) : "";
  return Finding{
      sample.dead_time_fraction > kCriticalDeadTime ? Severity::kCritical : Severity::kWarning,
      "busy", cause->get_node(), fmt::format("Busy{}: {}", share, explanation.condition),
      explanation.advice};
}

Finding diagnose_cluster(const ClusterStatus& status, const RecentActivity& activity,
                         const std::vector<Finding>& alarms) {
  const auto outage = std::ranges::find_if(alarms, is_outage);
  if (outage != alarms.end()) return *outage;
  if (std::optional<Finding> busy = explain_busy(status, activity, alarms)) {
    // `stall` repeats the cause of the dead time.
    const auto worst =
        std::ranges::find_if(alarms, [](const Finding& alarm) { return alarm.code != "stall"; });
    if (worst != alarms.end() && worst->severity >= busy->severity)
      busy->message = fmt::format("{}. {}", worst->message, busy->message);
    if (!alarms.empty()) busy->severity = std::max(busy->severity, alarms.front().severity);
    return std::move(*busy);
  }
  if (!alarms.empty() && alarms.front().severity == Severity::kCritical) return alarms.front();
  if (status.state == RunState::kRunning && (!activity.sample || may_miss_reports(status))) {
    return {Severity::kNotice,
            "running",
            {},
            fmt::format("Run {} is running", status.run),
            "This manager has not measured the dead time yet."};
  }
  return describe_run_state(status);
}

}  // namespace talvik
