// The scheduler's handling of reports and commits.
#include "roles/manager/scheduling/scheduler.h"

#include <utility>

#include "base/log.h"

namespace talvik {
namespace {

constexpr int kAttemptCounterBits = 44;
// At a tenth of a low `storage.max_write_rate`, batches of incomplete events are seconds apart.
constexpr Duration kDrainTimeout = 5s;

uint16_t count_assignments(uint16_t attempt_count, SlotOwner owner) {
  return std::min(std::max<int>(attempt_count, 1) + (owner.is_repeated ? 1 : 0), UINT16_MAX);
}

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
      outcomes_(ledger, clock, events_, menus_, timer_, config.failover_timeout),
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
  const Duration report_interval =
      std::clamp(block.report_interval, 0ns, filters_.get_model().get_max_queue_time());
  add_attempt(filter, {std::move(block), now}, report_interval);
  defer_kept_events(filter, attempts_.get_attempts(filter).back());
  attempts_.erase_ended_attempts(filter);
}

void Scheduler::add_attempt(uint16_t filter, Attempt attempt, Duration report_interval) {
  filters_.handle_assignment(filter, attempt, report_interval, attempt.start_time);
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
  for (auto& [filter, early] : std::exchange(early_reports_, {})) {
    if (const auto* report = std::get_if<ProgressReport>(&early)) {
      add_outcomes(filter, *report, report->attempts.front(), false, now);
    } else {
      add_outcomes(filter, std::get<OutcomeReport>(std::move(early)), false, now);
    }
  }
}

void Scheduler::add_outcomes(uint16_t filter, const ProgressReport& report,
                             const AttemptProgress& progress, bool is_hedge, Time now) {
  if (!progress.rejected.empty() && is_early(progress.attempt, progress.events.get_end())) {
    early_reports_.emplace_back(filter, ProgressReport{report.run,
                                                       report.trigger_incarnation,
                                                       report.masked_sources,
                                                       report.menu_id,
                                                       report.exempt_sources,
                                                       std::nullopt,
                                                       {progress}});
    return;
  }
  std::span conditions(progress.conditions);
  for (size_t position = 0; position < progress.rejected.size(); ++position) {
    const RejectedEvent& rejected = progress.rejected[position];
    const SlotOwner owner = progress.owners.empty() ? SlotOwner{filter} : progress.owners[position];
    const EventNumber number = progress.events.first + rejected.index;
    if (!is_assigned(progress.attempt, number)) continue;
    EventTable::Event& event = events_.get_event(number);
    if (event.has_kept_verdict && kept_verdicts_.contradicts_paths(number, rejected.fired_paths))
      continue;
    if (std::exchange(event.has_outcome, true)) continue;
    wins_.add_candidate(filter, progress.attempt, number);
    outcomes_.add_rejected(report, progress, rejected, owner.filter,
                           count_assignments(event.assignment_count, owner), now);
    hedge_budget_.add_outcomes(1, is_hedge);
    conditions_.add_conditions(std::exchange(conditions, {}));
  }
}

void Scheduler::add_kept_verdicts(const ProgressReport& report, const AttemptProgress& progress) {
  for (const KeptVerdict& kept : progress.storing) {
    const EventNumber number = progress.events.first + kept.index;
    if (kept.fired_paths.empty() ||
        !(is_assigned(progress.attempt, number) || is_early(progress.attempt, number + 1))) {
      continue;
    }
    EventTable::Event& event = events_.get_event(number);
    if (event.has_outcome) continue;
    event.has_kept_verdict = true;
    kept_verdicts_.add_verdict(report, number, kept);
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
  const SlotOwner owner = report.owner.value_or(SlotOwner{filter});
  outcome.filter = owner.filter;
  outcome.assignment_count = 1;
  bool is_first = true;
  for (const KeptEvent& kept : outcome.kept) {
    const EventNumber number = events.first + kept.index;
    if (!is_assigned(report.attempt, number)) return;
    const EventTable::Event& event = events_.get_event(number);
    is_first &= !event.has_outcome;
    outcome.assignment_count =
        std::max(outcome.assignment_count, count_assignments(event.assignment_count, owner));
  }
  if (!is_first) return;
  for (const KeptEvent& kept : outcome.kept) {
    events_.get_event(events.first + kept.index).has_outcome = true;
    wins_.add_candidate(filter, report.attempt, events.first + kept.index);
  }
  hedge_budget_.add_outcomes(outcome.kept.size(), is_hedge);
  conditions_.add_conditions(report.conditions);
  outcomes_.add_stored(std::move(report), now);
}

void Scheduler::handle_message(uint16_t filter, const ProgressReport& report, Time now) {
  for (const AttemptProgress& progress : report.attempts) events_.prefetch_events(progress);
  if (const std::optional<SelectionTimes>& times = report.times) {
    statistics_.add_events(FarmStatistics::kSlotWait, times->event_count, times->slot_wait);
    statistics_.add_events(FarmStatistics::kSelection, times->event_count, times->selection);
    filters_.handle_selections(filter, *times);
  }
  for (const AttemptProgress& progress : report.attempts) {
    Attempt* attempt = attempts_.find_attempt(filter, progress.attempt);
    if (attempt != nullptr && attempt->events != progress.events) continue;
    admission_.add_verdicts(progress.rejected.size() + progress.storing.size());
    if (attempt != nullptr) wins_.confirm_wins(filter, attempt->start_time);
    add_kept_verdicts(report, progress);
    add_outcomes(filter, report, progress, attempt != nullptr && attempt->is_hedge, now);
    if (progress.build) add_build(filter, attempt, *progress.build, progress.events.count, now);
    if (attempt != nullptr) advance_attempt(filter, *attempt, progress, now);
  }
  attempts_.erase_ended_attempts(filter);
}

// `attempt` is null if the manager does not know it.
void Scheduler::add_build(uint16_t filter, const Attempt* attempt, const BuildTimes& times,
                          uint32_t event_count, Time now) {
  statistics_.add_events(FarmStatistics::kBuild, event_count,
                         times.total * static_cast<double>(event_count));
  if (attempt == nullptr)
    return filters_.handle_build(filter, times, event_count, std::nullopt, now);
  if (attempt->start_time >= source_outage_time_)
    filters_.handle_build(filter, times, event_count, now - attempt->start_time, now);
  if (attempts_.is_backlog(*attempt))
    backlog_.handle_backlog_build(times.incomplete_count > event_count / 2);
}

void Scheduler::advance_attempt(uint16_t filter, Attempt& attempt, const AttemptProgress& progress,
                                Time now) {
  if (!attempt.is_built) {
    built_start_time_ = std::max(built_start_time_, attempt.start_time);
    build_end_time_ = now;
  }
  add_latency(attempt, progress.rejected.size(), now);
  attempts_.mark_built(filter, attempt);
  attempts_.advance_events(filter, attempt, progress);
  defer_kept_events(filter, attempt);
}

// Frees the filter's memory of a block that only waits for absent storage.
void Scheduler::defer_kept_events(uint16_t filter, Attempt& attempt) {
  if (!is_storage_absent_ || attempt.held_count == 0 ||
      std::ranges::count(attempt.stages, EventStage::kUnselected) > 0) {
    return;
  }
  attempts_.drop_events(filter, attempt);
  cancel_attempt(filter, attempt);
}

void Scheduler::set_storage_absent(bool is_absent) {
  if (std::exchange(is_storage_absent_, is_absent) == is_absent) return;
  if (!is_absent) {
    next_event_ = ledger_.decided_below;
    attempts_.set_backlog_end(fresh_event_);
    return;
  }
  for (size_t filter = 0; filter < filters_.get_size(); ++filter) {
    for (Attempt& attempt : attempts_.get_attempts(filter)) defer_kept_events(filter, attempt);
    attempts_.erase_ended_attempts(filter);
  }
}

void Scheduler::handle_message(uint16_t filter, OutcomeReport report, Time now) {
  std::vector<EventNumber> events;
  for (const KeptEvent& kept : report.outcome.kept)
    events.push_back(report.outcome.first_event + kept.index);
  Attempt* attempt = attempts_.find_attempt(filter, report.attempt);
  statistics_.add_events(FarmStatistics::kStorage, events.size(),
                         report.storage_time * static_cast<double>(events.size()));
  if (get_batch_kind(report.outcome) == WriteCreditRequest::kAccepted) {
    filters_.get_model().add_storage_time(std::max(report.storage_time, 0ns), now);
  } else if (report.storage_time > config_.latency_limit) {
    drain_time_ = now;
  }
  add_outcomes(filter, std::move(report), attempt != nullptr && attempt->is_hedge, now);
  if (attempt == nullptr) return;
  stored_start_time_ = std::max(stored_start_time_, attempt->start_time);
  add_latency(*attempt, events.size(), now);
  for (const EventNumber event : events) attempts_.end_events(filter, *attempt, {event, 1});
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

EventNumber Scheduler::find_assignment_start(Time now) const {
  const std::optional<Duration> run_time = clock_.get_upper_bound(now);
  const bool is_firing = run_time && clock_.get_last_stamp() > *run_time - config_.latency_limit;
  return is_firing || fresh_event_ < clock_.get_fired_end() ? fresh_event_ : next_event_;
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
  is_nearly_full |=
      is_nearly_exhausted(undecided_count, EventInterval{fired_end, storable_below}.count_events());
  backlog_.update_pressure({is_busy, is_nearly_full, undecided_count}, now);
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
  timer_.handle_commit(entry, now);
  kept_verdicts_.handle_commit(entry);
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
  kept_verdicts_.clear();
  wins_.reset_run();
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
  const std::vector<EventInterval> refusals = outcomes_.collect_records(records, durable_end, now);
  wins_.remove_candidates(refusals);
  for (const EventInterval refused : refusals) {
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
