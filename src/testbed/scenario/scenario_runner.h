#pragma once

#include "deploy/cluster_driver.h"
#include "testbed/faults/fault_injector.h"
#include "testbed/scenario/run_recorder.h"

namespace talvik {

/// Takes the runs of a scenario on a cluster of its own, with its faults, and measures them.
class ScenarioRunner {
 public:
  /// Construct it before any thread starts. The references must outlive it.
  ScenarioRunner(const Deployment& deployment, Console& console);

  void start_cluster();
  /// Returns once the last run has settled. A request to stop ends the run early, and an abort
  /// throws Interrupted. Throws std::runtime_error, naming the cause, on a stall.
  void take_runs();
  void stop_cluster() { driver_.stop_cluster(); }

  const std::vector<RunNumber>& get_runs() const { return runs_; }
  /// Adds what the launcher has measured. Call it after stop_cluster.
  void add_to_report(nlohmann::json& report);

  ~ScenarioRunner() { driver_.stop_monitor(); }

 private:
  ClusterDriver::Hooks create_hooks();
  void take_run();
  void wait_for_drain();
  void print_progress(Time now);

  const Config& config_;
  Console& console_;
  SignalReceiver signals_;
  Testbed testbed_;
  ClusterDriver driver_;
  FaultInjector injector_;
  RunRecorder recorder_;
  std::vector<RunNumber> runs_;
  Time next_progress_time_ = kNever;
  ClusterStatus printed_status_;
};

}  // namespace talvik
