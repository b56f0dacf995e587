// The environment that the launcher gives to the nodes: links, partitions, late responses, slow
// processors, failing disks and stepped clocks. See docs/internals/testbed.md.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "deploy/child_process.h"
#include "testbed/network/network_namespace.h"
#include "testbed/network/topology.h"

namespace talvik {

/// True for the actions that Testbed::begin_fault implements: partition, delay_responses,
/// throttle, slow_sync, full_disk, io_error and clock_step.
bool is_testbed_action(FaultAction action);

/// Builds only what the configuration uses: without links, speed factors and testbed faults it
/// makes no system call. Its namespaces have no names and vanish with their last process, so
/// nothing remains even after SIGKILL. Not thread-safe.
class Testbed {
 public:
  using FaultHandle = uint64_t;

  /// `config` is the resolved cluster and must outlive the testbed. If needs_private_network,
  /// call enter_private_network first. Construct it after any check that the ports are free,
  /// because it may listen on a readout's port. Throws InputError for a fault that cannot apply to
  /// its target, and std::runtime_error that names a missing kernel feature or program.
  explicit Testbed(const Config& config);
  ~Testbed();

  ProcessEnvironment get_process_environment(NodeId node) const;

  /// Starts one occurrence of a fault of the configuration. `targets` and `peers` are its
  /// resolved selectors; no `peers` means all other nodes. Faults may overlap.
  FaultHandle begin_fault(const FaultConfig& fault, const std::vector<NodeId>& targets,
                          const std::vector<NodeId>& peers = {});
  /// Undoes a fault. Does nothing if it has already ended.
  void end_fault(FaultHandle handle);

  /// Starts the schedule of [[network.cross_traffic]]. Call it at the start of each run.
  void begin_run();
  /// Stops the cross traffic and ends all faults.
  void end_run();

  /// The packets that full port queues have dropped since construction.
  uint64_t count_link_drops() const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace talvik
