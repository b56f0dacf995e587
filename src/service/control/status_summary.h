// Quantities that the API, the diagnosis and the metrics all derive from a ClusterStatus.
#pragma once

#include "wire/control.h"

namespace talvik {

/// A node whose last report is older than this is treated as unreachable.
inline constexpr Duration kReportTimeout = 2s;

inline constexpr std::array kRunStates = {RunState::kReady, RunState::kRunning, RunState::kPaused,
                                          RunState::kDraining, RunState::kStopped};

template <class Status>
bool is_reporting(const NodeReport<Status>& report) {
  return report.connected && report.age && *report.age < kReportTimeout;
}

/// These return "ok", or the state that matters most to an operator.
std::string_view get_node_state(const ReadoutReport& readout);  ///< masked, down, unreachable
std::string_view get_node_state(const FilterReport& filter);    ///< unreachable, draining
std::string_view get_node_state(const StorageReport& storage);  ///< down, unreachable, unwritable

template <class Report>
std::vector<uint16_t> find_nodes(const std::vector<Report>& reports, std::string_view state) {
  std::vector<uint16_t> indices;
  for (size_t index = 0; index < reports.size(); ++index) {
    if (get_node_state(reports[index]) == state) indices.push_back(index);
  }
  return indices;
}

/// The larger of its fragment lag and its response lag.
Duration get_lag(const ReadoutReport& readout);
/// The used fraction of its buffer.
double get_occupancy(const ReadoutReport& readout);

bool is_run_in_progress(const ClusterStatus& status);
inline uint64_t count_decided_events(const ClusterStatus& status) {
  return status.counts.accepted + status.counts.rejected + status.counts.incomplete;
}
uint64_t count_events_in_flight(const ClusterStatus& status);
/// The dead time of the run, over its time without pauses.
double get_dead_time_fraction(const ClusterStatus& status);

}  // namespace talvik
