#include "testbed/scenario/run_recorder.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <numeric>

#include "deploy/status_text.h"
#include "format/time_accounting.h"

namespace talvik {
namespace {

using nlohmann::json;

/// At this count, every other sample is dropped and the sampling interval doubles.
constexpr size_t kMaxSampleCount = 4000;
/// Memory is measured at most 1/50 of the time: reading /proc for 2,000 processes is not free.
constexpr int kMemoryIntervalFactor = 50;
constexpr Duration kMinReportedLag = 25ms;
constexpr size_t kMaxLaggingNodes = 16;

template <class T>
void raise_to(T& peak, T value) {
  peak = std::max(peak, value);
}

template <class T>
json format_by_role(const std::array<T, kRoleCount>& values) {
  json object;
  for (size_t role = 0; role < kRoleCount; ++role) {
    object[std::string(get_role_name(static_cast<Role>(role)))] = values[role];
  }
  return object;
}

double to_milliseconds(Duration duration) { return to_seconds(duration) * 1e3; }

}  // namespace

void RunRecorder::CounterTotal::update(uint64_t value) {
  total += value >= last_value ? value - last_value : value;
  last_value = value;
}

void RunRecorder::record_status(const ClusterStatus& status, Time now) {
  record_counters(status);
  farm_.record_statistics(status.epoch, status.farm);
  for (const FilterReport& filter : status.filters) {
    raise_to(peak_filter_bytes_, filter.status.peak_bytes);
  }
  for (size_t index = 0; index < status.readouts.size(); ++index) {
    const ReadoutReport& readout = status.readouts[index];
    if (get_lag(readout) < kMinReportedLag) continue;
    Lag& peak = peak_lags_[{Role::kReadout, static_cast<uint16_t>(index)}];
    raise_to(peak.fragment_lag, readout.fragment_lag);
    raise_to(peak.response_lag, readout.response_lag);
  }
  const bool state_changed = samples_.empty() || samples_.back().state != status.state;
  // A leak is largest at the end of a run.
  if (now >= next_memory_time_ || (state_changed && status.state == RunState::kStopped))
    record_memory(status, now);
  if (now >= next_sample_time_ || state_changed || status.settled) {
    next_sample_time_ = now + sample_interval_;
    record_sample(status);
  }
}

void RunRecorder::add_cpu_seconds(double sign) {
  for (size_t role = 0; role < kRoleCount; ++role) {
    running_cpu_seconds_[role] += sign * processes_.get_cpu_seconds()[role];
  }
  const ProcessTree tree;
  for (const auto& [node, process_id] : processes_.get_process_ids()) {
    running_cpu_seconds_[static_cast<size_t>(node.role)] += sign * tree.get_cpu_seconds(process_id);
  }
}

void RunRecorder::record_counters(const ClusterStatus& status) {
  const auto update = [this](NodeId node, const NodeCounters& counters) {
    counters_["malformed_frames"][node].update(counters.malformed_frames);
    counters_["other_run_messages"][node].update(counters.other_run_messages);
    counters_["discarded_fragments"][node].update(counters.discarded_fragments);
  };
  const auto update_role = [&](Role role, const auto& reports) {
    for (size_t index = 0; index < reports.size(); ++index) {
      if (!reports[index].age) continue;
      update({role, static_cast<uint16_t>(index)}, reports[index].status.counters);
    }
  };
  const NodeId manager{Role::kManager, status.active_manager};
  update(manager, status.counters);
  counters_["hedges"][manager].update(status.hedge_count);
  update_role(Role::kTrigger, std::span(&status.trigger, 1));
  update_role(Role::kReadout, status.readouts);
  update_role(Role::kFilter, status.filters);
  update_role(Role::kStorage, status.storage_nodes);
}

void RunRecorder::record_sample(const ClusterStatus& status) {
  if (status.run == 0) return;
  Sample sample{.run = status.run,
                .state = status.state,
                .run_time = status.run_time,
                .triggered = status.triggered,
                .decided = count_decided_events(status),
                .dead_time = sum_dead_times(status.dead_times),
                .max_latency = status.max_latency,
                .busy_cause = status.busy_cause,
                .resident_bytes = resident_bytes_};
  for (const ReadoutReport& readout : status.readouts) {
    if (!readout.connected || readout.status.capacity_bytes == 0) continue;
    sample.readout_bytes += readout.status.held_bytes;
    raise_to(sample.readout_occupancy, get_occupancy(readout));
  }
  for (const FilterReport& filter : status.filters) {
    if (filter.connected) raise_to(sample.filter_bytes, filter.status.held_bytes);
  }
  if (samples_.size() == kMaxSampleCount) {
    std::erase_if(samples_, [index = 0](const Sample&) mutable { return index++ % 2 == 1; });
    sample_interval_ *= 2;
  }
  samples_.push_back(sample);
}

// Filters report the memory of their workers, so no sample has to read 13,500 more processes.
uint64_t RunRecorder::measure_node_bytes(NodeId node, pid_t process_id,
                                         const ClusterStatus& status) {
  uint64_t bytes = measure_resident_bytes(process_id);
  if (node.role == Role::kFilter && node.index < status.filters.size())
    bytes += status.filters[node.index].status.worker_bytes;
  if (node.role != Role::kEtcd) return bytes;
  if (!etcd_tree_ || etcd_tree_->measure_descendant_bytes(process_id) == 0) etcd_tree_.emplace();
  return bytes + etcd_tree_->measure_descendant_bytes(process_id);
}

void RunRecorder::record_memory(const ClusterStatus& status, Time now) {
  resident_bytes_ = {};
  for (const auto& [node, process_id] : processes_.get_process_ids()) {
    const auto role = static_cast<size_t>(node.role);
    const uint64_t bytes = measure_node_bytes(node, process_id, status);
    resident_bytes_[role] += bytes;
    raise_to(peak_node_resident_bytes_[role], bytes);
    raise_to(peak_resident_bytes_[role], resident_bytes_[role]);
  }
  raise_to(peak_total_resident_bytes_, std::reduce(resident_bytes_.begin(), resident_bytes_.end()));
  next_memory_time_ =
      now + std::clamp<Duration>((get_monotonic_time() - now) * kMemoryIntervalFactor, 500ms, 10s);
}

void RunRecorder::add_to_report(json& report) const {
  const std::array<double, kRoleCount>& cpu_seconds = processes_.get_cpu_seconds();
  report["cpu_seconds"] = std::reduce(cpu_seconds.begin(), cpu_seconds.end());
  report["cpu_seconds_by_role"] = format_by_role(cpu_seconds);
  report["running_cpu_seconds_by_role"] = format_by_role(running_cpu_seconds_);
  report["peak_filter_bytes"] = peak_filter_bytes_;
  report["peak_resident_bytes"] = peak_total_resident_bytes_;
  report["peak_resident_bytes_by_role"] = format_by_role(peak_resident_bytes_);
  report["peak_node_resident_bytes_by_role"] = format_by_role(peak_node_resident_bytes_);
  farm_.add_to_report(report);
  report["counters"] = format_counters();
  report["lagging_nodes"] = format_lagging_nodes();
  report["samples"] = format_samples();
}

json RunRecorder::format_samples() const {
  json samples = json::array();
  for (const Sample& sample : samples_) {
    samples.push_back(
        {{"run", sample.run},
         {"state", get_run_state_name(sample.state)},
         {"time_s", to_seconds(sample.run_time)},
         {"triggered", sample.triggered},
         {"decided", sample.decided},
         {"dead_time_s", to_seconds(sample.dead_time)},
         {"max_latency_ms", to_milliseconds(sample.max_latency)},
         {"busy_cause", sample.busy_cause ? json(format_busy_cause(*sample.busy_cause)) : json()},
         {"readout_bytes", sample.readout_bytes},
         {"readout_occupancy", sample.readout_occupancy},
         {"filter_bytes", sample.filter_bytes},
         {"resident_bytes", format_by_role(sample.resident_bytes)}});
  }
  return samples;
}

json RunRecorder::format_counters() const {
  json counters = json::object();
  for (const auto& [name, totals] : counters_) {
    uint64_t sum = 0;
    for (const auto& [node, counter] : totals) sum += counter.total;
    counters[std::string(name)] = sum;
  }
  return counters;
}

json RunRecorder::format_lagging_nodes() const {
  std::vector<std::pair<NodeId, Lag>> lags(peak_lags_.begin(), peak_lags_.end());
  std::ranges::stable_sort(lags, std::greater{}, [](const auto& entry) {
    return std::max(entry.second.fragment_lag, entry.second.response_lag);
  });
  lags.resize(std::min(lags.size(), kMaxLaggingNodes));
  json nodes = json::array();
  for (const auto& [node, lag] : lags) {
    nodes.push_back({{"node", format_node_id(node)},
                     {"fragment_lag_ms", to_milliseconds(lag.fragment_lag)},
                     {"response_lag_ms", to_milliseconds(lag.response_lag)}});
  }
  return nodes;
}

}  // namespace talvik
