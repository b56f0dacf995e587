// The scheduler's handling of reports, commits and stalled attempts.
#include "roles/manager/scheduler.h"

#include <utility>

#include "base/log.h"

namespace talvik {
namespace {

constexpr int kAttemptCounterBits = 44;
constexpr double kRateWindowMs = 250;
// At most this share of the held events, or as many as one filter holds, is in hedges, so that
// hedging cannot feed an overload.
constexpr int64_t kHedgeShareDivisor = 4;
// A build is stalled after this multiple of the usual time.
constexpr int kBuildTimeoutFactor = 4;
// Bounds that multiple for a filter that is cut off from a readout. The usual time may include a
// wait for `source_timeout`, and such a filter completes no build that would correct it.
constexpr Duration kMaxBlockedExtraTime = 3s;
constexpr int kMaxBackoffExponent = 4;

}  // namespace

Scheduler::Scheduler(const ManagerConfig& config, size_t filter_count, Transport& transport,
                     const LedgerState& ledger, const RunClock& clock, uint64_t epoch)
    : config_(config),
      transport_(transport),
      ledger_(ledger),
      clock_(clock),
      epoch_(epoch),
      filters_(filter_count),
      events_(ledger),
      attempts_(events_, filters_),
      menus_(ledger, clock, transport, epoch),
      outcomes_(ledger, menus_),
      next_event_(ledger.decided_below),
      last_attempt_(epoch << kAttemptCounterBits),
      event_rate_(kRateWindowMs),
      usable_filter_count_(filter_count) {
  for (const uint16_t filter : ledger.draining_filters) {
    filters_.set_excluded(filter, Exclusion::kDraining, true);
  }
}

void Scheduler::handle_message(uint16_t filter, HeldBlock block, Time now) {
  if (attempts_.find_attempt(filter, block.attempt) != nullptr) return;
  attempts_.add_attempt(filter, {std::move(block), now});
}

void Scheduler::handle_message(uint16_t filter, const ProgressReport& report, Time now) {
  for (const RejectedEvent& rejected : report.rejected) {
    EventTable::Event& event = events_.get_event(report.events.first + rejected.index);
    if (std::exchange(event.has_outcome, true)) continue;
    outcomes_.add_rejected(report, rejected, filter, std::max<uint16_t>(event.assignment_count, 1),
                           now);
  }
  if (report.build) {
    if (event_bytes_ == 0) {
      event_bytes_ =
          std::min<uint64_t>(report.build->byte_count / report.events.count, kMaxPayloadSize);
    }
    statistics_.add_events(FarmStatistics::kBuild, report.events.count,
                           report.build->total * static_cast<double>(report.events.count));
  }
  const SelectionTimes& times = report.times;
  statistics_.add_events(FarmStatistics::kSlotWait, times.event_count, times.slot_wait);
  statistics_.add_events(FarmStatistics::kSelection, times.event_count, times.selection);

  Attempt* attempt = attempts_.find_attempt(filter, report.attempt);
  filters_.record_contact(filter, now);
  filters_.handle_progress(filter, report, ledger_.source_count, now);
  if (attempt == nullptr) return;
  if (!attempt->is_built) built_start_time_ = std::max(built_start_time_, attempt->start_time);
  attempts_.mark_built(filter, *attempt);
  for (const uint32_t index : report.storing_indices) {
    attempts_.advance_event(filter, *attempt, index, EventStage::kStoring);
  }
  for (const RejectedEvent& rejected : report.rejected) {
    attempts_.advance_event(filter, *attempt, rejected.index, EventStage::kEnded);
  }
  attempts_.erase_ended_attempts(filter);
}

// A batch wins or loses whole, so a storage node never has to publish a part of one.
void Scheduler::handle_message(uint16_t filter, OutcomeReport report, Time now) {
  filters_.record_contact(filter, now);
  BlockOutcome& outcome = report.outcome;
  const EventRange events{outcome.first_event, outcome.event_count};
  Attempt* attempt = attempts_.find_attempt(filter, report.attempt);
  statistics_.add_events(FarmStatistics::kStorage, events.count,
                         report.storage_time * static_cast<double>(events.count));
  outcome.filter = filter;
  outcome.assignment_count = 1;
  bool is_first = true;
  for (EventNumber number = events.first; number < events.get_end(); ++number) {
    const EventTable::Event& event = events_.get_event(number);
    is_first &= !event.has_outcome;
    outcome.assignment_count = std::max(outcome.assignment_count, event.assignment_count);
  }
  if (is_first) {
    for (EventNumber number = events.first; number < events.get_end(); ++number) {
      events_.get_event(number).has_outcome = true;
    }
    outcomes_.add_stored(std::move(report), now);
  }
  if (attempt == nullptr) return;
  stored_start_time_ = std::max(stored_start_time_, attempt->start_time);
  attempts_.end_events(filter, *attempt, events);
  attempts_.erase_ended_attempts(filter);
}

void Scheduler::handle_message(uint16_t filter, const BlockReturn& block_return, Time /*now*/) {
  Attempt* attempt = attempts_.find_attempt(filter, block_return.attempt);
  if (attempt == nullptr) return;
  const bool is_oversized = block_return.reason == BlockReturn::kOversized;
  attempts_.end_events(filter, *attempt, block_return.events,
                       is_oversized ? (block_return.events.count + 1) / 2 : kMaxBlockEvents);
  attempts_.erase_ended_attempts(filter);
}

void Scheduler::handle_disconnect(uint16_t filter) {
  if (const int64_t count = filters_.get_filter(filter).load.count_events(); count > 0) {
    spdlog::info("filter={} disconnected with event_count={}", filter, count);
  }
  filters_.handle_disconnect(filter);
  for (Attempt& attempt : attempts_.get_attempts(filter)) {
    attempts_.end_events(filter, attempt, attempt.events);
  }
  attempts_.erase_ended_attempts(filter);
}

void Scheduler::handle_commit(const LedgerEntry& entry, Time now) {
  menus_.handle_commit();
  outcomes_.handle_commit(statistics_, now);
  for (const LedgerRecord& record : entry.records) {
    if (const auto* filter = std::get_if<FilterChange>(&record)) {
      filters_.set_excluded(filter->filter, Exclusion::kDraining, filter->draining);
    } else if (const auto* source = std::get_if<SourceChange>(&record)) {
      if (source->kind >= SourceChange::kMask) cancel_attempts_after(source->event);
    } else if (std::holds_alternative<RunStart>(record) ||
               (std::holds_alternative<RunStateChange>(record) && !ledger_.is_run_open())) {
      reset_run();
    }
  }
  events_.erase_below(ledger_.decided_below);
}

void Scheduler::reset_run() {
  cancel_attempts_after(0);
  attempts_.get_orphans().clear();
  attempts_.get_hedges().clear();
  outcomes_.clear();
  events_.erase_below(UINT64_MAX);
  available_times_.clear();
  rate_sample_ = {};
  next_event_ = ledger_.decided_below;
}

void Scheduler::collect_outcomes(std::vector<LedgerRecord>& records, EventNumber durable_end) {
  for (const EventInterval refused : outcomes_.collect_records(records, durable_end)) {
    for (EventNumber event = refused.first; event < refused.end; ++event) {
      events_.get_event(event).has_outcome = false;
    }
    attempts_.get_orphans().emplace(refused.first, AttemptTracker::Retry{refused.end});
  }
}

void Scheduler::cancel_attempts_after(EventNumber event) {
  for (size_t filter = 0; filter < filters_.get_size(); ++filter) {
    for (Attempt& attempt : attempts_.get_attempts(filter)) {
      if (attempt.events.get_end() > event) cancel_attempt(filter, attempt);
    }
    attempts_.erase_ended_attempts(filter);
  }
}

void Scheduler::cancel_attempt(uint16_t filter, Attempt& attempt) {
  transport_.send({Role::kFilter, filter}, Cancellation{epoch_, attempt.run, attempt.attempt});
  attempts_.end_events(filter, attempt, attempt.events);
}

void Scheduler::check_attempts(const std::function<bool(NodeId)>& is_responsive, Time now) {
  const Duration interval = now - std::exchange(check_time_, now).value_or(now);
  // On an overloaded host, heartbeats are as late as builds are slow.
  const Duration silence_timeout = std::max(
      config_.hedge_timeout, std::min(filters_.get_farm_costs().get_build_time(), kLatencyLimit));
  int64_t held_count = 0;
  int64_t max_filter_count = 0;
  int64_t hedged_count = 0;
  usable_filter_count_ = 0;
  for (size_t index = 0; index < filters_.get_size(); ++index) {
    const FilterPool::Filter& filter = filters_.get_filter(index);
    if (filter.connected && filter.exclusions.none() && ledger_.is_run_open()) {
      ++usable_filter_count_;
      if (ledger_.state != RunState::kPaused) {
        statistics_.slot_seconds += to_seconds(interval) * filter.status.slot_count;
      }
    }
    if (filter.load.block_count == 0) continue;
    max_filter_count = std::max(max_filter_count, filter.load.count_events());
    if (!filter.is_silent && now - filter.contact_time > silence_timeout) {
      spdlog::info("filter={} is silent with event_count={}", index, filter.load.count_events());
      filters_.mark_silent(index);
    }
    for (Attempt& attempt : attempts_.get_attempts(index)) {
      if (!attempts_.is_needed(attempt)) {
        cancel_attempt(index, attempt);
        continue;
      }
      attempts_.set_stalled(attempt, is_stalled(index, attempt, is_responsive, now));
      (attempt.is_hedge && !attempt.is_stalled ? hedged_count : held_count) += attempt.held_count;
    }
    attempts_.erase_ended_attempts(index);
  }
  hedge_budget_ = std::max(held_count / kHedgeShareDivisor, max_filter_count) - hedged_count;
}

// An event in the selection of a live filter is never stalled: it would take as long elsewhere,
// and the filter enforces `selection.timeout`.
bool Scheduler::is_stalled(uint16_t filter, const Attempt& attempt,
                           const std::function<bool(NodeId)>& is_responsive, Time now) const {
  const FilterPool::Filter& state = filters_.get_filter(filter);
  if (state.is_silent) return true;
  const int backoff = 1 << std::min(attempt.assignment_count - 1, kMaxBackoffExponent);
  const std::optional<NodeId> peer = state.status.blocked_on;
  if (!attempt.is_built) {
    // A build ages as later ones overtake it, so a brief stall of the whole farm causes no hedge.
    const Duration age = std::max(built_start_time_, now - kLatencyLimit) - attempt.start_time;
    const Duration usual_time = std::max(filters_.get_farm_costs().get_build_time(),
                                         filters_.get_costs(filter).get_build_time());
    Duration extra_time = backoff * kBuildTimeoutFactor * usual_time;
    if (peer && peer->role == Role::kReadout) {
      if (!is_responsive(*peer)) return false;
      extra_time = std::min(extra_time, kMaxBlockedExtraTime);
    }
    return age > backoff * config_.hedge_timeout + extra_time;
  }
  if (!peer || std::ranges::count(attempt.stages, EventStage::kStoring) == 0) return false;
  // The status names one node, so a readout may hide a storage node.
  const Time progress_time = is_responsive(*peer) ? now : stored_start_time_;
  return (progress_time - attempt.start_time) / backoff >
         (peer->role == Role::kStorage ? config_.hedge_timeout : kLatencyLimit);
}

}  // namespace talvik
