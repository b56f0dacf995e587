#pragma once

#include <deque>

#include "wire/trigger_messages.h"

namespace talvik {

/// The records of a run's triggers, from the first undecided event on.
class TriggerWindow {
 public:
  TriggerWindow() = default;
  explicit TriggerWindow(EventNumber first_event) : events_{first_event, first_event} {}

  /// Appends the events of `span` from get_events().end on. If it starts later, the earlier events
  /// are released.
  void add_span(TriggerSpan span);
  void release_below(EventNumber event);
  /// Frees the records of the longest interval that `released` has above its first gap. Like lost
  /// records, they keep only their luminosity block. The window's size thus follows a backlog's
  /// size, and not its age.
  void release_overtaking_events(const ReleaseState& released);

  EventInterval get_events() const { return events_; }
  /// Returns nullptr unless the window contains `event`. It is fastest for ascending events.
  const TriggerSpan* find_span(EventNumber event) const {
    if (event < events_.first || event >= events_.end) return nullptr;
    const TriggerSpan* span = found_index_ < spans_.size() ? &spans_[found_index_] : nullptr;
    const bool is_found =
        span != nullptr && span->events.first <= event && event < span->events.end;
    return is_found ? span : search_span(event);
  }
  /// Returns the recorded time of `event`, unless that is lost or not in the window.
  [[gnu::always_inline]] std::optional<Duration> find_time(EventNumber event) const {
    const TriggerSpan* span = find_span(event);
    if (span == nullptr || span->times.empty()) return std::nullopt;
    return span->get_time(event);
  }
  /// Returns the first event that may not have fired at `run_time`, or the end of the window.
  EventNumber find_unfired_event(Duration run_time) const;
  /// Returns the first event in the window of `luminosity_block` or a later one.
  std::optional<EventNumber> find_first_event(uint32_t luminosity_block) const;
  /// Returns the time of each of `events`; -1 ns where the record is lost or not in the window.
  std::vector<Duration> get_times(EventRange events) const;
  /// Returns the times of the first of `events`, which must be in the window: up to the first lost
  /// record or descending stamp, and at most as many as one message carries.
  std::vector<Duration> get_recorded_times(EventInterval events) const;
  /// Returns the type of each of `events`, or none if all are 0. It is kUnknownTriggerType where
  /// get_times has no time.
  std::vector<TriggerType> get_types(EventRange events) const;

 private:
  const TriggerSpan* search_span(EventNumber event) const;

  EventInterval events_;
  std::deque<TriggerSpan> spans_;   // The first may begin before the window.
  mutable size_t found_index_ = 0;  // Of the last search. It may be out of date.
};

/// Returns the part of `span` within `events`, which must overlap it.
TriggerSpan slice_span(const TriggerSpan& span, EventInterval events);

}  // namespace talvik
