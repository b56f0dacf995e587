// Draws faults and operator commands. Every fault ends by itself.
#pragma once

#include "simulation/cluster.h"

namespace talvik::simulation {

class FaultInjector {
 public:
  /// Enables a random subset of the fault kinds, so that each is often the dominant one.
  explicit FaultInjector(Cluster& cluster);

  /// Injects faults during `duration`, and returns once all of them have ended.
  void inject_faults(Duration duration);
  uint64_t get_fault_count() const { return fault_count_; }

 private:
  using Fault = void (FaultInjector::*)(Duration duration);

  void crash_node(Duration duration);
  void crash_many_nodes(Duration duration);
  void crash_during_disk_job(Duration duration);
  void replace_disk(Duration duration);
  void mount_foreign_disk(Duration duration);
  void replace_trigger_disk_and_crash_peers(Duration duration);
  void replace_and_return_trigger_disk(Duration duration);
  void pause_node(Duration duration);
  void partition_network(Duration duration);
  void block_link(Duration duration);
  void break_connections(Duration duration);
  void delay_node(Duration duration);
  void impair_disk(Duration duration);
  void fail_storage_disk(Duration duration);
  void impair_pool_links(Duration duration);
  void corrupt_payloads(Duration duration);
  void corrupt_disk(Duration duration);
  void impair_log(Duration duration);
  void impair_hardware_link(Duration duration);
  /// Acts as `talvik transfer --prune`, which needs the events only until it commits their pruning.
  void miss_triggers(Duration duration);
  void fail_readout(Duration duration);
  void restart_readouts(Duration duration);
  void command_restart(Duration duration);
  void fail_readout_path(Duration duration);
  void slow_down_source(Duration duration);
  void prune_blocks(Duration duration);
  void issue_command(Duration duration);

  NodeId draw_node();
  NodeId draw_disk_node();
  void restart_node(NodeId node, StopMode mode, Duration duration);
  void block_links(const std::vector<std::pair<NodeId, NodeId>>& links, Duration duration);
  void schedule_end(Duration duration, Simulator::Task task);

  Cluster& cluster_;
  Simulator& simulator_;
  Network& network_;
  std::vector<Fault> faults_;
  /// The only storage node that loses data, so that one copy of everything survives.
  NodeId lossy_node_;
  std::vector<double> log_fault_probabilities_;  // By manager.
  uint64_t fault_count_ = 0;
  uint64_t active_count_ = 0;
};

}  // namespace talvik::simulation
