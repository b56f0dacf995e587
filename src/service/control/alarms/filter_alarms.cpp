// Alarms about the filters, their pulls and their selection.
#include <fmt/format.h>

#include "service/control/alarms/alarm_list.h"

namespace talvik {
namespace {

constexpr size_t kMaxListedPaths = 4;

void check_presence(AlarmList& alarms) {
  const std::vector<FilterReport>& filters = alarms.status.filters;
  if (std::ranges::none_of(filters, is_available) &&
      (alarms.has_listened() || find_nodes(filters, "unreachable").empty())) {
    alarms.findings.push_back({alarms.get_outage_severity(), "no_filter", std::nullopt,
                               fmt::format("No filter takes events: {} drained, {} not reporting",
                                           find_nodes(filters, "draining").size(),
                                           find_nodes(filters, "unreachable").size()),
                               "Start a filter, or undrain one with `talvik ctl undrain N`."});
  }
  alarms.add_group(Severity::kWarning, "filter_unreachable", Role::kFilter,
                   find_nodes(filters, "unreachable"), "not reporting",
                   "Restart it, or drain it to clear this alarm. Its events go to other filters.");
}

void check_menu(AlarmList& alarms) {
  const ClusterStatus& status = alarms.status;
  if (const IndexList indices = find_nodes(status.filters, "mismatched"); !indices.empty()) {
    const bool has_other_filter = std::ranges::any_of(status.filters, is_available);
    alarms.add_group(has_other_filter ? Severity::kWarning : alarms.get_outage_severity(),
                     "filter_mismatched", Role::kFilter, indices,
                     "excluded: " + status.filters[indices.front()].menu_error,
                     "Give its host the menu's library and what that needs; it then rejoins by "
                     "itself. `talvik ctl configure` sets another menu for the next run.");
  }
  if (!status.menu.next_run_error.empty()) {
    alarms.findings.push_back({Severity::kWarning, "menu_invalid", std::nullopt,
                               "The next run cannot start: " + status.menu.next_run_error,
                               "Correct the files and run `talvik ctl apply`, or set another menu "
                               "with `talvik ctl configure`."});
  }
  alarms.add_group(Severity::kWarning, "selection_settings_differ", Role::kFilter,
                   find_nodes_if(status.filters, std::mem_fn(&FilterReport::has_other_settings)),
                   "configured with another [selection] than the active manager",
                   "Verdicts follow the menu in the ledger. Give all hosts one cluster file, and "
                   "reload the nodes that had another.");
  if (!status.menu.conditions_conflict.empty()) {
    alarms.findings.push_back(
        {Severity::kWarning, "conditions_differ", std::nullopt, status.menu.conditions_conflict,
         "Give all filter hosts the same conditions, and change them only for blocks that have not "
         "begun. A block with several versions is not good."});
  }
  if (!status.menu.ignores_cluster_file) return;
  alarms.add_group(
      Severity::kWarning, "cluster_file_ignored", Role::kManager, {status.active_manager},
      "configured with a [selection] that is not applied, so `start` is refused",
      "To use it, run `talvik ctl apply`. If this host's cluster file is stale, correct "
      "it and reload the manager.");
}

void check_selection_errors(AlarmList& alarms) {
  alarms.add_group(Severity::kWarning, "filter_failing", Role::kFilter,
                   find_nodes(alarms.status.filters, "failing"),
                   "excluded: its selection fails on events like those that other filters decide",
                   "Read its log, repair its host, and restart or undrain it.");
  const FaultCounts& faults = alarms.activity.faults;
  uint64_t error_count = 0;
  const IndexList indices = find_nodes_if(faults.selection_errors, [&](uint64_t count) {
    error_count += count;
    return count > 0;
  });
  const Severity severity = alarms.get_fault_severity(error_count);
  if (severity == Severity::kOk) return;
  alarms.add_group(severity, "selection_errors", Role::kFilter, indices,
                   fmt::format("failing to select {:.0f}% of recent events",
                               faults.get_fraction(error_count) * 100),
                   "These events are stored whole and flagged. The filter's log has the cause.");
}

/// Adds one alarm for the readouts and filters that have `fault`.
/// `describe_condition` gets the DatagramFaults of the first.
void add_datagram_alarm(AlarmList& alarms, std::string_view code, auto DatagramFaults::*fault,
                        const std::string& advice, const auto& describe_condition) {
  std::optional<std::pair<NodeId, DatagramFaults>> first;
  std::vector<std::string> names;
  Finding alarm{Severity::kWarning, code, std::nullopt, {}, advice};
  const auto add_nodes = [&](Role role, const auto& reports) {
    const IndexList indices = find_nodes_if(reports, [&](const auto& node) {
      return is_reporting(node) && node.status.counters.datagram_faults.*fault;
    });
    if (indices.empty()) return;
    if (!first) first = {{role, indices[0]}, reports[indices[0]].status.counters.datagram_faults};
    names.push_back(format_all_nodes(role, indices));
    add_subjects(alarm, role, indices);
  };
  add_nodes(Role::kReadout, alarms.status.readouts);
  add_nodes(Role::kFilter, alarms.status.filters);
  if (!first) return;
  alarm.node = first->first;
  alarm.message = fmt::format("{} {}", fmt::join(names, ", "), describe_condition(first->second));
  alarms.findings.push_back(std::move(alarm));
}

void check_datagrams(AlarmList& alarms) {
  add_datagram_alarm(
      alarms, "socket_buffer_small", &DatagramFaults::small_buffer_bytes,
      "Set net.core.rmem_max and net.core.wmem_max to 16777216 on its host, and restart it.",
      [](const DatagramFaults& faults) {
        return fmt::format("limited to a UDP buffer of {} bytes, which drops or delays bursts",
                           faults.small_buffer_bytes);
      });
  add_datagram_alarm(
      alarms, "tcp_fallback", &DatagramFaults::is_port_unavailable,
      "Its log has the cause. End the program that has the port, and restart the node.",
      [](const DatagramFaults&) { return "using only TCP: its UDP port is unavailable"; });
  add_datagram_alarm(
      alarms, "tcp_fallback", &DatagramFaults::failed_path_count,
      "Let UDP pass to and from the readouts' ports, and give the whole path one MTU.",
      [](const DatagramFaults& faults) {
        return fmt::format(
            "pulling over TCP: no full UDP datagram arrives from {} of the readouts, first "
            "readout:{}",
            faults.failed_path_count, faults.first_failed_source);
      });
}

void add_path_alarm(AlarmList& alarms, PathActivity::Anomaly anomaly, std::string_view code,
                    std::string_view condition) {
  std::vector<std::string> names;
  for (const PathActivity& path : alarms.activity.paths) {
    if (path.anomaly == anomaly) names.push_back(path.name);
  }
  if (names.empty()) return;
  const std::vector<AlarmSubject> subjects(names.begin(), names.end());
  const size_t omitted_count = names.size() - std::min(names.size(), kMaxListedPaths);
  names.resize(names.size() - omitted_count);
  alarms.findings.push_back(
      {Severity::kWarning, code, std::nullopt,
       fmt::format("Path {}{} {}", fmt::join(names, ", "),
                   omitted_count > 0 ? fmt::format(" and {} more", omitted_count) : "", condition),
       "Check the beam, and the detectors and conditions that the path uses.", subjects});
}

}  // namespace

void check_filters(AlarmList& alarms) {
  check_presence(alarms);
  check_datagrams(alarms);
  check_menu(alarms);
  check_selection_errors(alarms);
  add_path_alarm(alarms, PathActivity::kSilent, "path_silent", "stopped firing");
  add_path_alarm(alarms, PathActivity::kFlooding, "path_flooding",
                 fmt::format("firing over {} times as often as earlier in this run",
                             PathHistory::kFloodFactor));
}

}  // namespace talvik
