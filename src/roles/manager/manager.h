#pragma once

#include <memory>

#include "roles/manager/active_manager.h"
#include "roles/manager/leadership/reachability_poll.h"
#include "roles/manager/leadership/standby_monitor.h"

namespace talvik {

/// One manager process: a standby until its LogReplica wins an epoch.
class Manager final : public Node, public ControlTarget, private LogReplica::Listener {
 public:
  /// `incarnation` must be random. The references must outlive the manager.
  Manager(ManagerSettings settings, uint16_t index, uint64_t incarnation, Transport& transport,
          OutcomeLog& log);

  void handle_connect(NodeId peer, Time now) override;
  void handle_disconnect(NodeId peer, Time now) override;
  void handle_membership(const Membership& members, Time now) override;
  bool handle_message(const Frame& frame, Time now) override;
  Time advance(Time now) override;

  ClusterStatus get_cluster_status(Time now) const override;
  void submit_command(const Command& command, std::function<void(CommandResult)> callback,
                      Time now) override;
  /// Only the diagnosis depends on `health`.
  void set_etcd_health(EtcdHealth health) { etcd_health_ = std::move(health); }
  /// See ManagerSettings. Call handle_membership after it.
  void set_cluster_file(std::string configuration_text, SelectionTableId selection_table) {
    settings_.configuration_text = std::move(configuration_text);
    settings_.selection_table = std::move(selection_table);
  }
  void set_restart_sender(RestartSender sender) { restart_sender_ = std::move(sender); }
  void handle_restart_report(NodeId process, RestartReport report, Time now) {
    processes_.handle_report(process, std::move(report), now);
  }
  /// True if this manager is active, or could take over at once.
  bool is_ready() const { return active_ || (replica_.is_current() && is_well_connected()); }

 private:
  bool is_well_connected() const { return 2 * connected_peers_.size() > census_.count_peers(); }
  void handle_role_change(Time now) override;
  void request_witnesses() override;
  void handle_entry(const LedgerEntry& entry, bool is_recent, Time now) override;
  Time advance_role(Time now);
  void detect_stall(Time now);
  void resign_if_cut_off(Time now);
  Time send_wait_cause(Time now);
  void update_timeline(bool is_recent, Time now);
  void apply_witnessed_starts();

  ManagerSettings settings_;
  Transport& transport_;
  LogReplica replica_;
  ReachabilityPoll census_;
  StandbyMonitor standbys_;
  RestartSender restart_sender_;
  ProcessDirectory processes_;
  RunClock clock_;
  RunNumber clock_run_ = 0;
  std::map<NodeId, std::pair<RunNumber, Time>> witnessed_starts_;  // Of later runs than that.
  std::set<NodeId> connected_peers_;                               // Without managers.
  std::set<uint16_t> connected_managers_;                          // Includes this one.
  Time due_time_ = kNever;                                         // Of the next `advance`.
  std::pair<Time, Time> stall_;  // The last interval in which that was overdue.
  Time isolation_check_time_;
  Time wait_report_time_ = kNever;  // Of the next ManagerWait.
  EtcdHealth etcd_health_;
  std::unique_ptr<ActiveManager> active_;
};

}  // namespace talvik
