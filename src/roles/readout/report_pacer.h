#pragma once

#include "wire/readout_messages.h"

namespace talvik {

/// Decides when a readout reports that its capacity has grown. All readouts report to the same two
/// nodes, so a report waits in proportion to their number, unless the trigger or the manager would
/// soon run out of the capacity that it knows of (journal/readout-reports.md).
class ReportPacer {
 public:
  /// A limit on event numbers, and what its receiver knows of it.
  struct Limit {
    EventNumber value = 0;
    EventNumber sent_value = 0;
    Time send_time;
  };

  /// With `has_backlog`, the events wait for the filters anyway, so no report is sent at once.
  ReportPacer(size_t source_count, bool has_backlog)
      : source_count_(static_cast<int64_t>(source_count)), has_backlog_(has_backlog) {}

  /// These two return kNever if the growth needs no report. The trigger has used the credit below
  /// `triggered_end`, and filters have requested no event from `requested_end` on.
  Time get_credit_time(const Limit& credit, EventNumber triggered_end) const;
  Time get_status_time(const Limit& capacity, EventNumber resolved_below,
                       EventNumber requested_end) const;
  /// Returns when to answer a ManagerStatus that arrives at `now`.
  Time get_answer_time(Time last_status_time, Time now) const;

 private:
  Time get_urgent_time(const Limit& limit) const;

  int64_t source_count_;
  bool has_backlog_;
};

}  // namespace talvik
