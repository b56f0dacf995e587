#pragma once

#include "ledger/event_intervals.h"

namespace talvik {

/// The events of one run that any ReleaseState so far has released.
class ReleasedEvents {
 public:
  /// Adds the events of `state`, and returns those that are new. The span is valid until the next
  /// call.
  std::span<const EventInterval> add_state(const ReleaseState& state);

  /// This and all higher events are not released.
  EventNumber get_end_event() const { return end_event_; }
  /// Returns the first event from `event` on that is not released.
  EventNumber find_unreleased(EventNumber event) const {
    return event >= end_event_ ? event : find_exception(event);
  }
  /// Returns the first event from `event` on that is released, or UINT64_MAX.
  EventNumber find_released(EventNumber event) const;
  bool contains(EventNumber event) const { return find_unreleased(event) != event; }

 private:
  EventNumber find_exception(EventNumber event) const;

  EventNumber end_event_ = 0;
  std::vector<EventInterval> exceptions_;  // Sorted, and below `end_event_`.
  std::vector<EventInterval> new_events_;
};

}  // namespace talvik
