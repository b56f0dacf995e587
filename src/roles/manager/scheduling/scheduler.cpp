// The scheduler's handling of reports and commits.
#include "roles/manager/scheduling/scheduler.h"

#include <utility>

#include "base/log.h"

namespace talvik {
namespace {

constexpr int kAttemptCounterBits = 44;
// At a tenth of a low `storage.max_write_rate`, batches of incomplete events are seconds apart.
constexpr Duration kDrainTimeout = 5s;

}  // namespace

Scheduler::Scheduler(const ManagerConfig& config, size_t filter_count, Transport& transport,
                     const LedgerState& ledger, const RunClock& clock, uint64_t epoch)
    : config_(config),
      transport_(transport),
      ledger_(ledger),
      clock_(clock),
      epoch_(epoch),
      filters_(filter_count, config.latency_limit),
      events_(ledger),
      attempts_(events_, filters_),
      menus_(ledger, clock, transport, epoch),
      conditions_(ledger),
      outcomes_(ledger, menus_, config.failover_timeout),
      next_event_(ledger.decided_below),
      last_attempt_(epoch << kAttemptCounterBits) {
  for (const uint16_t filter : ledger.draining_filters) {
    filters_.set_excluded(filter, Exclusion::kDraining, true);
  }
}

void Scheduler::handle_status(uint16_t filter, FilterStatus status, Time now) {
  if (status.blocked_on) schedule_check(filter, now);
  filters_.handle_status(filter, std::move(status), now);
}

void Scheduler::handle_message(uint16_t filter, HeldBlock block, Time now) {
  if (attempts_.find_attempt(filter, block.attempt) != nullptr) return;
  const Duration report_interval = std::clamp(block.report_interval, 0ns, config_.latency_limit);
  add_attempt(filter, {std::move(block), now}, report_interval);
}

void Scheduler::add_attempt(uint16_t filter, Attempt attempt, Duration report_interval) {
  filters_.handle_assignment(filter, report_interval, attempt.start_time);
  schedule_check(filter, attempt.start_time + (attempt.is_hedge ? 0ns : config_.hedge_timeout));
  attempts_.add_attempt(filter, std::move(attempt));
}

// Of an earlier manager, it is only known that it assigned no event before its trigger.
bool Scheduler::is_assigned(AttemptId attempt, EventNumber event) {
  if (attempt >> kAttemptCounterBits < epoch_) return event < clock_.get_fired_end();
  return attempt <= last_attempt_ && events_.get_event(event).assignment_count > 0;
}

bool Scheduler::is_early(AttemptId attempt, EventNumber end_event) const {
  return !has_begun_assigning_ && attempt >> kAttemptCounterBits < epoch_ &&
         end_event > clock_.get_fired_end();
}

void Scheduler::add_early_outcomes(Time now) {
  has_begun_assigning_ = true;
  for (auto& early : std::exchange(early_reports_, {})) {
    std::visit([&](auto& report) { add_outcomes(early.first, std::move(report), false, now); },
               early.second);
  }
}

void Scheduler::add_outcomes(uint16_t filter, const ProgressReport& report, bool is_hedge,
                             Time now) {
  if (!report.rejected.empty() && is_early(report.attempt, report.events.get_end())) {
    early_reports_.emplace_back(filter, report);
    return;
  }
  std::span conditions(report.conditions);
  for (const RejectedEvent& rejected : report.rejected) {
    const EventNumber number = report.events.first + rejected.index;
    if (!is_assigned(report.attempt, number)) continue;
    EventTable::Event& event = events_.get_event(number);
    if (std::exchange(event.has_outcome, true)) continue;
    outcomes_.add_rejected(report, rejected, filter, std::max<uint16_t>(event.assignment_count, 1),
                           now);
    hedge_budget_.add_outcomes(1, is_hedge);
    conditions_.add_conditions(std::exchange(conditions, {}), filter);
  }
}

// A batch wins or loses whole, so a storage node never has to publish a part of one.
void Scheduler::add_outcomes(uint16_t filter, OutcomeReport report, bool is_hedge, Time now) {
  BlockOutcome& outcome = report.outcome;
  const EventInterval events = outcome.get_events();
  if (is_early(report.attempt, events.end)) {
    early_reports_.emplace_back(filter, std::move(report));
    return;
  }
  outcome.filter = filter;
  outcome.assignment_count = 1;
  bool is_first = true;
  for (EventNumber number = events.first; number < events.end; ++number) {
    if (!is_assigned(report.attempt, number)) return;
    const EventTable::Event& event = events_.get_event(number);
    is_first &= !event.has_outcome;
    outcome.assignment_count = std::max(outcome.assignment_count, event.assignment_count);
  }
  if (!is_first) return;
  for (EventNumber number = events.first; number < events.end; ++number) {
    events_.get_event(number).has_outcome = true;
  }
  hedge_budget_.add_outcomes(outcome.event_count, is_hedge);
  conditions_.add_conditions(report.conditions, filter);
  outcomes_.add_stored(std::move(report), now);
}

void Scheduler::handle_message(uint16_t filter, const ProgressReport& report, Time now) {
  Attempt* attempt = attempts_.find_attempt(filter, report.attempt);
  if (attempt != nullptr && attempt->events != report.events) return;
  add_outcomes(filter, report, attempt != nullptr && attempt->is_hedge, now);
  if (report.build) {
    statistics_.add_events(FarmStatistics::kBuild, report.events.count,
                           report.build->total * static_cast<double>(report.events.count));
  }
  const SelectionTimes& times = report.times;
  statistics_.add_events(FarmStatistics::kSlotWait, times.event_count, times.slot_wait);
  statistics_.add_events(FarmStatistics::kSelection, times.event_count, times.selection);

  if (attempt == nullptr) return filters_.handle_progress(filter, report, std::nullopt, now);
  if (report.build && attempt->start_time < source_outage_time_) {
    filters_.handle_progress(filter, {.events = report.events, .times = report.times}, std::nullopt,
                             now);
  } else {
    filters_.handle_progress(filter, report, now - attempt->start_time, now);
  }
  if (!attempt->is_built) built_start_time_ = std::max(built_start_time_, attempt->start_time);
  if (report.build && attempts_.is_backlog(*attempt))
    backlog_.handle_backlog_build(report.incomplete_count > report.events.count / 2);
  add_latency(*attempt, report.rejected.size(), now);
  attempts_.mark_built(filter, *attempt);
  for (const uint32_t index : report.storing_indices) {
    attempts_.advance_event(filter, *attempt, index, EventStage::kStoring);
  }
  for (const RejectedEvent& rejected : report.rejected) {
    attempts_.advance_event(filter, *attempt, rejected.index, EventStage::kEnded);
  }
  attempts_.erase_ended_attempts(filter);
}

void Scheduler::handle_message(uint16_t filter, OutcomeReport report, Time now) {
  const EventRange events{report.outcome.first_event, report.outcome.event_count};
  Attempt* attempt = attempts_.find_attempt(filter, report.attempt);
  statistics_.add_events(FarmStatistics::kStorage, events.count,
                         report.storage_time * static_cast<double>(events.count));
  if (get_batch_kind(report.outcome) == WriteCreditRequest::kAccepted) {
    filters_.get_model().add_storage_time(std::max(report.storage_time, 0ns), now);
  } else if (report.storage_time > config_.latency_limit) {
    drain_time_ = now;
  }
  add_outcomes(filter, std::move(report), attempt != nullptr && attempt->is_hedge, now);
  if (attempt == nullptr) return;
  stored_start_time_ = std::max(stored_start_time_, attempt->start_time);
  add_latency(*attempt, events.count, now);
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

void Scheduler::add_latency(const Attempt& attempt, size_t event_count, Time now) {
  if (event_count > 0 && attempts_.is_backlog(attempt)) drain_time_ = now;
  if (attempt.assignment_count > 1) return;
  backlog_.add_outcomes(event_count, attempt.initial_age + (now - attempt.start_time),
                        attempts_.is_backlog(attempt), get_backlog_load(), now);
}

BacklogPolicy::Load Scheduler::get_backlog_load() const {
  return {attempts_.get_backlog_count(), filters_.get_total_load().count_events(),
          filters_.get_usable_slot_count()};
}

uint64_t Scheduler::count_draining_events(Time now) const {
  const std::optional<Duration> run_time = clock_.get_upper_bound(now);
  if (!run_time || backlog_.is_oldest_first() || now > drain_time_ + kDrainTimeout) return 0;
  return ledger_.count_undecided_below(
      clock_.get_triggers().find_unfired_event(*run_time - config_.latency_limit));
}

void Scheduler::update_pressure(bool is_busy, bool is_nearly_full, EventNumber storable_below,
                                Time now) {
  const EventNumber fired_end = clock_.get_fired_end();
  const uint64_t undecided_count = ledger_.count_undecided_below(fired_end);
  // The gaps among fresh events close by themselves.
  const size_t gap_count = std::ranges::count_if(
      ledger_.get_release_state().undecided,
      [this](EventInterval gap) { return gap.first < attempts_.get_backlog_end(); });
  is_nearly_full |=
      is_nearly_exhausted(gap_count, ReleaseState::kMaxGapCount - gap_count) ||
      is_nearly_exhausted(undecided_count, EventInterval{fired_end, storable_below}.count_events());
  const Duration backlog_age =
      next_event_ < fresh_event_ ? clock_.get_event_age(next_event_, now) : 0ns;
  backlog_.update_pressure({is_busy, is_nearly_full, undecided_count, backlog_age}, now);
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
  if (const std::optional<double> seconds = outcomes_.handle_commit(statistics_, now)) {
    filters_.get_model().add_commit_time(*seconds, now);
  }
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
  events_.erase_decided_pages();
}

void Scheduler::reset_run() {
  cancel_attempts_after(0);
  attempts_.get_orphans().clear();
  attempts_.get_hedges().clear();
  outcomes_.clear();
  events_.erase_below(UINT64_MAX);
  available_times_.clear();
  early_reports_.clear();
  filters_.get_model().restart_event_rate();
  attempts_.set_backlog_end(0);
  backlog_.reset_run();
  next_event_ = fresh_event_ = ledger_.decided_below;
}

void Scheduler::collect_outcomes(std::vector<LedgerRecord>& records, EventNumber durable_end,
                                 Time now) {
  conditions_.collect_records(records);
  for (const EventInterval refused : outcomes_.collect_records(records, durable_end, now)) {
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

}  // namespace talvik
