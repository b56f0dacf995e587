#pragma once

#include "offline/reader/outcomes/outcome_stream.h"

namespace talvik {

/// Yields the outcomes of one run that keep events, in event order and without commit times. Unlike
/// OutcomeStream, it holds the rejected events only as a set of intervals.
class KeptOutcomeStream {
 public:
  /// Yields the outcomes that overlap `span`. Adds each gap, duplicate or malformed outcome to
  /// `errors`, a gap just before the outcome that follows it. In an open run, every undecided event
  /// of a `span` with an end is a gap. `ledger` and `errors` must outlive the stream.
  KeptOutcomeStream(const Ledger& ledger, const RunIndex& run, EventSpan span, ErrorList& errors);

  /// Returns `std::nullopt` at the end.
  std::optional<DecidedBlock> read_block();

 private:
  EventNumber get_first_undecided() const { return decided_.front().end; }
  void read_entry();
  void add_outcome(BlockOutcome outcome, uint64_t sequence);
  /// Reports the events below `end_event` that have no outcome, and stops waiting for them.
  void close_events(EventNumber end_event);
  /// Moves the gaps that start at or before `event` to `errors_`.
  void report_gaps(EventNumber event);

  LedgerCursor cursor_;
  RunNumber run_;
  bool is_stopped_;
  BatchLocator locator_;
  uint64_t end_sequence_;
  EventSpan span_;
  ErrorList& errors_;
  std::vector<EventInterval> decided_;  ///< Counts all events before `span_` as decided.
  std::multimap<EventNumber, DecidedBlock> buffer_;
  std::multimap<EventNumber, std::string> gaps_;  ///< By their first event.
  EventNumber next_event_ = 0;
};

}  // namespace talvik
