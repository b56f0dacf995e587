#include "roles/manager/diagnosis/readout_summary.h"

namespace talvik {
namespace {

// The reports of a saturated readout may be so late that it counts as silent.
constexpr Duration kLoadLifetime = 1s;

}  // namespace

Duration measure_fragment_lag(const SourceMonitor& sources, SourceId source, const RunClock& clock,
                              Time now) {
  const ReadoutStatus& status = sources.get_peer(source).status;
  // Commits can overtake a status, and the clock has no time for a decided event.
  const EventNumber resolved_below = std::max(sources.estimate_resolved_below(source, now),
                                              clock.get_triggers().get_events().first);
  return resolved_below < status.capacity_end ? clock.get_event_age(resolved_below, now) : 0ns;
}

ReadoutSummary survey_readouts(const SourceMonitor& sources, const LedgerState& ledger,
                               const TriggerStatus& trigger, const RunClock& clock, Time now) {
  const EventNumber decided_end = ledger.first_event + count_decided_events(ledger);
  const auto count_undecided = [&](EventNumber end) {
    return static_cast<double>(EventInterval{decided_end, end}.count_events());
  };
  ReadoutSummary survey;
  for (SourceId source = 0; source < ledger.source_count; ++source) {
    if (ledger.is_down(source) || ledger.is_masked(source, ledger.decided_below)) continue;
    ++survey.required_count;
    const ReadoutStatus& status = sources.get_peer(source).status;
    if (sources.get_peer(source).has_reported_within(kLoadLifetime, now)) {
      survey.thread_utilization.add_value(source, status.counters.load.get_utilization());
      survey.link_utilization.add_value(source, status.counters.load.link_percent / 100.0);
    }
    if (!sources.is_in_contact(source, trigger, now)) {
      survey.silent_sources.push_back(source);
      continue;
    }
    survey.lag_seconds.add_value(source,
                                 to_seconds(measure_fragment_lag(sources, source, clock, now)));
    survey.buffer_share_per_event.add_value(
        source, 1 / std::max(count_undecided(status.capacity_end), 1.0));
  }
  const TriggerInterval& totals = trigger.totals;
  const Duration active_time = totals.end_time - totals.start_time - totals.paused_time;
  if (active_time > 0ns) {
    const uint64_t offered_count = totals.end_event - totals.first_event + totals.vetoed_count;
    survey.buffer_share_per_second = static_cast<double>(offered_count) / to_seconds(active_time) *
                                     survey.buffer_share_per_event.get_value();
  }
  return survey;
}

}  // namespace talvik
