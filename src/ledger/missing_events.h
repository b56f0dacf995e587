#pragma once

#include "ledger/event_intervals.h"

namespace talvik {

struct BlockOutcome;

/// For each source, the events of one run whose committed outcome lacks its fragment although it
/// was not masked. The table bounds its size by joining the lowest intervals of a
/// source, so it may have further events, but omits none.
struct MissingEventTable {
  struct Row {
    SourceId source = 0;
    std::vector<EventInterval> events;  ///< A set.
    TALVIK_FIELDS(source, events)
  };
  std::vector<Row> rows;  ///< Sorted by source.
  TALVIK_FIELDS(rows)

  /// The rows share `max_interval_count` equally, but each may keep a few intervals.
  void add_outcome(const BlockOutcome& outcome, size_t max_interval_count);
  /// Removes the events of `source` below `end_event`.
  void remove_below(SourceId source, EventNumber end_event);
  /// The span is valid until the next change.
  std::span<const EventInterval> get_events(SourceId source) const;
};

}  // namespace talvik
