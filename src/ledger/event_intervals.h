// Sets of events, as sorted intervals with a gap between any two.
#pragma once

#include "base/codec.h"

namespace talvik {

struct EventInterval {
  EventNumber first = 0;
  EventNumber end = 0;  ///< Exclusive.
  TALVIK_FIELDS(first, end)
  bool operator==(const EventInterval&) const = default;
  uint64_t count_events() const { return end - std::min(first, end); }
};

/// Adds `added`, which is sorted by first event, to the set `intervals`. Returns false if any event
/// was in the set already, or is added twice.
bool add_intervals(std::vector<EventInterval>& intervals, std::span<const EventInterval> added);

/// Removes the events below `end_event` from the set `intervals`.
void remove_events_below(std::vector<EventInterval>& intervals, EventNumber end_event);

/// True if the set `intervals` holds any of `events`.
bool intersects(std::span<const EventInterval> intervals, EventInterval events);

/// A subset of the events of a run that have a committed outcome. It does not depend on earlier
/// states, so a lost message pins nothing. A later state may omit events that an earlier one had,
/// although never for long.
struct ReleaseState {
  static constexpr size_t kMaxGapCount = 512;  ///< Of a state that the manager sends.

  EventNumber below = 0;
  std::vector<EventInterval> undecided;  ///< The exceptions; sorted, and all below `below`.
  TALVIK_FIELDS(below, undecided)

  /// Omits the shortest released intervals until at most `max_count` exceptions are left. The
  /// events that have overtaken a backlog thus stay released, however many gaps the backlog has.
  void limit_gaps(size_t max_count);
  /// The released events after `undecided[index]`.
  EventInterval get_released_interval(size_t index) const {
    return {undecided[index].end,
            index + 1 < undecided.size() ? undecided[index + 1].first : below};
  }

  /// The events below `end_event` that are not released. `end_event` is at least `below`.
  uint64_t count_unreleased_below(EventNumber end_event) const {
    uint64_t count = EventInterval{below, end_event}.count_events();
    for (const EventInterval gap : undecided) count += gap.count_events();
    return count;
  }
  /// True if all of `events` are released.
  bool contains(EventInterval events) const {
    return events.end <= below && !intersects(undecided, events);
  }
};

/// Releases the events below `decided_below`, and the set `decided_above`.
ReleaseState create_release_state(EventNumber decided_below,
                                  std::span<const EventInterval> decided_above);

}  // namespace talvik
