#pragma once

#include <queue>

#include "config/tables/role_config.h"
#include "roles/manager/menus/conditions_recorder.h"
#include "roles/manager/run_control/run_clock.h"
#include "roles/manager/scheduling/admission_control.h"
#include "roles/manager/scheduling/attempt_tracker.h"
#include "roles/manager/scheduling/backlog_policy.h"
#include "roles/manager/scheduling/filter_status_sender.h"
#include "roles/manager/scheduling/hedge_budget.h"
#include "roles/manager/scheduling/kept_verdicts.h"
#include "roles/manager/scheduling/outcome_queue.h"

namespace talvik {

/// Assigns the undecided events to filters in blocks, and picks one outcome for each event
/// (docs/internals/scheduling.md). Its state is soft: a new manager rebuilds it from the ledger and
/// from the filters.
class Scheduler {
 public:
  /// The references must outlive the scheduler.
  Scheduler(const ManagerConfig& config, size_t filter_count, Transport& transport,
            const LedgerState& ledger, const RunClock& clock, uint64_t epoch);

  /// Each message must be well-formed (filter_message_checks.h), and of the open run.
  void handle_message(uint16_t filter, HeldBlock block, Time now);
  void handle_message(uint16_t filter, const ProgressReport& report, Time now);
  void handle_message(uint16_t filter, OutcomeReport report, Time now);
  void handle_message(uint16_t filter, const BlockReturn& block_return, Time now);
  void handle_status(uint16_t filter, FilterStatus status, Time now);
  void handle_disconnect(uint16_t filter);
  /// Call after `entry` has been applied to the ledger state.
  void handle_commit(const LedgerEntry& entry, Time now);

  /// At `report_time`, the slowest source had yet to deliver the events from `resolved_below` on.
  void set_source_position(EventNumber resolved_below, Time report_time) {
    source_position_ = {resolved_below, report_time};
  }
  /// Assigns what it can of the events below `available_below`, whose mean size is `event_bytes`.
  /// Returns the time at which a partial block is due.
  Time assign_blocks(EventNumber available_below, uint64_t event_bytes, Time now);
  /// Call periodically. Cancels the attempts that have lost, and queues a hedge for the stalled
  /// ones. `is_responsive` tells whether another filter could expect an answer from a node.
  /// Messages that were sent within the last `receive_delay` may still be on their way.
  void check_attempts(const std::function<bool(NodeId)>& is_responsive, Duration receive_delay,
                      Time now);
  /// Call periodically. `is_nearly_full` is true if a readout buffer is. Storage has room for the
  /// events below `storable_below`.
  void update_pressure(bool is_busy, bool is_nearly_full, EventNumber storable_below, Time now);
  /// Call periodically while a required readout is out of contact. No build can end then, so that
  /// time is neither a filter's cost nor a reason for a hedge.
  void handle_source_outage(Time now) { source_outage_time_ = now; }
  /// Call periodically. While storage is absent, the kept events wait in the readouts and not in
  /// the filters. They are then built again as a backlog, and keep their verdicts.
  void set_storage_absent(bool is_absent);
  /// Moves to `records` the reported outcomes below `durable_end` that the committed state permits.
  void collect_outcomes(std::vector<LedgerRecord>& records, EventNumber durable_end, Time now);
  /// Cancels the attempts that reach beyond `event`, so that their events are assigned anew.
  void cancel_attempts_after(EventNumber event);

  /// Each lower event has been assigned, or has an outcome. It steps back when storage returns.
  EventNumber get_next_event() const { return next_event_; }
  const ConditionsRecorder& get_conditions() const { return conditions_; }
  /// Each lower event that has not been assigned is in the backlog.
  EventNumber get_fresh_event() const { return fresh_event_; }
  /// Returns the event from which most of the next assignments are: the backlog's first if no
  /// trigger fires, and otherwise get_fresh_event().
  EventNumber find_assignment_start(Time now) const;
  /// See ClusterStatus::draining_event_count.
  uint64_t count_draining_events(Time now) const;
  uint64_t get_hedge_count() const { return hedge_count_; }
  const FarmStatistics& get_statistics() const { return statistics_; }
  AdmissionControl& get_admission() { return admission_; }
  const AdmissionControl& get_admission() const { return admission_; }
  FilterStatusSender& get_status_sender() { return status_sender_; }
  WinNotifier& get_wins() { return wins_; }
  EventTimer& get_timer() { return timer_; }
  const EventTimer& get_timer() const { return timer_; }
  MenuSchedule& get_menus() { return menus_; }
  FilterTable& get_filters() { return filters_; }
  const FilterTable& get_filters() const { return filters_; }
  /// The filter that holds the oldest undecided event, if any does.
  std::optional<EventHolder> find_oldest_holder() const {
    return attempts_.find_most_advanced_holder(ledger_.decided_below);
  }

