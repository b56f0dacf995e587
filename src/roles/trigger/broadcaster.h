#pragma once

#include "roles/common/trigger_window.h"
#include "roles/trigger/trigger_settings.h"
#include "wire/manager_messages.h"

namespace talvik {

/// The trigger's side of its connections to the readouts. It collects their credit, finds those
/// that have failed, and announces triggers, within that credit, to those that ask for it.
class Broadcaster {
 public:
  struct Limit {
    /// Every required readout has room below this event. Unset until each has answered the query.
    std::optional<EventNumber> end_event;
    /// The readout with the least room, or without an answer. Unset if none is required.
    std::optional<SourceId> source;
  };

  /// The trigger must not fire, because the events would lack a source.
  struct Hold {
    BusyCause cause;
    /// Set if every such source waits for a test trigger: the lowest limit of their readouts.
    std::optional<EventNumber> test_limit;
    /// Most required readouts have granted no credit since their connections closed.
    bool are_readouts_reconnecting = false;
    bool needs_final_count = false;  ///< A readout is leaving; see confirm_hold.
    std::vector<SourceId> failed_sources;
  };

  /// The references must outlive it. With `is_software`, a trigger exists for a source only once it
  /// is announced.
  Broadcaster(const TriggerSettings& settings, Transport& transport, const TriggerWindow& triggers,
              bool is_software = false);

  /// Forgets all credit. Sends nothing until `query_readouts`.
  void close_run();
  /// Asks every readout for its credit in `run`, after the resyncs of `state`.
  void query_readouts(LedgerId ledger_id, RunNumber run, const TriggerState& state, Time now);
  /// Of the last query; unset without one.
  std::optional<uint32_t> get_resync_count() const;
  /// The events below `sendable_end` may be announced. A restarted readout starts at `position`, or
  /// at the first trigger of a software device that its previous process was not sent.
  void set_progress(EventNumber sendable_end, EventNumber position,
                    std::optional<Duration> run_time);
  /// No earlier process of the trigger node has sent `first_event`, or any later one.
  void mark_unsent(EventNumber first_event);
  /// The credit of a readout that is down or masked is not part of `get_limit`. Only those that are
  /// down may miss undecided triggers.
  void exclude_sources(const ManagerStatus& status);

  void handle_connect(SourceId source);
  void handle_disconnect(SourceId source);
  void handle_credit(SourceId source, const TriggerCredit& credit, Time now);
  /// Announces the new triggers, unless the last broadcast was too recent for its size. Returns the
  /// time for the next call, which a credit may advance.
  Time send_triggers(Time now);

  /// Call it on each poll of the device.
  std::optional<Hold> check_readouts(Time now);
  /// Lets the readouts that are leaving go. `final_count` is set if the device has obeyed the Hold
  /// of the last check_readouts, and has fired exactly the lower events.
  void confirm_hold(std::optional<EventNumber> final_count);
  /// True if the last check_readouts, after a stall of this process, could not yet tell whether a
  /// readout has failed during that stall. No trigger may be scheduled until it can.
  bool is_awaiting_heartbeat() const { return is_awaiting_heartbeat_; }

  /// True if the last check_readouts found most readouts silent, or a recent one many late. That
  /// points to a link which they share, such as this node's, and not to any one peer.
  bool is_link_suspect() const { return is_link_suspect_; }

  Limit get_limit() const;
  /// Returns a readout that has not answered the query, is not down, and is unmasked for some
  /// undecided or future event.
  std::optional<SourceId> find_awaited_source() const;
  /// Returns a readout that has not answered the query, and is unmasked for some undecided or
  /// future event. Prefers one that is unmasked now.
  std::optional<SourceId> find_unanswered_source() const;
  bool is_masked(SourceId source) const { return links_[source].is_masked; }
  /// Returns the lowest trigger that the last credit of a needed readout asks for, or UINT64_MAX.
  EventNumber find_first_requested_event() const;
  /// No readout of get_limit holds a large fragment of a lower event.
  EventNumber get_released_below() const;
  bool is_silent(SourceId source, Time now) const;
  std::vector<SourceId> get_silent_sources(Time now) const;

 private:
  struct Link {
    bool connected = false;
    bool down = false;
    bool is_unneeded = false;               // See ManagerStatus::unneeded_sources.
    bool is_masked = false;                 // Triggers fire without its credit.
    std::optional<EventNumber> next_event;  // Set once this connection has asked for triggers.
    EventNumber first_unsent_event = UINT64_MAX;  // Until the next credit of a new connection.
    std::optional<EventNumber> limit;
    EventNumber announcement_limit = 0;
    EventNumber released_below = UINT64_MAX;
    Time credit_time;
    Duration credit_listening_time{};
    Time alive_time;  // The readout has sent a credit at about this time, or later.
    std::optional<Duration> timeout_listening_time;  // When `alive_time` became too old.
    Time probe_time;                                 // The earliest for its next probe.
    bool is_unresponsive = false;                    // Until its next credit.
    bool is_reconnecting = false;                    // From a disconnect until its next credit.
    bool is_leaving = false;                         // Until its connection closes.
    bool has_confirmation = false;                   // Likewise.
    std::optional<FailedSource> failure;
    EventNumber requested_event = UINT64_MAX;  // Of its last credit, also after a disconnect.

    // A readout that is down without a failure is not part of this run.
    bool has_failed() const { return failure || is_leaving || (is_unresponsive && !down); }
  };

  // A broadcast of triggers that had fired. It ends with a credit that confirms its last batch.
  struct TimedBroadcast {
    Time start_time;
    SourceId last_source = 0;
    EventNumber end_event = 0;
  };

  Duration get_listening_time(Time now) const;
  void detect_stall(Time now);
  void check_link(SourceId source, Time now);
  void send_query(SourceId source);
  void send_triggers_to(SourceId source);
  void send_batch(SourceId source, EventInterval events);

  const TriggerSettings& settings_;
  Transport& transport_;
  const TriggerWindow& triggers_;
  bool is_software_;
  std::vector<Link> links_;
  TriggerBatch query_;  // Its run is 0 until the readouts are queried.
  Time probe_time_;     // The earliest for the next probe of any readout.
  Time check_time_;
  Time stall_start_time_;  // Of the last stall of this process.
  Time stall_end_time_;
  Duration listening_time_{};  // A clock that stops while this process stalls, at `check_time_`.
  bool is_awaiting_heartbeat_ = false;
  bool is_link_suspect_ = false;
  Time congestion_end_time_;
  EventNumber sendable_end_ = 0;
  EventNumber broadcast_end_ = 0;
  Time broadcast_time_;  // The earliest for the next broadcast.
  std::optional<TimedBroadcast> timed_broadcast_;
  // Most readouts get the same events, which are encoded once.
  std::optional<std::pair<EventNumber, EventNumber>> requested_events_;
  Bytes encoded_batch_;
  EventNumber encoded_end_ = 0;
};

}  // namespace talvik
