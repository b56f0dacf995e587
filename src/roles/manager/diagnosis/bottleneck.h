#pragma once

#include "roles/manager/diagnosis/filter_summary.h"
#include "roles/manager/diagnosis/quality_monitor.h"
#include "roles/manager/diagnosis/readout_summary.h"
#include "roles/manager/leadership/log_replica.h"
#include "roles/manager/scheduling/scheduler.h"
#include "roles/manager/storage/storage_monitor.h"
#include "wire/load_meter.h"

namespace talvik {

/// Finds what the undecided events wait for. They fill the readout buffers, so the trigger charges
/// its dead time to that. Each cause needs a measurement of its own; without one the cause is
/// unknown (journal/diagnosis.md). Nothing here affects an outcome.
class BottleneckMonitor {
 public:
  /// The parts of the active manager that it reads. They must outlive the monitor.
  struct Inputs {
    const ManagerSettings& settings;
    const Transport& transport;
    const LogReplica& replica;
    const RunClock& clock;
    const PeerState<TriggerStatus>& trigger;
    const SourceMonitor& sources;
    const StorageMonitor& storage;
    const Scheduler& scheduler;
    const QualityMonitor& quality;
  };

  BottleneckMonitor(const Inputs& inputs, Time now);

  /// Call it on each tick. It reads the reports of all peers at most ten times a second.
  void update_bottleneck(Time now);
  /// `is_full` means that the free space limits the assignments.
  void set_storage_full(bool is_full) { is_storage_full_ = is_full; }
  void set_silent_etcd_member(std::optional<uint16_t> member) { silent_etcd_member_ = member; }

  double get_manager_utilization() const { return load_meter_.get_utilization(); }
  BusyCause get_bottleneck() const { return bottleneck_; }
  /// See ManagerStatus::is_outage.
  bool is_outage() const { return tick_time_ < outage_end_time_; }
  /// Returns what the oldest undecided event waits for.
  BusyCause find_stall_cause() const;
  /// How much later than the other readouts `source` answers the filters.
  Duration get_response_lag(SourceId source) const;
  /// Of the busiest readout's thread.
  double get_readout_utilization() const { return readouts_.thread_utilization.get_value(); }
  NodeLoad get_manager_load() const { return load_meter_.get_load(); }
  /// The time since the manager became active, or its process last stood still.
  Duration get_running_time(Time now) const;
  /// The same, or since it last heard neither etcd nor any node.
  Duration get_listening_time(Time now) const;
  TriggerOutage get_trigger_outage(Time now) const;

 private:
  using Stage = FarmStatistics::Stage;

  struct Outage {
    BusyCause cause;
    Time start_time;
    Time recovery_end_time;  // Its backlog is the cause until then.
  };

  // The sums of these two decay with time.
  struct RecentStage {
    double event_count = 0;
    double seconds = 0;
  };
  struct StorageNode {
    bool is_in_use = false;
    double backlog = 0;
    double ledger_lag = 0;  // In entries.
    uint64_t archived_sequence = 0;
    Time sync_time;  // When it last synced the ledger, or had nothing to sync.
    Time idle_time;  // When it last had no events to sync.
  };

  void update_trigger_outage(Time now);
  void take_measurements(Duration interval, Time now);
  void measure_storage(double decay, Time now);
  bool is_isolated(Duration min_time, Time now) const;
  double get_stage_seconds(Stage stage) const;
  double get_storing_seconds() const;
  double get_slot_utilization() const;
  BusyCause find_cause(Time now);
  std::optional<BusyCause> find_outage(Time now) const;
  std::optional<BusyCause> find_manager_limit(Time now) const;
  std::optional<BusyCause> find_storage_outage(Time now) const;
  std::optional<BusyCause> find_silent_readout(Time now) const;
  std::optional<BusyCause> find_stopped_filters() const;
  std::optional<BusyCause> find_slow_stage(Time now) const;
  std::optional<BusyCause> find_saturated_resource() const;
  std::optional<BusyCause> find_missing_credit(Time now) const;
  std::optional<NodeId> find_blocking_node(Role role) const;
  BusyCause explain_late_readout(BusyCause symptom, Time now) const;
  BusyCause explain_slow_storage() const;
  uint16_t find_slow_storage_node() const;

  Inputs inputs_;
  const LedgerState& ledger_;
  LoadMeter load_meter_;
  std::optional<uint16_t> silent_etcd_member_;
  bool is_storage_full_ = false;
  Time tick_time_;
  Time measurement_time_;
  Time running_start_time_;
  Time listening_start_time_;
  Time storing_start_time_;  // Each measurement since then has found the oldest event storing.
  bool is_oldest_event_storing_ = false;

  FilterSurveyor surveyor_;
  FilterSummary filters_;
  ReadoutSummary readouts_;
  std::vector<SourceId> silent_sources_;  // In the last two surveys.
  FarmStatistics total_statistics_;       // At `measurement_time_`.
  std::array<RecentStage, FarmStatistics::kStageCount> recent_stages_;
  double recent_seconds_ = 0;
  std::vector<StorageNode> storage_nodes_;
  BusyCause::Reason stall_reason_ = BusyCause::kManager;
  Time stall_recovery_end_time_;   // Of the manager's own process.
  Time credit_shortage_end_time_;  // Until then, the readouts count as out of room.

  Outage outage_;
  Time outage_end_time_;
  std::optional<std::pair<Time, Time>> trigger_outage_;  // Its start and end.
  bool is_trigger_down_ = false;
  // A utilization fluctuates, so a saturation counts for a while after it was last measured.
  std::optional<BusyCause> saturation_;
  Time saturation_end_time_;
  BusyCause bottleneck_ = BusyCause::kManager;
};

}  // namespace talvik