 private:
  using Attempt = AttemptTracker::Attempt;

  bool is_assigned(AttemptId attempt, EventNumber event);
  bool is_early(AttemptId attempt, EventNumber end_event) const;
  void add_outcomes(uint16_t filter, const ProgressReport& report, const AttemptProgress& progress,
                    bool is_hedge, Time now);
  void add_outcomes(uint16_t filter, OutcomeReport report, bool is_hedge, Time now);
  void add_kept_verdicts(const ProgressReport& report, const AttemptProgress& progress);
  void add_early_outcomes(Time now);
  void add_build(uint16_t filter, const Attempt* attempt, const BuildTimes& times,
                 uint32_t event_count, Time now);
  void advance_attempt(uint16_t filter, Attempt& attempt, const AttemptProgress& progress,
                       Time now);
  void add_attempt(uint16_t filter, Attempt attempt, Duration report_interval);
  void cancel_attempt(uint16_t filter, Attempt& attempt);
  void defer_kept_events(uint16_t filter, Attempt& attempt);
  void add_latency(const Attempt& attempt, size_t event_count, Time now);
  BacklogPolicy::Load get_backlog_load() const;
  void reset_run();

  // In attempt_checks.cpp.
  void schedule_check(uint16_t filter, Time time);
  Time check_filter(uint16_t index, const std::function<bool(NodeId)>& is_responsive,
                    Time processed_time);
  void probe_pool(uint16_t index, std::optional<SourceId> source);
  Duration get_backoff(const Attempt& attempt) const;
  bool is_build_stalled(uint16_t filter, Attempt& attempt,
                        const std::function<bool(NodeId)>& is_responsive) const;
  bool is_storage_stalled(uint16_t filter, const Attempt& attempt,
                          const std::function<bool(NodeId)>& is_responsive) const;

  // In block_assignment.cpp.
  void track_available_events(EventNumber available_below, Time now);
  bool assign_retry(AttemptTracker::RetryQueue& queue, bool is_hedge, Time now);
  std::optional<Time> assign_new_block(Time now);
  bool is_source_late() const;
  void defer_late_events(Time now);
  std::optional<Time> assign_block(EventNumber first_event, BacklogPolicy::Share share, Time now);
  bool has_farm_credit() const;
  uint32_t get_block_size(uint16_t filter, Duration extra_budget) const;
  EventNumber find_boundary(EventNumber event);
  EventRange find_block(EventNumber first_event, EventNumber max_end);
  void send_assignment(uint16_t filter, EventRange events, Attempt attempt);

  const ManagerConfig& config_;
  Transport& transport_;
  const LedgerState& ledger_;
  const RunClock& clock_;
  uint64_t epoch_;
  AdmissionControl admission_{config_.latency_limit};
  FilterTable filters_;
  EventTable events_;
  AttemptTracker attempts_;
  WinNotifier wins_{ledger_, transport_};
  FilterStatusSender status_sender_{transport_, wins_, filters_, admission_};
  MenuSchedule menus_;
  KeptVerdicts kept_verdicts_{ledger_, clock_, menus_};
  ConditionsRecorder conditions_;
  EventTimer timer_{ledger_, clock_, config_.latency_limit};
  OutcomeQueue outcomes_;
  FarmStatistics statistics_;

  BacklogPolicy backlog_{config_.latency_limit};
  EventNumber next_event_;
  EventNumber fresh_event_ = next_event_;
  Time drain_time_;  // When an event of the backlog last got an outcome.
  Time source_outage_time_;
  AttemptId last_attempt_;
  // Each element is an `available_below` and the time at which it was first seen.
  std::deque<std::pair<EventNumber, Time>> available_times_;
  uint64_t event_bytes_ = 0;
  std::pair<EventNumber, Time> source_position_{UINT64_MAX, Time{}};
  std::optional<Time> check_time_;
  Time stored_start_time_;  // Of the latest attempt that has stored a batch.
  Time built_start_time_;   // Of the latest attempt that is known to be built.
  Time build_end_time_;     // When the last build became known.
  // Outcomes of earlier epochs that arrived before the records of their triggers.
  std::vector<std::pair<uint16_t, std::variant<ProgressReport, OutcomeReport>>> early_reports_;
  bool has_begun_assigning_ = false;
  bool is_storage_absent_ = false;

  using Check = std::pair<Time, uint16_t>;
  std::priority_queue<Check, std::vector<Check>, std::greater<>> check_queue_;
  std::vector<Time> check_times_;  // By filter. Other elements of `check_queue_` are void.
  int64_t stalled_count_ = 0;      // The events in stalled attempts, at the last check.
  int64_t max_stalled_count_ = 0;  // The same of one filter.
  HedgeBudget hedge_budget_;
  uint64_t hedge_count_ = 0;
};

}  // namespace talvik
