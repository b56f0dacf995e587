#include "roles/manager/scheduling/event_timer.h"

#include <utility>

namespace talvik {
namespace {

constexpr Duration kRecordInterval = 1s;
// Rounding an overhead up to this many bits adds at most 1.6%, and bounds the size of a record.
constexpr int kSignificantBits = 7;

std::vector<OverheadCount> count_overheads(const LatencyHistogram& histogram) {
  std::vector<OverheadCount> counts;
  const Microseconds max = to_microseconds(histogram.get_max());
  histogram.for_each_bucket([&](Duration upper_bound, uint64_t event_count) {
    const Microseconds exact = to_microseconds(upper_bound);
    const int shift = std::bit_width(exact >> kSignificantBits);
    const Microseconds rounded = std::min(exact | ((1U << shift) - 1), max);
    if (counts.empty() || counts.back().upper_bound != rounded) counts.push_back({rounded});
    counts.back().event_count += event_count;
  });
  return counts;
}

LateEvent split_latency(EventNumber event, Duration trigger_time, const ReportedTimes& times,
                        Duration latency, Time now) {
  // The stages are from two clocks, so they can exceed the latency by a little.
  Microseconds remaining = to_microseconds(latency);
  LateEvent late{.event = event, .last_source = times.attempt.last_source};
  const auto set_stage = [&](LatencyStage stage, Microseconds time) {
    time = std::min(time, remaining);
    late.stage_times[static_cast<size_t>(stage)] = time;
    remaining -= time;
  };
  set_stage(LatencyStage::kSelection, times.slot.selection);
  set_stage(LatencyStage::kCommit, to_microseconds(now - times.report_time));
  set_stage(LatencyStage::kStorage, times.storage);
  set_stage(LatencyStage::kSlotWait, times.slot.wait);
  set_stage(LatencyStage::kBuild, times.attempt.build);
  set_stage(LatencyStage::kAssignment, to_microseconds(times.attempt.assignment - trigger_time));
  set_stage(LatencyStage::kReport, remaining);
  return late;
}

}  // namespace

void EventTimer::add_event(EventNumber event, const ReportedTimes& times) {
  add_event(event, times.slot.selection);
  last_sources_.add_attempt(times.attempt);
  if (const std::optional<Duration> time = clock_.get_triggers().find_time(event))
    pending_events_.push_back({event, *time, times});
}

void EventTimer::add_event(EventNumber event, Microseconds selection_time) {
  if (const std::optional<Duration> time = clock_.get_triggers().find_time(event))
    ideal_commit_times_.push_back(*time + 1us * selection_time);
}

void EventTimer::handle_commit(const LedgerEntry& entry, Time now) {
  if (token_count_ < kMaxTokenCount)
    token_count_ = std::min(token_count_ + encode(entry.records).size(), kMaxTokenCount);
  if (const std::optional<Duration> run_time = clock_.get_upper_bound(now)) {
    for (const Duration time : ideal_commit_times_)
      overhead_.add_sample(std::max(*run_time - time, 0ns));
    for (const auto& [event, trigger_time, times] : pending_events_) {
      const Duration latency = *run_time - trigger_time;
      if (latency > latency_limit_ && token_count_ >= kTokensPerLateEvent &&
          late_events_.size() < EventTimings::kMaxLateEventCount) {
        token_count_ -= kTokensPerLateEvent;
        late_events_.push_back(split_latency(event, trigger_time, times, latency, now));
      }
    }
  }
  pending_events_.clear();
  ideal_commit_times_.clear();
}

void EventTimer::collect_records(std::vector<LedgerRecord>& records, Time now) {
  const auto changes_state = [](const LedgerRecord& record) {
    return std::holds_alternative<RunStateChange>(record);
  };
  if (overhead_.get_sample_count() == 0 ||
      (now < record_time_ + kRecordInterval && std::ranges::none_of(records, changes_state))) {
    return;
  }
  record_time_ = now;
  recent_overhead_ = overhead_.get_quantiles();
  records.emplace_back(EventTimings{ledger_.run, count_overheads(std::exchange(overhead_, {})),
                                    std::exchange(late_events_, {})});
}

Quantiles EventTimer::get_recent_overhead(Time now) const {
  return now < record_time_ + 2 * kRecordInterval ? recent_overhead_ : Quantiles{};
}

}  // namespace talvik
