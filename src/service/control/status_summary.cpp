#include "service/control/status_summary.h"

#include <algorithm>

namespace talvik {

std::string_view get_node_state(const ReadoutReport& readout) {
  if (readout.masked) return "masked";
  if (readout.down) return "down";
  return is_reporting(readout) ? "ok" : "unreachable";
}

std::string_view get_node_state(const FilterReport& filter) {
  if (filter.draining) return "draining";
  return is_reporting(filter) ? "ok" : "unreachable";
}

std::string_view get_node_state(const StorageReport& storage) {
  if (!storage.up) return "down";
  if (!is_reporting(storage)) return "unreachable";
  return storage.status.writable ? "ok" : "unwritable";
}

Duration get_lag(const ReadoutReport& readout) {
  return std::max(readout.fragment_lag, readout.response_lag);
}

double get_occupancy(const ReadoutReport& readout) {
  if (readout.status.capacity_bytes == 0) return 0;
  return static_cast<double>(readout.status.held_bytes) /
         static_cast<double>(readout.status.capacity_bytes);
}

bool is_run_in_progress(const ClusterStatus& status) {
  return status.state != RunState::kReady && status.state != RunState::kStopped;
}

uint64_t count_events_in_flight(const ClusterStatus& status) {
  return status.triggered - std::min(status.triggered, count_decided_events(status));
}

double get_dead_time_fraction(const ClusterStatus& status) {
  const TriggerInterval& totals = status.trigger.status.totals;
  const Duration unpaused_time = totals.end_time - totals.paused_time;
  if (unpaused_time <= Duration::zero()) return 0;
  Duration dead_time{};
  for (const DeadTime& part : status.dead_times) dead_time += part.duration;
  return std::min(1.0, to_seconds(dead_time) / to_seconds(unpaused_time));
}

}  // namespace talvik
