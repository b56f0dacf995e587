#pragma once

#include "ledger/ledger_state.h"
#include "roles/manager/manager_settings.h"
#include "roles/manager/peer_state.h"
#include "roles/manager/sources/release_sender.h"
#include "roles/manager/sources/source_contacts.h"
#include "wire/trigger_messages.h"

namespace talvik {

inline uint64_t count_decided_events(const LedgerState& ledger) {
  return ledger.counts.accepted + ledger.counts.rejected + ledger.counts.incomplete;
}

/// Returns the sources that are masked for `event` and every later one, sorted.
std::vector<SourceId> list_open_masks(const LedgerState& ledger, EventNumber event);
/// Returns the sources that are masked for every undecided and future event, sorted.
inline std::vector<SourceId> list_unneeded_sources(const LedgerState& ledger) {
  return list_open_masks(ledger, ledger.decided_below);
}

/// Tracks the progress of the readouts, and decides when a source is down or up again.
///
/// A source is down if its readout says so, or if neither the manager nor any filter reaches that
/// readout. One failed path suffices only for a source that is masked, or would then be masked,
/// and only if the run has waited for no indispensable source within `source_timeout`.
class SourceMonitor {
 public:
  /// The readout may hold a fragment of every event that has fired.
  static constexpr EventNumber kUnknownHeldEnd = UINT64_MAX;

  struct Progress {
    EventNumber available_below = 0;  ///< They have fired, and every required source has room.
    SourceId slowest_source = 0;
    EventNumber max_capacity_end = 0;  ///< Of the required source with the most room.
    uint64_t mean_event_bytes = 0;
    EventNumber resolved_below = UINT64_MAX;  ///< The lowest that a required source has reported.
    Time resolved_time;                       ///< Of that report.
  };

  SourceMonitor(const ManagerSettings& settings, const LedgerState& ledger, Time now);

  void handle_status(SourceId source, const ReadoutStatus& status, Time now);
  /// See ReleaseSender. Call it after each commit, and periodically.
  void send_due_statuses(Transport& transport, const ManagerStatus& status,
                         const MissingEventTracker& missing_events, bool has_changed, Time now);
  bool is_any_buffer_nearly_full() const { return releases_.is_any_buffer_nearly_full(); }
  void handle_disconnect(SourceId source);
  /// `contacts` is from one of the `responsive_filter_count` filters that the manager hears.
  /// `is_filter_unused` means that only other filters get events, so this one builds no backlog.
  void handle_contacts(const ReadoutContacts& contacts, size_t responsive_filter_count,
                       bool is_filter_unused, Time now);
  /// Starts every timeout again, after a time in which the manager itself could not listen.
  void restart_timeouts(Time now);
  /// Likewise for `source` alone, whose readout is absent on request.
  void restart_timeout(SourceId source, Time now) {
    sources_[source].contacts = SourceContacts(now);
  }
  /// Notes which sources are healthy. Call it periodically, also while the log is unavailable.
  void update_times(const PeerState<TriggerStatus>& trigger, Time now);

  /// The lower events have fired, and the manager has their trigger records.
  void set_fired_end(EventNumber event) { fired_end_ = event; }
  /// True if `source` has joined the run, and both this manager and the trigger hear from it.
  bool is_in_contact(SourceId source, const TriggerStatus& trigger, Time now) const;
  /// The progress from `next_event` on, up to the first mask boundary.
  Progress get_progress(EventNumber next_event, const TriggerStatus& trigger, Time now);
  void collect_records(const TriggerStatus& trigger, std::vector<LedgerRecord>& records, Time now);

