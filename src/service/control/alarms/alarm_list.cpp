#include "service/control/alarms/alarm_list.h"

namespace talvik {
namespace {

constexpr double kWarningFaultFraction = 0.01;
constexpr double kCriticalFaultFraction = 0.25;

// These alarms rest on what the manager has not heard, so it must have listened for some time.
constexpr auto kSilenceCodes = std::to_array<std::string_view>(
    {"stall", "etcd_member_absent", "manager_unreachable", "trigger_unreachable",
     "readout_unreachable", "readout_lag", "masked_readout_down", "filter_unreachable",
     "storage_unreachable"});

/// The manager can neither confirm such an alarm yet, nor clear one of its predecessor.
void replace_silence_alarms(AlarmList& alarms) {
  const auto is_silence_alarm = [](const auto& alarm) {
    return std::ranges::count(kSilenceCodes, alarm.code) > 0;
  };
  if (std::erase_if(alarms.findings, is_silence_alarm) == 0 &&
      std::ranges::none_of(alarms.status.open_alarms, is_silence_alarm)) {
    return;
  }
  alarms.findings.push_back({Severity::kNotice, "health_unknown", std::nullopt,
                             "The active manager has not yet heard from all nodes",
                             "Stop no node until this clears, within 2 s."});
}

/// Returns one alarm for each code. `alarms` must have the most severe first.
std::vector<Finding> merge_alarms(std::vector<Finding> alarms) {
  std::vector<Finding> merged;
  for (Finding& alarm : alarms) {
    const auto first = std::ranges::find(merged, alarm.code, &Finding::code);
    if (first == merged.end()) {
      merged.push_back(std::move(alarm));
      continue;
    }
    first->message += "; " + alarm.message;
    if (first->advice.find(alarm.advice) == std::string::npos) first->advice += " " + alarm.advice;
    first->subjects.insert(first->subjects.end(), alarm.subjects.begin(), alarm.subjects.end());
  }
  return merged;
}

}  // namespace

void AlarmList::add_group(Severity severity, std::string_view code, Role role,
                          const IndexList& indices, std::string_view condition,
                          const std::string& advice) {
  if (indices.empty()) return;
  findings.push_back({severity, code, NodeId{role, indices.front()},
                      fmt::format("{} {}", format_all_nodes(role, indices), condition), advice});
  add_subjects(findings.back(), role, indices);
}

void add_subjects(Finding& alarm, Role role, const IndexList& indices) {
  for (const uint16_t index : indices) alarm.subjects.emplace_back(NodeId{role, index});
}

Severity AlarmList::get_outage_severity() const {
  return is_run_in_progress(status) ? Severity::kCritical : Severity::kWarning;
}

Severity AlarmList::get_fault_severity(uint64_t count) const {
  const double fraction = activity.faults.get_fraction(count);
  if (fraction < kWarningFaultFraction) return Severity::kOk;
  return fraction < kCriticalFaultFraction ? Severity::kWarning : Severity::kCritical;
}

std::vector<Finding> find_alarms(const ClusterStatus& status, const RecentActivity& activity) {
  AlarmList alarms{status, activity};
  check_losses(alarms);  // The top line names the first of the most severe alarms.
  check_control_nodes(alarms);
  check_trigger(alarms);
  check_readouts(alarms);
  check_filters(alarms);
  check_storage_nodes(alarms);
  check_transfer(alarms);
  if (!alarms.has_listened()) replace_silence_alarms(alarms);
  std::ranges::stable_sort(alarms.findings, std::greater(), &Finding::severity);
  return merge_alarms(std::move(alarms.findings));
}

}  // namespace talvik
