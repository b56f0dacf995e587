// The production state machines, wired to the simulated environment and to the checkers.
#pragma once

#include "simulation/histogram_checker.h"
#include "simulation/host.h"
#include "simulation/ledger_checker.h"
#include "wire/restart_responder.h"

namespace talvik::simulation {

struct ClusterSettings {
  std::vector<std::string> overrides;  ///< Of the default configuration, as "TABLE.KEY=VALUE".
  Workload workload;
  Duration max_network_delay = 300us;
  Duration max_disk_delay = 1ms;
  Duration max_log_delay = 1ms;
  std::optional<HardwareSettings> hardware;  ///< Absent means the built-in generator.
};

Config create_config(const ClusterSettings& settings);

enum class StopMode : uint8_t {
  kKill,           ///< The page cache and a readout's buffer survive, and the peers notice at once.
  kLostBuffer,     ///< A kill, after which a readout's buffer is empty.
  kStaleBuffer,    ///< Likewise, and it is that of another ledger, run, source or layout.
  kDamagedBuffer,  ///< Likewise, and some of its fragments or directory entries are corrupt.
  kPowerLoss,      ///< Unsynced writes are lost or torn, and the peers notice late.
  kOldDisk,        ///< A power loss, after which the disk holds its last backup.
  kEmptyDisk,
  kForeignDisk,   ///< Storage only: the disk holds the ledger of another cluster.
  kReleasedDisk,  ///< Likewise, from before ledgers had an identity.
};

class Cluster {
 public:
  /// Starts every node. `simulator` must outlive the cluster, and must not run afterwards.
  Cluster(Simulator& simulator, const ClusterSettings& settings);

  Simulator& get_simulator() { return simulator_; }
  const Config& get_config() const { return config_; }
  const std::vector<NodeId>& get_nodes() const { return nodes_; }
  Workload& get_workload() { return workload_; }
  Network& get_network() { return network_; }
  LogModel& get_log() { return log_; }
  LedgerChecker& get_checker() { return checker_; }
  /// Null with the built-in generator.
  TriggerHardware* get_hardware() { return hardware_.get(); }
  Process& get_process(NodeId node) { return hosts_.at(node)->process; }
  Disk& get_disk(NodeId node) { return hosts_.at(node)->disk; }
  PageModel& get_pages(NodeId readout) { return hosts_.at(readout)->pages; }
  /// The history of the latest run.
  const RunHistory& get_run();
  NodeId draw_node(Role role);
  /// The manager that last wrote to the log.
  NodeId get_leader() const { return {Role::kManager, log_.contents.head.manager}; }
  /// Returns an empty status if `manager` is stopped or paused.
  ClusterStatus get_status(NodeId manager);

  /// If set, sees each message that a node sends.
  std::function<void(const Message&)> on_send;

  /// The result of a node's check of the installed program, if it fails.
  std::map<NodeId, std::string> program_errors;
  /// If set, sees each node that accepts a RestartRequest, before it stops.
  std::function<void(NodeId)> on_planned_restart;
  /// Added to the outage of a readout that a RestartRequest restarts, as by a slow `create`.
  Duration readout_start_delay{};

  /// Does nothing if `node` is running. Both act on all sources of a readout process.
  void start_node(NodeId node);
  void stop_node(NodeId node, StopMode mode);
  /// Acts as SIGTERM on a readout's process, which starts again `outage` after its exit. Does
  /// nothing unless it is running.
  void request_restart(NodeId readout, Duration outage);
  void corrupt_disk(NodeId storage_node);

  /// Repeats `command` as the HTTP client does, until a manager commits or refuses it.
  void submit_command(Command command);
  bool has_pending_commands() const { return !pending_requests_.empty(); }

 private:
  void start_host(NodeId node);
  void add_restart_gate(NodeId node);
  void renew_restart_request(NodeId process);
  void schedule_exit(NodeId process, Duration outage);
  void restart_on_request(NodeId node);
  void stop_host(NodeId node, StopMode mode);
  void stop_readout(NodeId node, StopMode mode);
  void poll_exit(NodeId process, uint64_t generation, Duration outage);
  bool is_alarm_justified(std::string_view reading_error);
  void probe_readout(NodeId readout);
  void sample_outages();
  void send_command(const Command& command);

  Simulator& simulator_;
  Config config_;
  Workload workload_;
  LedgerChecker checker_;
  HistogramChecker histograms_{simulator_};
  Network network_;
  LogModel log_;
  std::unique_ptr<TriggerHardware> hardware_;
  std::vector<NodeId> nodes_;
  std::map<NodeId, std::unique_ptr<Host>> hosts_;
  std::map<NodeId, std::optional<RestartResponder>> responders_;
  bool is_trigger_driving_ = false;                // Its present process has taken over the run.
  std::pair<RunNumber, EventNumber> counted_end_;  // Of the events that a trigger has passed on.
  // An alarm has named them while no readout held a fragment. It outlasts a fragment's arrival.
  std::set<std::pair<RunNumber, EventNumber>> unwitnessed_events_;
  uint64_t request_count_ = 0;
  std::set<uint64_t> pending_requests_;
};

}  // namespace talvik::simulation
