// Quantities that the API, the diagnosis and the metrics all derive from a ClusterStatus.
#pragma once

#include "ledger/recorded_fraction.h"
#include "wire/control.h"

namespace talvik {

inline constexpr std::array kRunStates = {RunState::kReady, RunState::kRunning, RunState::kPaused,
                                          RunState::kDraining, RunState::kStopped};

/// These return "ok", or the state that matters most to an operator.
/// masked, down, unreachable, desynchronized
std::string_view get_node_state(const ReadoutReport& readout);
std::string_view get_node_state(const FilterReport& filter);    ///< draining, unreachable, failing
std::string_view get_node_state(const StorageReport& storage);  ///< down, unreachable, unwritable

template <class Report>
std::vector<uint16_t> find_nodes(const std::vector<Report>& reports, std::string_view state) {
  return find_nodes_if(reports, [&](const Report& node) { return get_node_state(node) == state; });
}

/// True if `readout` could serve fragments, whether it is masked or not.
bool is_delivering(const ReadoutReport& readout);

/// These refine the states that an operator sets: "masked" is "masked_down" unless the readout
/// delivers, and "draining" is "drained" once the filter is idle, or "drained_unreachable".
std::string_view get_detailed_state(const ReadoutReport& readout);
std::string_view get_detailed_state(const FilterReport& filter);

/// The larger of its fragment lag and its response lag.
Duration get_lag(const ReadoutReport& readout);
/// The used fraction of its buffer.
double get_occupancy(const ReadoutReport& readout);

/// Returns 0 for a counter that has restarted.
inline uint64_t get_increase(uint64_t previous, uint64_t current) {
  return current - std::min(previous, current);
}

bool is_run_in_progress(const ClusterStatus& status);
inline uint64_t count_decided_events(const ClusterStatus& status) {
  return status.counts.accepted + status.counts.rejected + status.counts.incomplete;
}
uint64_t count_events_in_flight(const ClusterStatus& status);
/// Returns the readouts that have yet to save fragments beyond the final count of the open run.
std::vector<uint16_t> find_readouts_with_raw_tail(const ClusterStatus& status);
/// Returns the run's times, with `unreported_time` as dead time.
TriggerInterval estimate_run_times(const ClusterStatus& status);
/// The dead time of the run, over its time without pauses.
double get_dead_time_fraction(const ClusterStatus& status);
RecordedFraction get_recorded_fraction(const ClusterStatus& status);

}  // namespace talvik
