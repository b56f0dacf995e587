#pragma once

#include <set>

#include "roles/common/manager_follower.h"
#include "roles/trigger/accounting/busy_cause_finder.h"
#include "roles/trigger/accounting/run_totals.h"
#include "roles/trigger/device/device_driver.h"
#include "roles/trigger/record/announcement_recovery.h"
#include "roles/trigger/record/ledger_binding.h"
#include "roles/trigger/record/record_remover.h"
#include "roles/trigger/record/recorder.h"
#include "roles/trigger/record/synced_record.h"
#include "roles/trigger/test_trigger_pacer.h"
#include "roles/trigger/type_credits.h"
#include "wire/load_meter.h"

namespace talvik {

/// Gives the readouts' credit to a trigger device, records what it fires, and passes the triggers
/// to the manager and to the readouts that ask for them. The triggers of hardware are passed on at
/// once, and those of a software trigger once the ledger has their count.
class Trigger final : public Node {
 public:
  /// `incarnation` must differ at each start. The last three arguments must outlive the trigger.
  Trigger(const TriggerSettings& settings, uint64_t incarnation, Transport& transport,
          DiskQueue& disk, TriggerDevice& device);

  void handle_connect(NodeId peer, Time now) override;
  void handle_disconnect(NodeId peer, Time now) override;
  bool handle_message(const Frame& frame, Time now) override;
  Time advance(Time now) override;
  /// True if the manager's ledger is not the one that the disk belongs to.
  bool is_foreign() const { return manager_.is_foreign(); }
  /// Returns 0 until a manager's status has arrived.
  LedgerId get_ledger_id() const { return manager_.get_status().ledger_id; }

 private:
  /// What the trigger knows of the current run.
  struct Run {
    RunNumber number = 0;
    uint64_t previous_incarnation = 0;  // The holder of the reservation in `origin`.
    SyncedRecord record;
    TriggerControl origin;  // The state of the ledger from which this process continues the run.
    RunTotals totals;       // With the chunks that wait in `classifier`.
    AnnouncementRecovery announcements;  // Every span passes it on its way to `triggers_`.
    RunTotals classified_totals;
    PauseClassifier classifier;
    Duration confirmed_time{};           // See RunPauses.
    std::optional<Duration> busy_time;   // The last run time without credit, after dead time.
    Time first_clock_time{};             // When `driver` first had a run time.
    bool awaits_confirmation = false;    // Of `busy_time`, so the device gets no credit.
    bool has_dead_time = false;          // In the last recorded chunk.
    RunTimeBound start_age;              // The time since the commit of the start.
    bool is_start_age_measured = false;  // Otherwise it omits an outage of unknown length.
    RunTimeBound previous_clock;         // Of the previous process, from the managers and readouts.
    bool is_read = false;                // The record on disk has been read.
    bool has_seen_start = false;         // This process was running before the run started.
    bool is_record_missing = false;
    bool has_record_ended = false;
    bool is_replaced = false;              // Another process has taken the reservation.
    std::unique_ptr<DeviceDriver> driver;  // Set once the ledger names this process.
    std::deque<std::pair<Time, EventNumber>> delayed_limits;
    EventNumber deliverable_end = 0;  // The manager may get the lower events.
    EventNumber delivered_end = 0;    // On the present connection to the manager.
    EventNumber received_end = 0;     // Likewise. The manager's record credit counts from it.
    StorageLimit storage_limit;
    EventNumber extended_limit = 0;  // Outlasts a stall, while the credit catches up.
    uint64_t outage_count = 0;       // The triggers of an outage that are not charged to credit.
    TestTriggerPacer test_triggers;
    TypeCredits type_credits;
    BusyCauseFinder cause_finder;
    std::optional<BusyCause> busy_cause;
  };

  const TriggerControl& get_control() const { return *manager_.get_status().trigger; }
  bool is_driving() const;
  bool handle_readout_message(const Frame& frame, Time now);
  void handle_manager_status(NodeId peer, const ManagerStatus& status, Time now);
  void open_run(const ManagerStatus& status);
  void reopen_run_if_outdated(const ManagerStatus& status);
  void restore_run(const RecoveredRecord& record, Time now);
  void create_driver(Time now);
  std::optional<SourceId> recover_announcements();
  void poll_device(Time now);
  void add_span(TriggerSpan span);
  void take_spans();
  void request_announcements(SourceId source);
  bool is_start_unmeasured() const;
  Duration get_start_time(Time now) const;
  EventNumber delay_limit(EventNumber limit, Time now);
  EventNumber extend_limit(EventNumber credit_limit, Time now);
  EventNumber apply_hold(const std::optional<Broadcaster::Hold>& hold, EventNumber limit, Time now);
  EventNumber await_confirmation(EventNumber limit, Time now);
  void record_chunks(const RunPauses& pauses, BusyCause cause);
  void update_progress(Time now);
  void send_records(Time now);
  void send_status(Time now);
  void send_clock_to_standbys(Time now);

  TriggerSettings settings_;
  uint64_t incarnation_;
  Transport& transport_;
  TriggerDevice& device_;
  ManagerFollower manager_;
  LedgerBinding binding_;
  std::set<NodeId> connected_managers_;
  TriggerWindow triggers_;
  Broadcaster broadcaster_;
  EvidenceCollector evidence_{settings_.source_count, transport_};
  Recorder recorder_;
  RecordRemover remover_;
  NodeCounters counters_;
  LoadMeter load_meter_{transport_};
  uint64_t transition_sequence_ = 0;
  Run run_;
  std::optional<Time> process_start_time_;
  Time poll_time_;
  Time flush_time_;  // Of the last chunk that was closed, before the event `flushed_end_`.
  EventNumber flushed_end_ = 0;
  Time standby_time_;
  Time health_time_;
  std::string health_error_;
};

}  // namespace talvik
