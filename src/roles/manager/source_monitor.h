#pragma once

#include "ledger/ledger_state.h"
#include "roles/manager/manager_settings.h"
#include "roles/manager/peer_state.h"
#include "wire/manager_messages.h"
#include "wire/trigger_messages.h"

namespace talvik {

inline uint64_t count_decided_events(const LedgerState& ledger) {
  return ledger.counts.accepted + ledger.counts.rejected + ledger.counts.incomplete;
}

/// Tracks the progress of the readouts, and decides when one is down or up again.
class SourceMonitor {
 public:
  struct Progress {
    EventNumber available_below = 0;  ///< They have fired, and every required source has room.
    SourceId slowest_source = 0;
    EventNumber max_room_below = 0;  ///< Of the required source with the most room.
    uint64_t mean_event_bytes = 0;
    EventNumber gap_end = 0;  ///< A required source may have missed the lower events.
  };

  SourceMonitor(const ManagerSettings& settings, const LedgerState& ledger, Time now);

  void handle_status(SourceId source, const ReadoutStatus& status, Time now);
  /// Sends `status` to the readouts that need it: all if `has_changed`, and otherwise each in turn,
  /// and more often the smaller its buffer is. Call it after each commit, and periodically.
  void send_due_statuses(Transport& transport, const ManagerStatus& status, bool has_changed,
                         Time now);
  void handle_disconnect(SourceId source) { sources_[source].connected = false; }
  /// Starts every timeout again, after a time in which the manager itself could not listen.
  void restart_timeouts(Time now);
  /// Notes which sources are healthy. Call it periodically, also while the log is unavailable.
  void update_times(const PeerState<TriggerStatus>& trigger, Time now);

  /// The lower events have fired, and the manager has their trigger records.
  void set_fired_end(EventNumber event) { fired_end_ = event; }
  /// True if `source` has joined the run, and both this manager and the trigger hear from it.
  bool is_in_contact(SourceId source, const TriggerStatus& trigger, Time now) const;
  /// The progress from `next_event` on, up to the first mask boundary.
  Progress get_progress(EventNumber next_event, const TriggerStatus& trigger, Time now) const;
  void collect_records(const TriggerStatus& trigger, std::vector<LedgerRecord>& records, Time now);

  const PeerState<ReadoutStatus>& get_peer(SourceId source) const { return sources_[source]; }
  /// False once a report of `source` is overdue.
  bool has_recent_status(SourceId source, Time now) const;
  EventNumber get_resolved_below(SourceId source) const;
  /// The same, advanced by the events that have fired since its report, if that is recent.
  EventNumber estimate_resolved_below(SourceId source, Time now) const;
  /// Returns the sources' part of RunStart::plugins, from the readouts' reports:
  ///   {"source": {"name", "version"}, "sources": [{"sources": "0-7", "name", "version"}]}
  /// "source" is that of the lowest readout. A readout that has not reported is left out.
  std::string describe_plugins() const;

 private:
  struct Source : PeerState<ReadoutStatus> {
    Time reachable_time;          // When it last reached both the manager and the trigger.
    EventNumber fired_end = 0;    // At the time of its report.
    int64_t status_period = 0;    // In which it last got a ManagerStatus.
    uint64_t released_count = 0;  // The decided events of the run at that time.
    std::optional<Time> down_time;
  };

  EventNumber get_assignable_below(SourceId source, const TriggerStatus& trigger, Time now) const;
  std::optional<SourceChange> check_source(SourceId id, const TriggerStatus& trigger, Time now);

  const ManagerSettings& settings_;
  const LedgerState& ledger_;
  std::vector<Source> sources_;
  EventNumber fired_end_ = 0;
};

}  // namespace talvik
