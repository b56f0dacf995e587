#pragma once

#include <list>

#include "deploy/cluster_driver.h"
#include "deploy/data_directory.h"
#include "deploy/service.h"
#include "deploy/supervisor_channel.h"

namespace talvik {

/// Keeps the nodes of one host running, and carries out `talvik down` and `talvik reload`. It ends
/// a readout that a run needs only if a client forces it, or on an abort.
class Supervisor {
 public:
  /// `source` is the file of `options`, as read. `deployment` and `console` must outlive it.
  Supervisor(Config source, ServiceOptions options, Deployment& deployment, Console& console,
             SupervisorListener listener = {});

  /// Returns once the nodes are up. Throws, and leaves no node, if one cannot start.
  void start_nodes();
  /// Replaces start_nodes after a handover.
  void adopt_nodes() { driver_.adopt_nodes(); }
  /// Returns the exit status after the nodes have been stopped: 0 only if no data was discarded.
  int supervise_nodes();

 private:
  struct Result {
    int exit_status = 0;
    std::string message;
  };
  struct PendingRequest {
    SupervisorClient client;
    Time start_time;
  };

  /// What the status is polled for. A status from before a change of it may not be used: for
  /// example, one without a run may overrule the readouts only if it is newer than their claim.
  struct MonitorPurpose {
    StatusDetail detail = StatusDetail::kSummary;
    bool is_stopping = false;
    bool is_run_lock_held = false;     // Only while it is stopping.
    std::vector<NodeId> idle_buffers;  // See list_idle_buffers.
    bool operator==(const MonitorPurpose&) const = default;
  };

  bool is_whole_cluster() const { return deployment_.is_whole_cluster(); }
  void handle_request(SupervisorClient client);
  /// Returns `std::nullopt` if no status is needed.
  std::optional<MonitorPurpose> get_monitor_purpose();
  PollPlan get_poll_plan(StatusDetail detail) const;
  void update_monitor();
  /// Returns the readout processes that stay down, and whose buffers have the flag of a run.
  std::vector<NodeId> list_idle_buffers();
  /// Clears their flags once the run has ended.
  void release_idle_buffers();
  /// Moves to the directory that a mount or a rename has put at the path of the data directory.
  void follow_data_directory();
  /// Executes the installed program once all nodes run it, and nothing else is in progress.
  void follow_upgrade();
  /// True if the cluster has made no progress for the timeout of `request`, or else
  /// `default_timeout`.
  bool has_expired(const PendingRequest& request, Duration default_timeout) const;
  /// Tells the log and `requests` why they wait, at a limited rate.
  void report_wait(const std::string& reason, const std::list<PendingRequest>& requests);

  /// Returns a result if the nodes are to be stopped now.
  std::optional<Result> advance_stop();
  std::optional<Result> drain_cluster();
  bool holds_fragments() const;
  /// True if no undecided event needs a readout of this host.
  bool is_drained() const;

  void reload_members(const SupervisorRequest& request);
  void check_retirements(const Config& next) const;
  /// Starts the retired storage nodes of this host whose disks still hold events.
  void resume_retirements();
  void start_awaited_nodes(const ClusterStatus& status);
  /// Returns why the reload is not complete, or an empty string.
  std::string describe_reload_wait(const ClusterStatus* status) const;
  /// Applies this host's [selection] if the active manager runs here. Returns why the reload must
  /// wait for that, or an empty string.
  std::string apply_selection(const ClusterStatus* status);
  /// Applies an edit of [selection] if this host, every manager and every filter have it.
  void apply_common_edit();
  void advance_reload();

  Config source_;
  ServiceOptions options_;
  Deployment& deployment_;
  Console& console_;
  SignalReceiver signals_;
  SupervisorListener listener_;
  ClusterDriver driver_;
  std::list<PendingRequest> stop_requests_;
  std::list<PendingRequest> reload_requests_;
  std::set<NodeId> joining_nodes_;          // Started by a reload, and not yet seen by the manager.
  std::set<NodeId> retiring_nodes_;         // Retired storage nodes that still hold copies.
  std::set<NodeId> stopped_retired_nodes_;  // The others, while their trigger files may be needed.
  // Plus a run's number, it is the `request_id` of each attempt to stop that run.
  uint64_t stop_request_base_ = draw_system_random();
  std::string stop_refusal_;              // Why the latest attempt was refused, or empty.
  bool is_selection_checked_ = true;      // Since the last reload.
  std::optional<Command> apply_command_;  // While the filters prepare its menu.
  Result selection_result_;               // Its message follows that of the reload.
  std::optional<Time> edit_check_end_;    // Set while apply_common_edit is undecided.
  bool is_edit_pending_ = false;          // That check has seen a manager with an edited file.
  Time next_edit_check_time_;
  std::optional<DirectoryId> directory_id_ = read_directory_id(deployment_.data_directory);
  std::string directory_error_;  // Why follow_data_directory failed last, or empty.
  std::optional<MonitorPurpose> monitor_purpose_;  // Set while the monitor runs.
  Time next_report_time_;
  Time next_upgrade_check_time_;
};

}  // namespace talvik
