#pragma once

#include <deque>

#include "wire/manager_messages.h"
#include "wire/trigger_messages.h"

namespace talvik {

/// Delivers durable, reserved triggers to every readout, within that readout's credit.
class Broadcaster {
 public:
  struct Limit {
    EventNumber end_event = 0;  ///< Every required readout has room below this event.
    SourceId source = 0;        ///< The readout with the least room.
  };

  Broadcaster(Transport& transport, size_t source_count);

  /// Forgets all triggers and credits. Sends nothing until `query_readouts`, and no trigger until
  /// `set_reserved_end`.
  void reset(EventNumber first_event);
  /// Asks every readout for its position in `run` and its credit.
  void query_readouts(RunNumber run, Time now);
  /// The readouts that are down or masked do not limit the trigger. Only those that are down may
  /// miss undecided triggers.
  void exclude_sources(const ManagerStatus& status);

  void handle_connect(SourceId source);
  void handle_disconnect(SourceId source);
  void handle_credit(SourceId source, const TriggerCredit& credit, Time now);

  void add_chunk(const TriggerChunk& chunk);
  void set_reserved_end(EventNumber event) { reserved_end_ = event; }
  /// Earlier processes may have sent the lower events, so a restarted readout starts at `event`.
  void set_previous_end(EventNumber event) { previous_end_ = event; }
  void send_triggers();
  void release_below(EventNumber event);

  /// Unset until every required readout has answered the query.
  std::optional<Limit> get_limit() const;
  /// The highest position that a readout has reported.
  EventNumber get_highest_position() const { return highest_position_; }
  /// True if no readout can have received a trigger beyond its reported position. That is unknown
  /// for one that has not answered, or has received no trigger since its start.
  bool has_all_positions() const;
  /// The lower events are synced, reserved, and within the credit of every required readout.
  EventNumber get_deliverable_end() const;
  bool is_silent(SourceId source, Time now) const;
  std::vector<SourceId> get_silent_sources(Time now) const;

 private:
  struct Link {
    bool connected = false;
    bool down = false;
    bool masked = false;
    bool has_received_triggers = false;
    std::optional<EventNumber> next_event;  // Unset until this connection has granted credit.
    std::optional<EventNumber> limit;
    Time credit_time;
  };

  EventNumber get_end_event() const { return first_event_ + times_.size(); }
  EventNumber get_sendable_end() const {
    return std::min(get_end_event(), reserved_end_.value_or(0));
  }
  void send_query(SourceId source);
  void send_triggers_to(SourceId source);
  EventInterval find_untimed_events(EventNumber event) const;
  void send_range(SourceId source, EventNumber first, EventNumber end);

  Transport& transport_;
  std::vector<Link> links_;
  RunNumber run_ = 0;  // 0 until the query.
  EventNumber highest_position_ = 0;
  EventNumber previous_end_ = 0;
  std::optional<EventNumber> reserved_end_;
  EventNumber first_event_ = 0;
  std::deque<Duration> times_;  // Of the undecided events, from first_event_ on.
  // The parts of times_ whose record was lost, in order. The readouts skip them.
  std::vector<EventInterval> untimed_events_;
  // Most readouts get the same range, which is encoded once.
  std::optional<std::pair<EventNumber, EventNumber>> encoded_range_;
  Bytes encoded_batch_;
};

}  // namespace talvik
