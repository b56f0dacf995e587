#pragma once

#include "deploy/local_cluster.h"
#include "deploy/signals.h"
#include "deploy/status_monitor.h"

namespace talvik {

/// Starts and supervises the nodes of a deployment, and follows the cluster's status.
class ClusterDriver {
 public:
  /// Each member may be empty.
  struct Hooks {
    LocalCluster::EnvironmentSource get_environment;
    std::function<Time(Time now)> advance;  ///< Returns the latest time for its next call.
    StatusMonitor::Observer observe_status;
  };
  using StatusPredicate = std::function<bool(const ClusterStatus&)>;

  /// The references must outlive the driver.
  ClusterDriver(const Deployment& deployment, SignalReceiver& signals, Console& console,
                Hooks hooks = {});

  /// Until one of the two waits below returns, `advance` throws if a node refuses to start or a
  /// stop is requested, unless the cluster is already taking data.
  void start_nodes(const std::set<NodeId>& absent_nodes = {});
  /// Replaces start_nodes and the waits, for the nodes of Deployment::adopted_processes.
  void adopt_nodes() { is_starting_ = false; }
  /// Returns once every started node reports, any interrupted run is closed, and the cluster is
  /// ready; or once it needs an operator or makes no more progress. It then prints the reasons.
  /// It applies an edit of [selection] or of its files, so only a whole cluster may call it.
  void wait_for_cluster();
  /// Stops a run that is still open after wait_for_cluster, as one of trigger hardware is, and
  /// waits for the cluster again. Throws std::runtime_error if that run cannot drain.
  void close_open_run();
  /// Returns once the nodes have been running for `duration`, without asking the managers.
  void wait_for_nodes(Duration duration);
  void stop_cluster();

  /// Restarts crashed nodes, reads the latest status, and sleeps briefly, until `deadline` at most.
  /// Throws Interrupted if an abort is requested.
  void advance(Time deadline = kNever);
  /// Calls `advance` until a status satisfies `predicate`. Throws std::runtime_error, naming `goal`
  /// and the cause, after get_stall_timeout() without progress.
  void wait_until(std::string_view goal, const StatusPredicate& predicate);
  /// Repeats `command` for up to `timeout` while no manager is active.
  CommandResult submit_command(Command command, Duration timeout);

  /// Polls the status. The deployment must not change until stop_monitor.
  void start_monitor(const PollPlan& plan = {});
  /// Drops the status, and makes the running monitor poll at once. This counts as no progress.
  void refresh_status(const PollPlan& plan);
  void stop_monitor();
  /// Returns the latest status that was requested after the last start of the monitor or of a node.
  /// Returns null if there is none, or no manager answered. Valid until the next `advance`.
  const ClusterStatus* get_status() const;
  /// Since the cluster last got closer to being ready or settled, or the monitor was started.
  Duration get_time_without_progress() const { return get_monotonic_time() - progress_time_; }
  Duration get_stall_timeout() const;
  /// Names what the cluster is waiting for.
  std::string describe_wait() const;
  /// True if every running node reports, and no run, repair or start of a node is in progress.
  bool is_settled(const ClusterStatus& status);

  LocalCluster& get_cluster() { return cluster_; }
  const LocalCluster& get_cluster() const { return cluster_; }
  Duration get_startup_time() const { return startup_time_.value_or(Duration{}); }

 private:
  bool has_all_reports(const ClusterStatus& status);
  /// Throws InputError if the cluster file's selection cannot start, unless a run is in progress.
  void apply_selection(ClusterStatus status);
  void read_snapshot(Time now);
  void check_startup();

  const Deployment& deployment_;
  SignalReceiver& signals_;
  Console& console_;
  Hooks hooks_;
  LocalCluster cluster_;
  std::optional<StatusMonitor> monitor_;
  std::shared_ptr<const StatusMonitor::Snapshot> snapshot_;
  Time monitor_time_;
  Duration retry_interval_{};  // Commands are repeated no more often than the latest plan's polls.
  std::vector<uint64_t> progress_marks_;
  Time progress_time_;
  Time launch_time_;
  std::optional<Duration> startup_time_;
  bool is_starting_ = true;
};

}  // namespace talvik