  const PeerState<ReadoutStatus>& get_peer(SourceId source) const { return sources_[source]; }
  /// See ManagerStatus.
  const std::vector<SourceId>& get_probed_sources() const { return probed_sources_; }
  std::vector<SourceId> list_serving_sources(Time now) const;
  /// True if the ledger has `source` as silent, and no valid fragment has followed. Between runs,
  /// `source` must also be masked.
  bool needs_valid_fragment(SourceId source) const;
  /// True while this manager is too new to expect a report of `source`, and has none.
  bool is_awaiting_first_status(SourceId source, Time now) const;
  /// Returns the end of the fragments that the readout of `source` held at its last report, or at
  /// its first report of a silence that lasts. It may be kUnknownHeldEnd.
  EventNumber get_held_end(SourceId source) const { return sources_[source].held_end; }
  const SourceContacts& get_contacts(SourceId source) const { return sources_[source].contacts; }
  /// False once there is as much evidence against the readout as it takes to declare it down.
  bool may_serve_backlog(SourceId source, Time now) const;
  bool is_report_overdue(SourceId source, Time now) const {
    return !sources_[source].has_reported_within(get_overdue_time(), now);
  }
  /// False while the trigger itself is silent.
  bool is_missed_by_trigger(SourceId source) const {
    return std::ranges::binary_search(trigger_silent_sources_, source);
  }
  /// Makes the filters probe `source` from now on, for at least get_miss_timeout().
  void request_probes(SourceId source, Time now);
  /// If the filters' probes miss a readout for this long, every filter has tried, and the cause is
  /// no brief stall.
  Duration get_miss_timeout() const;
  /// True if a mask of `source` has begun, and earlier events still need that source.
  bool has_backlog_before_mask(SourceId source) const;
  /// False once a report of `source` is overdue, unless a filter reaches its readout.
  bool is_responsive(SourceId source, Time now) const;
  EventNumber get_resolved_below(SourceId source) const;
  /// The same, advanced by the events that have fired since its report, if that is recent.
  EventNumber estimate_resolved_below(SourceId source, Time now) const;
  /// Returns the sources' part of RunStart::plugins, from the readouts' reports:
  ///   {"source": {"name", "version"}, "sources": [{"sources": "0-7", "name", "version"}]}
  /// "source" is that of the lowest readout. A readout that has not reported is left out. A
  /// playback adds {"playback": {"run", "blocks", "sample"}}.
  std::string describe_plugins() const;

 private:
  struct Source : PeerState<ReadoutStatus> {
    EventNumber held_end = 0;
    Time probe_end_time;  // See request_probes.
    SourceContacts contacts{Time{}};
    EventNumber fired_end = 0;          // At the time of its report.
    std::optional<Time> blocking_time;  // When it was last both indispensable and out of contact.
  };

  /// What `assignable_limits_` depends on, beside the reports. It rarely changes.
  struct ProgressInputs {
    RunNumber run = 0;
    std::vector<SourceId> down_sources;
    std::vector<SourceId> masked_sources;
    std::vector<SourceId> silent_sources;  // According to the trigger.
    bool operator==(const ProgressInputs&) const = default;
  };

  Duration get_overdue_time() const;
  Duration get_contact_timeout() const;
  Duration get_probe_delay() const;
  void mark_silent(SourceId source);
  void expire_reports(Time now);
  void update_assignable_limit(SourceId source);
  void update_probed_sources(Time now);
  void update_blocking_times(Time now);
  bool was_run_recently_blocked(Time now) const;
  bool is_masked(SourceId source) const;
  bool is_needed(SourceId source) const;
  bool is_dispensable(SourceId source) const;
  bool is_abandoned_by_filters(SourceId source, Time now) const;
  std::optional<SourceChange> check_source(SourceId id, const TriggerStatus& trigger, Time now);

  const ManagerSettings& settings_;
  const LedgerState& ledger_;
  std::vector<Source> sources_;
  ReleaseSender releases_;
  bool is_held_for_resync_ = false;  // As of the last status.
  EventNumber fired_end_ = 0;
  EventNumber triggered_end_ = 0;  // Includes the triggers that wait in the trigger node.

  // Each source is in one of these two: it has reported within the contact timeout, or not.
  IndexedSet<Time> report_times_;
  std::set<SourceId> silent_sources_;
  std::vector<SourceId> trigger_silent_sources_;  // Empty while the trigger itself is silent.
  std::set<SourceId> faulty_sources_;             // Their last report may need a record.
  std::vector<SourceId> probed_sources_;
  Time probe_update_time_;
  Time start_time_;

  ProgressInputs progress_inputs_;
  IndexedSet<EventNumber> assignable_limits_;  // Of the required sources.
  IndexedSet<EventNumber> resolved_limits_;    // Likewise.
  uint64_t mean_event_bytes_ = 0;              // Likewise.
};

}  // namespace talvik
