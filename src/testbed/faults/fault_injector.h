#pragma once

#include <future>
#include <list>
#include <nlohmann/json_fwd.hpp>

#include "deploy/local_cluster.h"
#include "testbed/faults/disk_images.h"
#include "testbed/faults/fault_targets.h"
#include "testbed/faults/testbed.h"
#include "wire/control.h"

namespace talvik {

/// Executes the [[fault]] tables of a scenario. Whatever waits for the cluster runs on another
/// thread, so that one fault does not delay the next.
class FaultInjector {
 public:
  FaultInjector(const Config& config, const std::filesystem::path& data_directory,
                LocalCluster& cluster, Testbed& testbed, Console& console);

  void begin_run(RunNumber run, Time start_time);
  /// Executes what is due. Returns the latest time for its next call.
  Time advance(Time now);
  /// Ends every fault in progress and drops those that have not begun.
  void end_run(Time now);
  /// True if no drain or undrain command is outstanding.
  bool is_idle() const { return commands_.empty(); }
  /// Returns the faults as executed.
  nlohmann::json format_records() const;

 private:
  struct Record {
    RunNumber run = 0;
    FaultConfig fault;
    FaultTargets targets;
    Duration start_time{};
    Duration start_unix_time{};
    std::optional<Duration> end_time;
    Testbed::FaultHandle testbed_handle = 0;
  };

  struct Lookup {
    FaultConfig fault;
    std::future<std::optional<FaultTargets>> targets;
  };

  void capture_disk_images();
  void start_fault(const FaultConfig& fault, Time now);
  void poll_background_work(Time now);
  void begin_fault(const FaultConfig& fault, FaultTargets targets, Time now);
  void end_fault(Record& record, Time now);
  void begin_node_fault(const FaultConfig& fault, NodeId node);
  void end_node_fault(const FaultConfig& fault, NodeId node);
  void start_node(NodeId node);
  void submit_command(Command::Kind kind, NodeId node);

  const Config& config_;
  LocalCluster& cluster_;
  Testbed& testbed_;
  Console& console_;
  DiskImages disk_images_;
  RunNumber run_ = 0;
  Time start_time_;
  std::multimap<Time, FaultConfig> scheduled_faults_;
  std::multimap<Time, size_t> scheduled_ends_;  // The values index records_.
  std::set<NodeId> imaged_nodes_;
  Time image_time_ = kNever;
  std::list<Lookup> lookups_;
  std::list<std::shared_future<CommandResult>> commands_;
  std::vector<Record> records_;
  // Faults may overlap, so a node comes back only when its count returns to 0.
  std::map<NodeId, int> down_counts_;
  std::map<NodeId, int> pause_counts_;
  std::map<NodeId, DiskState> next_disks_;
};

}  // namespace talvik
