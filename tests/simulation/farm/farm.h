// One run of a scenario file on the production state machines and models of its hardware.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "simulation/farm/farm_devices.h"
#include "simulation/farm/farm_network.h"
#include "simulation/farm/log_connections.h"
#include "simulation/farm/message_counts.h"
#include "simulation/host.h"

namespace talvik::simulation {

struct FarmOptions {
  CostModel costs;
  /// Prints the messages that are sent in this interval of the run clock.
  Duration trace_start_time{};
  Duration trace_end_time{};
  /// Ends the run once it has too many late events to be rated.
  bool stops_when_late = false;
};

/// Returns the scenario at `path` with each node on an address of its own. Throws InputError if it
/// uses a feature that has no model.
Config load_farm_config(const std::string& path, std::vector<std::string> overrides);

class Farm {
 public:
  Farm(Config config, const FarmOptions& options);

  /// Takes the run, once, and returns its report. Throws std::runtime_error if a node fails.
  nlohmann::ordered_json take_run();

  // What the faults act on.
  Simulator& get_simulator() { return simulator_; }
  const Config& get_config() const { return config_; }
  FarmNetwork& get_network() { return network_; }
  Process& get_process(NodeId node) { return hosts_.at(node)->process; }
  NodeId get_leader() const { return {Role::kManager, log_.contents.head.manager}; }
  /// Empty while the leader is stopped or paused.
  ClusterStatus get_status() const;
  /// The simulation fails if the leader refuses it.
  void submit_command(const Command& command);
  void start_node(NodeId node);
  void stop_node(NodeId node);
  void add_sync_time(NodeId node, Duration time) { disk_timings_[node].extra_sync_time += time; }

 private:
  /// The cumulative busy time of each resource, by report member and name.
  using BusyTimes = std::vector<std::tuple<std::string, std::string, Duration>>;

  void end_batch(const Process& process);
  void observe_message(Process& sender, NodeId receiver, MessageType type, ByteView body);
  void observe_commit(const LogWrite& write);
  void observe_outcome(const BlockOutcome& outcome);
  void start_run();
  BusyTimes list_busy_times();
  nlohmann::ordered_json measure_resources(Duration duration);

  Config config_;
  FarmOptions options_;
  Simulator simulator_;
  EventTimeline timeline_;
  MachineSet machines_;
  FarmContext context_;
  FarmNetwork network_;
  LogConnections log_connections_{simulator_, network_.get_fabric()};
  LogModel log_;
  std::unique_ptr<TriggerHardware> hardware_;
  std::map<NodeId, DiskTiming> disk_timings_;
  std::map<NodeId, std::unique_ptr<Host>> hosts_;
  MessageCounts message_counts_;
  BusyTimes start_busy_times_;
  std::array<Duration, kRoleCount> max_batch_times_{};
  std::vector<std::string> failovers_;
  uint64_t assignment_count_ = 0;
  uint64_t assigned_event_count_ = 0;
  uint64_t late_count_ = 0;
  uint64_t source_down_count_ = 0;
  uint64_t ledger_bytes_ = 0;
  TriggerInterval trigger_totals_;  // Of the committed luminosity blocks.
  bool has_stopped_ = false;
};

}  // namespace talvik::simulation
