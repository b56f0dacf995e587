#pragma once

#include "roles/manager/scheduling/event_table.h"
#include "roles/manager/scheduling/filter_table.h"

namespace talvik {

struct EventHolder {
  uint16_t filter = 0;
  EventStage stage = EventStage::kUnselected;
  Time start_time;  ///< Of its attempt.
};

/// Knows which filter holds which events. It charges them to the filter's credits, and queues each
/// event that is left without an outcome and without an active attempt.
class AttemptTracker {
 public:
  struct Attempt : HeldBlock {
    Time start_time;
    bool is_hedge = false;
    Duration initial_age{};       ///< Of its first event at `start_time`, or 0 for the backlog.
    Duration usual_build_time{};  ///< The longest mean of other builds while this one was late.
    bool is_stalled = false;
    uint16_t assignment_count = 0;  ///< The highest of its events.
    uint32_t held_count = 0;        ///< The events that have not ended.
  };

  /// Events that may need another attempt: check each in the EventTable.
  struct Retry {
    EventNumber end = 0;
    uint32_t max_block_size = kMaxBlockEvents;
  };
  using RetryQueue = std::multimap<EventNumber, Retry>;  ///< By first event.

  AttemptTracker(EventTable& events, FilterTable& filters) : events_(events), filters_(filters) {}

  /// The attempts of `filter`. Adding and erasing attempts invalidates them.
  std::span<Attempt> get_attempts(uint16_t filter);
  Attempt* find_attempt(uint16_t filter, AttemptId id);
  /// The filter that holds `event` in its latest attempt, if any does.
  std::optional<EventHolder> find_holder(EventNumber event) const;
  /// The same, but it prefers a live filter that is storing `event` to a hedge that is not yet.
  std::optional<EventHolder> find_most_advanced_holder(EventNumber event) const;
  RetryQueue& get_orphans() { return orphans_; }  ///< Their attempt has ended.
  RetryQueue& get_hedges() { return hedges_; }    ///< Their attempt is stalled.
  /// The attempts that begin below this event work on the backlog.
  EventNumber get_backlog_end() const { return backlog_end_; }
  bool is_backlog(const Attempt& attempt) const { return attempt.events.first < backlog_end_; }
  /// The events that they hold.
  int64_t get_backlog_count() const { return backlog_count_; }
  /// It visits every attempt.
  void set_backlog_end(EventNumber event);

  void add_attempt(uint16_t filter, Attempt attempt);
  void mark_built(uint16_t filter, Attempt& attempt);
  /// Moves the events that `progress` names forward to their stages.
  void advance_events(uint16_t filter, Attempt& attempt, const AttemptProgress& progress);
  /// Advances to kEnded those of `events` that are in `attempt`. If that leaves one without an
  /// attempt, its next block has at most `max_block_size` events.
  void end_events(uint16_t filter, Attempt& attempt, EventRange events,
                  uint32_t max_block_size = kMaxBlockEvents);
  /// Ends all events of `attempt`, and does not queue them.
  void drop_events(uint16_t filter, Attempt& attempt);
  void set_stalled(uint16_t filter, Attempt& attempt, bool is_stalled);
  /// True if some event that `attempt` holds has no outcome.
  bool is_needed(const Attempt& attempt);
  void erase_ended_attempts(uint16_t filter);

 private:
  std::optional<EventHolder> find_event(uint16_t filter, EventNumber event) const;
  /// Does nothing if event `index` is at `stage` or further. The caller adds `change` to the
  /// filter.
  void advance_event(Attempt& attempt, uint32_t index, EventStage stage, uint32_t max_block_size,
                     FilterLoad& change);
  void deactivate_event(EventNumber number);
  void queue_event(EventNumber number, RetryQueue& queue, uint32_t max_block_size);

  EventTable& events_;
  FilterTable& filters_;
  std::vector<std::vector<Attempt>> attempts_;  // By filter.
  RetryQueue orphans_;
  RetryQueue hedges_;
  EventNumber backlog_end_ = 0;
  int64_t backlog_count_ = 0;
};

}  // namespace talvik
