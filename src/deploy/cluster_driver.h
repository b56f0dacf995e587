#pragma once

#include "deploy/deployment.h"
#include "deploy/run_recorder.h"
#include "deploy/signals.h"
#include "deploy/status_monitor.h"
#include "testbed/faults/fault_injector.h"

namespace talvik {

/// Starts the nodes of a deployment, takes runs on them, and stops them.
class ClusterDriver {
 public:
  ClusterDriver(const Deployment& deployment, SignalReceiver& signals, Console& console);

  /// Until one of the two waits below returns, the exit of a node or an interrupt is an error.
  void start_nodes(const std::set<NodeId>& absent_nodes = {});
  /// Returns once every started node reports and any interrupted run is closed.
  void wait_for_cluster();
  /// Returns once the nodes have been running for `duration`, without asking the managers.
  void wait_for_nodes(Duration duration);
  /// Restarts crashed nodes until the first interrupt.
  void supervise_until_interrupted();
  /// Stops the run in progress, if any, and waits for it to settle. Throws like take_runs.
  void finish_run();
  /// Returns once the last run has settled. The first interrupt stops the run early, and the
  /// second throws Interrupted. Throws std::runtime_error, naming the cause, on a stall.
  void take_runs();
  void stop_cluster();

  const std::vector<RunNumber>& get_runs() const { return runs_; }
  /// Adds what the launcher has measured. Call it after stop_cluster.
  void add_to_report(nlohmann::json& report);

 private:
  using StatusPredicate = std::function<bool(const ClusterStatus&)>;

  void start_monitor();
  void take_run();
  void wait_for_drain();
  CommandResult submit_command(Command command);
  void wait_until(std::string_view goal, const StatusPredicate& predicate);
  void advance(Time deadline);
  void print_progress(Time now);
  bool is_settled(const ClusterStatus& status);

  const Config& config_;
  const std::vector<NodeId>& nodes_;
  SignalReceiver& signals_;
  Console& console_;
  LocalCluster cluster_;
  FaultInjector injector_;
  RunRecorder recorder_;
  std::optional<StatusMonitor> monitor_;
  std::vector<RunNumber> runs_;
  Time launch_time_;
  std::optional<Duration> startup_time_;
  Time next_progress_time_ = kNever;
  ClusterStatus printed_status_;
};

}  // namespace talvik
