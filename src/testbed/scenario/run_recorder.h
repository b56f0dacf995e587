#pragma once

#include <nlohmann/json_fwd.hpp>

#include "deploy/process_table.h"
#include "deploy/process_usage.h"
#include "testbed/scenario/farm_recorder.h"
#include "wire/control.h"

namespace talvik {

/// Collects what a run's files do not record: memory, occupancy, lag and the nodes' counters.
class RunRecorder {
 public:
  explicit RunRecorder(const ProcessTable& processes) : processes_(processes) {}

  void record_status(const ClusterStatus& status, Time now);
  /// These two enclose the time in which the trigger runs. Call them on the main thread; they may
  /// run concurrently with record_status.
  void begin_cpu_interval() { add_cpu_seconds(-1); }
  void end_cpu_interval() { add_cpu_seconds(1); }
  /// Adds the members that docs/reference/commands.md lists. The processes must have been stopped.
  void add_to_report(nlohmann::json& report) const;

 private:
  using RoleBytes = std::array<uint64_t, kRoleCount>;

  struct Sample {
    RunNumber run = 0;
    RunState state = RunState::kReady;
    Duration run_time{};
    uint64_t triggered = 0;
    uint64_t decided = 0;
    Duration dead_time{};
    Duration max_latency{};
    std::optional<BusyCause> busy_cause;
    uint64_t readout_bytes = 0;
    double readout_occupancy = 0;
    uint64_t filter_bytes = 0;
    RoleBytes resident_bytes{};
  };

  /// The total of a counter that restarts at 0 with its process.
  struct CounterTotal {
    uint64_t total = 0;
    uint64_t last_value = 0;
    void update(uint64_t value);
  };

  struct Lag {
    Duration fragment_lag{};
    Duration response_lag{};
  };

  void add_cpu_seconds(double sign);
  void record_counters(const ClusterStatus& status);
  void record_sample(const ClusterStatus& status);
  uint64_t measure_node_bytes(NodeId node, pid_t process_id, const ClusterStatus& status);
  void record_memory(const ClusterStatus& status, Time now);
  nlohmann::json format_samples() const;
  nlohmann::json format_counters() const;
  nlohmann::json format_lagging_nodes() const;

  const ProcessTable& processes_;
  std::array<double, kRoleCount> running_cpu_seconds_{};
  FarmRecorder farm_;
  std::vector<Sample> samples_;
  Duration sample_interval_ = 250ms;
  Time next_sample_time_;
  Time next_memory_time_;
  std::optional<ProcessTree> etcd_tree_;  // It finds the server under each etcd supervisor.
  RoleBytes resident_bytes_{};
  RoleBytes peak_resident_bytes_{};
  RoleBytes peak_node_resident_bytes_{};
  uint64_t peak_total_resident_bytes_ = 0;
  uint64_t peak_filter_bytes_ = 0;
  std::map<std::string_view, std::map<NodeId, CounterTotal>> counters_;
  std::map<NodeId, Lag> peak_lags_;
};

}  // namespace talvik
