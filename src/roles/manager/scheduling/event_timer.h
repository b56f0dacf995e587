#pragma once

#include "base/latency_histogram.h"
#include "ledger/ledger_state.h"
#include "roles/manager/run_control/run_clock.h"
#include "roles/manager/scheduling/last_source_window.h"

namespace talvik {

/// What the winning report of an event says about its stages.
struct ReportedTimes {
  AttemptTimes attempt;
  SlotTimes slot;
  Microseconds storage = 0;
  Time report_time;
};

/// Measures each event's overhead, and the stages of the late ones, and puts them in the ledger.
class EventTimer {
 public:
  /// The references must outlive the timer.
  EventTimer(const LedgerState& ledger, const RunClock& clock, Duration latency_limit)
      : ledger_(ledger), clock_(clock), latency_limit_(latency_limit) {}

  /// The next entry has the outcome of `event`.
  void add_event(EventNumber event, const ReportedTimes& times);
  /// Likewise, for an event whose report has no stages.
  void add_event(EventNumber event, Microseconds selection_time);
  void handle_commit(const LedgerEntry& entry, Time now);
  /// Appends an EventTimings once a second, and to the `records` that change the run's state.
  void collect_records(std::vector<LedgerRecord>& records, Time now);
  /// Of the latest record, unless that is old.
  Quantiles get_recent_overhead(Time now) const;
  const LastSourceWindow& get_last_sources() const { return last_sources_; }

 private:
  // In an overload every event is late, so a token bucket limits LateEvents to 0.5% of the bytes of
  // the entries. Each committed byte adds one token, and a LateEvent has 38 bytes.
  static constexpr size_t kTokensPerLateEvent = 200 * size_t{38};
  static constexpr size_t kMaxTokenCount = 256 * kTokensPerLateEvent;

  struct PendingEvent {
    EventNumber event = 0;
    Duration trigger_time{};
    ReportedTimes times;
  };

  const LedgerState& ledger_;
  const RunClock& clock_;
  Duration latency_limit_;
  std::vector<PendingEvent> pending_events_;  // Those with stages.
  std::vector<Duration> ideal_commit_times_;  // Of all events: trigger time plus selection time.
  LatencyHistogram overhead_;
  std::vector<LateEvent> late_events_;
  size_t token_count_ = kMaxTokenCount;
  Time record_time_;
  Quantiles recent_overhead_;
  LastSourceWindow last_sources_;
};

}  // namespace talvik
