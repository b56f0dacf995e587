#pragma once

#include "roles/manager/diagnosis/bottleneck.h"
#include "roles/manager/diagnosis/quality_monitor.h"
#include "roles/manager/leadership/log_replica.h"
#include "roles/manager/menus/prescale_scheduler.h"
#include "roles/manager/receive_delay.h"
#include "roles/manager/restarts/restart_coordinator.h"
#include "roles/manager/run_control/assignment_evidence.h"
#include "roles/manager/run_control/command_queue.h"
#include "roles/manager/run_control/run_clock.h"
#include "roles/manager/scheduling/pool_planner.h"
#include "roles/manager/scheduling/scheduler.h"
#include "roles/manager/sources/raw_batch_recorder.h"
#include "roles/manager/sources/source_monitor.h"
#include "roles/manager/sources/source_recovery.h"
#include "roles/manager/storage/disk_recorder.h"
#include "roles/manager/storage/storage_monitor.h"
#include "wire/histogram_messages.h"
#include "wire/manager_messages.h"
#include "wire/trigger_messages.h"

namespace talvik {

/// The work of the manager that holds the current epoch. It exists for one epoch.
class ActiveManager {
 public:
  /// All arguments must outlive it.
  ActiveManager(const ManagerSettings& settings, Transport& transport, LogReplica& replica,
                RunClock& clock, ProcessDirectory& processes, Time now);

  void handle_connect(NodeId peer, Time now);
  void handle_disconnect(NodeId peer, Time now);
  [[nodiscard]] bool handle_message(const Frame& frame, Time now);
  /// Call it after ManagerSettings::members has changed.
  void update_members(Time now);
  void handle_commit(const LedgerEntry& entry, Time now);
  Time advance(Time now);

  CommandQueue& get_commands() { return commands_; }
  /// True if all nodes have fallen silent, so that a standby may do better.
  bool is_isolated(Time now) const;
  Duration get_receive_delay() const { return receive_delay_.get_delay(); }
  bool is_overloaded() const { return admission_.is_overloaded() || admission_.is_congested(); }
  void fill_cluster_status(ClusterStatus& status, Time now) const;
  void set_limiting_etcd_member(std::optional<uint16_t> member) {
    bottleneck_.set_silent_etcd_member(member);
  }

 private:
  struct LatencyWindow {
    Duration sum{};
    Duration max{};
    int64_t count = 0;
  };

  bool handle_filter_message(const Frame& frame, Time now);
  void extend_adoption(Time now);
  bool handle_storage_message(const Frame& frame, Time now);
  bool handle_trigger_message(const Frame& frame, Time now);
  void update_progress(Time now);
  bool is_current_run(RunNumber run);
  void run_periodic_checks(Time now);
  void advance_restart(Time now);
  void write_entry(Time now);
  ManagerStatus create_status(Time now) const;
  void broadcast_status(Time now);
  uint64_t get_record_credit() const;
  void send_trigger_status(ManagerStatus status, Time now);

  // In cluster_status.cpp.
  void fill_node_reports(ClusterStatus& status, Time now) const;
  /// A HangPredicate. It is false for managers and etcd members, which send no such reports.
  bool is_hung(NodeId process, Time now) const;

  const ManagerSettings& settings_;
  Transport& transport_;
  LogReplica& replica_;
  const LedgerState& ledger_;
  RunClock& clock_;
  ProcessDirectory& processes_;
  PeerState<TriggerStatus> trigger_;  // `status` is of the current run, or empty.
  SourceMonitor sources_;
  StorageMonitor storage_;
  DiskRecorder disks_{ledger_};
  Scheduler scheduler_;
  AdmissionControl& admission_ = scheduler_.get_admission();
  PoolPlanner pools_;
  QualityMonitor quality_{scheduler_.get_filters()};
  MenuController menus_;
  CommandQueue commands_;
  PrescaleScheduler prescales_{ledger_, trigger_.status, clock_};
  SourceRecovery recovery_;
  uint64_t other_run_messages_ = 0;
  BottleneckMonitor bottleneck_;
  MissingEventTracker missing_events_{ledger_};
  RawBatchRecorder raw_batches_;
  AssignmentEvidence assignments_;
  HistogramTotals histogram_totals_;  // Those of the storage node that covers most events.
  Time histogram_deadline_;  // Until then, a stopped run is not settled while they lack events.
  RestartCoordinator restarts_;
  std::vector<NodeId> drained_nodes_;  // For `restarts_`.

  Time start_time_;
  bool is_adopting_ = true;  // It assigns nothing yet.
  Time adoption_end_;
  size_t reporting_filter_count_ = 0;
  std::set<uint16_t> listing_filters_;  // Their first report has begun, and has not ended.
  ReceiveDelay receive_delay_{start_time_};
  Time check_time_;
  Time listening_time_;  // Since when every check has been on time.
  Time entry_check_time_;
  Time commit_time_;
  EventNumber announced_end_ = ledger_.reservation.issued_end;  // See TriggerControl.
  bool has_untimed_outcomes_ = true;
  SourceMonitor::Progress progress_;
  bool is_progress_stale_ = true;
  Time progress_time_;
  EventNumber received_end_ = 0;      // Of the last TriggerRecords.
  EventNumber acknowledged_end_ = 0;  // Its value in the last status for the trigger.

  Bytes broadcast_state_;  // The encoded part of the last status that filters depend on.
  std::pair<std::vector<SourceId>, std::vector<SourceId>> filter_sources_;  // Serving and probed.
  Time broadcast_time_;
  Time storage_status_time_;
  LatencyWindow latency_;
  LatencyWindow previous_latency_;
  Time latency_time_;
};

}  // namespace talvik
