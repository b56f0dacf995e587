// Sets of events, as sorted intervals with a gap between any two.
#pragma once

#include "base/codec.h"

namespace talvik {

struct EventInterval {
  EventNumber first = 0;
  EventNumber end = 0;  ///< Exclusive.
  TALVIK_FIELDS(first, end)
  bool operator==(const EventInterval&) const = default;
};

/// Adds `added`, which is sorted by first event, to the set `intervals`. Returns false if any event
/// was in the set already, or is added twice.
bool add_intervals(std::vector<EventInterval>& intervals, std::span<const EventInterval> added);

/// True if the set `intervals` holds any of `events`.
bool intersects(std::span<const EventInterval> intervals, EventInterval events);

/// A subset of the events of a run that have a committed outcome. It does not depend on earlier
/// states, so a lost message pins nothing. A later state may omit events that an earlier one had,
/// although never for long.
struct ReleaseState {
  EventNumber below = 0;
  std::vector<EventInterval> undecided;  ///< The exceptions; sorted, and all below `below`.
  TALVIK_FIELDS(below, undecided)

  /// Lowers `below` until at most `max_count` exceptions are left.
  void limit_gaps(size_t max_count) {
    if (undecided.size() <= max_count) return;
    below = undecided[max_count].first;
    undecided.resize(max_count);
  }

  /// True if all of `events` are released.
  bool contains(EventInterval events) const {
    return events.end <= below && !intersects(undecided, events);
  }
};

}  // namespace talvik
