#include "service/control/status_summary.h"

#include <algorithm>
#include "format/time_accounting.h"

namespace talvik {

std::string_view get_node_state(const ReadoutReport& readout) {
  if (readout.masked) return "masked";
  if (readout.down) return "down";
  if (!is_reporting(readout)) return "unreachable";
  return readout.is_desynchronized ? "desynchronized" : "ok";
}

std::string_view get_node_state(const FilterReport& filter) {
  if (filter.retired) return "retired";
  if (filter.draining) return "draining";
  if (!is_reporting(filter)) return "unreachable";
  if (!filter.menu_error.empty()) return "mismatched";
  if (filter.preparing) return "preparing";
  if (filter.failing) return "failing";
  return is_ready(filter) ? "ok" : "waiting";
}

std::string_view get_node_state(const StorageReport& storage) {
  if (storage.retired) return "retired";
  if (!storage.up && !storage.is_new) return "down";
  if (!is_reporting(storage)) return "unreachable";
  return storage.status.writable && storage.status.disk_health == DiskHealth::kWorking
             ? "ok"
             : "unwritable";
}

bool is_delivering(const ReadoutReport& readout) {
  return is_reporting(readout) && !readout.status.is_source_silent &&
         readout.status.health.level != SourceHealth::kError;
}

std::string_view get_detailed_state(const ReadoutReport& readout) {
  return readout.masked && !is_delivering(readout) ? "masked_down" : get_node_state(readout);
}

std::string_view get_detailed_state(const FilterReport& filter) {
  if (filter.retired || !filter.draining) return get_node_state(filter);
  if (!is_reporting(filter)) return "drained_unreachable";
  return filter.assigned_events > 0 || filter.status.may_lend ? "draining" : "drained";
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

std::vector<uint16_t> find_readouts_with_raw_tail(const ClusterStatus& status) {
  return find_nodes_if(status.readouts, [&](const ReadoutReport& readout) {
    return is_run_in_progress(status) && is_reporting(readout) && readout.status.has_raw_tail;
  });
}

uint64_t count_events_in_flight(const ClusterStatus& status) {
  return status.triggered - std::min(status.triggered, count_decided_events(status));
}

TriggerInterval estimate_run_times(const ClusterStatus& status) {
  TriggerInterval times{.end_time = status.run_time + status.unreported_time,
                        .paused_time = status.paused_time,
                        .dead_times = status.dead_times};
  const bool has_device_fault =
      is_reporting(status.trigger) && !status.trigger.status.device_error.empty();
  BusyCause cause = has_device_fault ? BusyCause(BusyCause::kHardware) : kTriggerId;
  // A manager that was paused or cut off has missed the reports of a healthy trigger too.
  if (status.listening_time < kReportTimeout / 2)
    cause = {BusyCause::kManager, status.active_manager};
  add_dead_time(times.dead_times, cause, status.unreported_time);
  return times;
}

double get_dead_time_fraction(const ClusterStatus& status) {
  const TriggerInterval times = estimate_run_times(status);
  return compute_dead_time_fraction(times.dead_times, get_active_time(times));
}

RecordedFraction get_recorded_fraction(const ClusterStatus& status) {
  // A trigger that cannot open its record reports dead time, but no vetoes. NaN is null in JSON.
  const TriggerStatus& trigger = status.trigger.status;
  if (is_run_in_progress(status) && !trigger.run_time && !trigger.disk_error.empty())
    return {.recorded = std::numeric_limits<double>::quiet_NaN()};
  const TriggerInterval times = estimate_run_times(status);
  return compute_recorded_fraction(
      status.counts, status.masked_rejected_count, status.vetoed, times.dead_times,
      compute_time_share(status.uncounted_time + status.unreported_time, get_active_time(times)));
}

}  // namespace talvik
