#pragma once

#include <deque>
#include <set>

#include "deploy/deployment.h"
#include "deploy/host_scheduling.h"
#include "deploy/process_table.h"

namespace talvik {

/// The nodes of a cluster that run on this host, restarted according to [restart]. Only
/// request_start takes a node that does not name its process; see get_process_node.
class LocalCluster {
 public:
  struct Crash {
    NodeId node;
    std::string description;
    bool restarted = false;
    bool is_signal = false;        ///< A signal ended the node; it did not exit.
    bool is_create_error = false;  ///< The `create` of its plug-in failed.
  };

  using EnvironmentSource = std::function<ProcessEnvironment(NodeId)>;

  /// Starts no node yet. `deployment` and `console` must outlive the cluster. `get_environment` may
  /// be empty.
  LocalCluster(const Deployment& deployment, Console& console, EnvironmentSource get_environment);

  /// Starts `node` in `supervise` as soon as its previous processes have ended, right after
  /// calling `before_start`. Does nothing if it is running.
  void request_start(NodeId node, std::function<void()> before_start = {});
  /// `node` stays down until the next request_start.
  void kill_node(NodeId node);
  bool is_start_pending(NodeId node) const { return pending_starts_.contains(node); }
  /// Reaps, starts and restarts nodes. Returns the latest time for its next call, given that the
  /// caller also calls it on SIGCHLD.
  Time supervise(Time now);
  void stop_all();

  /// Ignores the retries of a failed `create`, which may never end.
  bool has_pending_starts() const;
  bool has_any_pending_start() const { return !pending_starts_.empty(); }
  /// True if the pending or running process of `node` follows a failed `create`.
  bool is_create_retry(NodeId node) const { return create_retry_nodes_.contains(node); }
  Time get_last_start_time() const { return last_start_time_; }
  const std::vector<Crash>& get_crashes() const { return crashes_; }
  /// True while a run needs one of these readouts.
  bool is_run_lock_held() const { return processes_.get_run_lock().find_holder().has_value(); }
  ProcessTable& get_processes() { return processes_; }
  const ProcessTable& get_processes() const { return processes_; }

 private:
  struct PendingStart {
    Time time;
    std::function<void()> before_start;
  };

  /// Returns false, after a message, if no process could be created.
  bool start_node(NodeId node);
  void handle_crash(const NodeExit& exit, Time now);
  std::filesystem::path get_log_path(NodeId node) const;

  const Deployment& deployment_;
  Console& console_;
  HostScheduling scheduling_;
  EnvironmentSource get_environment_;
  ProcessTable processes_;
  std::map<NodeId, PendingStart> pending_starts_;
  std::map<NodeId, std::deque<Time>> restart_times_;
  std::map<NodeId, Time> next_retry_report_times_;
  std::set<NodeId> create_retry_nodes_;
  std::vector<Crash> crashes_;
  Time last_start_time_;
};

}  // namespace talvik
