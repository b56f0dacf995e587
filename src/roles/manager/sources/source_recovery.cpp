#include "roles/manager/sources/source_recovery.h"

#include <fmt/core.h>

#include "base/log.h"
#include "config/syntax/node_list.h"
#include "roles/manager/sources/mask_changes.h"
#include "roles/manager/sources/resync.h"

namespace talvik {
namespace {

std::string_view describe_cause(SourceFailure::Cause cause) {
  return cause == SourceFailure::kDesynchronized ? "stayed desynchronized" : "went down";
}

}  // namespace

SourceRecovery::SourceRecovery(const ManagerSettings& settings, const LedgerState& ledger,
                               SourceMonitor& sources, const UnmaskHandshake& operator_unmask,
                               Time now)
    : settings_(settings),
      ledger_(ledger),
      sources_(sources),
      operator_unmask_(operator_unmask),
      resyncs_(
          ledger, [this](SourceId source) { return is_verified(source); }, now) {
  for (const SourceId source : ledger.down_sources) down_times_[source] = now;
}

void SourceRecovery::handle_commit(const LedgerEntry& entry, Time now) {
  resyncs_.handle_commit(entry, now);
  for (const LedgerRecord& record : entry.records) {
    if (const auto* failure = std::get_if<SourceFailure>(&record);
        failure != nullptr && failure->response == SourceFailure::kMask &&
        !std::holds_alternative<OperatorAction>(entry.records.front())) {
      probations_[failure->source].handle_mask(now);
    }
    const auto* change = std::get_if<SourceChange>(&record);
    if (change == nullptr) continue;
    // Otherwise `auto_mask_after` would undo an operator's unmask before the source can come up.
    const bool is_operator_unmask = change->kind == SourceChange::kUnmask &&
                                    std::holds_alternative<OperatorAction>(entry.records.front());
    if (change->kind == SourceChange::kDown || is_operator_unmask)
      down_times_[change->source] = now;
    // A source that an operator unmasks while it is down does not fail again.
    if (change->kind == SourceChange::kUnmask && !ledger_.is_down(change->source) &&
        ledger_.get_source_failure(change->source).response != SourceFailure::kMask) {
      probations_[change->source].handle_unmask(now);
    }
  }
}

void SourceRecovery::collect_step(const TriggerStatus& trigger, Duration run_time, Records& records,
                                  Time now) {
  const Step step{trigger, run_time, records, now, find_next_trigger(ledger_, trigger)};
  MaskStarts mask_starts = std::exchange(mask_starts_, {});
  const IndexList recovered_sources = find_recovered_sources(step);
  if ((!ledger_.is_run_open() || trigger.finished) && collect_final_unmasks(step))
    return unmask_.clear_request();
  if (!ledger_.is_run_open()) {
    collect_silent_sources(step);
    return unmask_.clear_request();
  }
  const Failures failures = find_failures(step);
  // After the last trigger, only a mask can still help: its events are selected instead of stored.
  if (!accepts_resync(ledger_.state) || trigger.finished) {
    collect_masks(failures, std::move(mask_starts), step);
    return unmask_.clear_request();
  }
  const bool has_other_step =
      ledger_.trigger.is_resync_requested || collect_resync_request(failures, step) ||
      collect_masks(failures, std::move(mask_starts), step) || collect_holds(failures, step) ||
      collect_releases(failures, step) || operator_unmask_.has_request();
  if (has_other_step || !collect_unmasks(recovered_sources, step)) unmask_.clear_request();
  if (!has_other_step && records.empty()) collect_silent_sources(step);
}

void SourceRecovery::collect_reset(const TriggerStatus& trigger, Duration run_time,
                                   Records& records) {
  if (!ledger_.trigger.is_resync_requested) return;
  const std::optional<BusyCause> cause =
      collect_resync(ledger_, trigger, sources_, run_time, records);
  if (std::exchange(resync_wait_cause_, cause) != cause && cause)
    spdlog::info("the resync waits for {}", format_busy_cause(*cause));
}

void SourceRecovery::fill_control(TriggerControl& control) const {
  (operator_unmask_.has_request() ? operator_unmask_ : unmask_).fill_control(control);
  // The hold begins with SourceChange::kDown, which ends the trigger's wait for that credit.
  for (const SourceId source : ledger_.down_sources) {
    control.failed_sources.push_back(
        {source, sources_.get_peer(source).connected && is_silent(source)});
  }
  for (const SourceFailure& failure : ledger_.source_failures) {
    if (failure.is_held_until_resync()) control.failed_sources.push_back({failure.source});
  }
}

// A readout that restarts does not know that its source has failed, but the ledger does.
bool SourceRecovery::is_silent(SourceId source) const {
  return sources_.get_peer(source).status.is_source_silent ||
         ledger_.get_source_failure(source).cause == SourceFailure::kSilent;
}

// A complete event says nothing about a source that may not have answered it, or that has lost
// count since.
bool SourceRecovery::is_verified(SourceId source) const {
  const ReadoutStatus& status = sources_.get_peer(source).status;
  if (!settings_.get_source_group(source).is_partial)
    return status.sample_result != SampleResult::kInvalid;
  return status.sample_result == SampleResult::kValid &&
         status.resync_count == ledger_.trigger.resync_count;
}

SourceRecovery::Failures SourceRecovery::find_failures(const Step& step) const {
  Failures failures;
  for (const SourceId source : resyncs_.find_desynchronized_sources(step.next_trigger)) {
    failures[source] = SourceFailure::kDesynchronized;
  }
  // The outcomes show this only after the backlog, and not for fragments that were discarded.
  for (SourceId source = 0; source < ledger_.source_count; ++source) {
    const ReadoutStatus& status = sources_.get_peer(source).status;
    if (status.sample_result == SampleResult::kInvalid && status.run == ledger_.run &&
        status.resync_count == ledger_.trigger.resync_count &&
        !ledger_.is_masked(source, step.next_trigger)) {
      failures[source] = SourceFailure::kDesynchronized;
    }
  }
  for (const SourceFailure& failure : ledger_.source_failures) {
    if (failure.is_held_until_resync()) failures[failure.source] = failure.cause;
  }
  for (const SourceId source : ledger_.down_sources) {
    if (!ledger_.is_masked(source, step.next_trigger))
      failures[source] = is_silent(source) ? SourceFailure::kSilent : SourceFailure::kDown;
  }
  return failures;
}

// Returns the sources whose operator's mask is scheduled to end by `event`, and has not ended.
IndexList SourceRecovery::list_due_unmasks(EventNumber event) const {
  IndexList sources = list_open_masks(ledger_, event);
  std::erase_if(sources, [&](SourceId source) {
    return source >= ledger_.source_count || has_operator_mask(ledger_, source, event) ||
           ledger_.get_source_failure(source).response == SourceFailure::kMask;
  });
  return sources;
}

// A source that may not be masked automatically cannot stay masked either. The handshake holds the
// trigger for it, so its mask ends with the last event that has fired.
bool SourceRecovery::may_end_scheduled_mask(SourceId source, const Step& step) const {
  // An unmask would revoke the deadline of the events that wait for an unreachable readout.
  if (sources_.has_backlog_before_mask(source)) return false;
  IndexList other_sources(ledger_.get_masked_sources(step.next_trigger));
  std::erase(other_sources, source);
  return (!ledger_.is_down(source) && sources_.is_in_contact(source, step.trigger, step.now)) ||
         !may_mask(source, other_sources, step.now);
}

bool SourceRecovery::are_all_sources_masked(const Step& step) const {
  return ledger_.masks.size() >= ledger_.source_count &&
         ledger_.get_masked_sources(step.next_trigger).size() >= ledger_.source_count;
}

// Returns the automatically masked sources that have proved healthy. If an operator has masked the
// last source, no trigger fires and none could, so they are all returned.
IndexList SourceRecovery::find_recovered_sources(const Step& step) {
  IndexList sources;
  const bool needs_source = are_all_sources_masked(step);
  for (const SourceFailure& failure : ledger_.source_failures) {
    if (failure.response != SourceFailure::kMask) continue;
    // Without triggers, a source proves nothing.
    const bool is_healthy = ledger_.state == RunState::kRunning &&
                            !ledger_.is_down(failure.source) &&
                            get_sample_result(failure.source, step) == SampleResult::kValid;
    if (probations_[failure.source].update_health(is_healthy, step.now) ||
        (needs_source && !has_operator_mask(ledger_, failure.source, step.next_trigger)))
      sources.push_back(failure.source);
  }
  return sources;
}

// Returns kUnknown for a source with a fault that no sample shows and no resync repairs, and for
// one that an operator has masked.
SampleResult SourceRecovery::get_sample_result(SourceId source, const Step& step) const {
  const ReadoutStatus& status = sources_.get_peer(source).status;
  const bool is_working = status.resync_count == ledger_.trigger.resync_count &&
                          status.health.level != SourceHealth::kError &&
                          sources_.is_in_contact(source, step.trigger, step.now);
  return is_working && !has_operator_mask(ledger_, source, step.next_trigger)
             ? status.sample_result
             : SampleResult::kUnknown;
}

bool SourceRecovery::may_mask(SourceId source, const IndexList& masked_sources, Time now) const {
  // Without any source no trigger fires, so none could prove healthy.
  if (masked_sources.size() + 1 >= ledger_.source_count) return false;
  if (settings_.auto_mask_after && ledger_.is_down(source) &&
      now >= down_times_.at(source) + *settings_.auto_mask_after) {
    return true;
  }
  const ManagerSettings::SourceGroup group = settings_.get_source_group(source);
  const auto masked_count = std::ranges::count_if(masked_sources, [&](SourceId other) {
    return settings_.get_source_group(other).index == group.index;
  });
  return !group.policy.required && masked_count < group.policy.max_masked;
}

bool SourceRecovery::collect_resync_request(const Failures& failures, const Step& step) {
  if (!settings_.auto_resync) return false;
  IndexList sources;
  for (const auto& [source, cause] : failures) {
    if (cause == SourceFailure::kDesynchronized) sources.push_back(source);
  }
  // A source whose counter lags far enough goes down, because all its fragments are too late.
  for (const SourceFailure& failure : ledger_.source_failures) {
    if ((failure.response == SourceFailure::kMask || ledger_.is_down(failure.source)) &&
        get_sample_result(failure.source, step) == SampleResult::kInvalid) {
      sources.push_back(failure.source);
    }
  }
  if (!resyncs_.admit_resync(sources, step.now)) return collect_unattributed_resync(step);
  std::ranges::sort(sources);
  step.records.emplace_back(Resync{ledger_.run});
  add_notice(step, Severity::kWarning, "resync_requested", sources,
             "lost synchronization; holding the triggers for an automatic resync");
  return true;
}

bool SourceRecovery::collect_unattributed_resync(const Step& step) {
  const TriggerStatus& trigger = step.trigger;
  const bool has_counter_mismatch = trigger.has_counter_mismatch && trigger.run == ledger_.run &&
                                    trigger.resync_count == ledger_.trigger.resync_count;
  if (!resyncs_.admit_unattributed_resync(step.now, has_counter_mismatch)) return false;
  Notice notice = create_recovery_notice(
      ledger_, step.run_time, "resync_requested",
      fmt::format("the sources' stamps {} in events without a trigger record; holding the triggers "
                  "for an automatic resync",
                  has_counter_mismatch ? "contradict the trigger counter" : "differ"));
  notice.severity = Severity::kWarning;
  step.records.emplace_back(Resync{ledger_.run});
  step.records.emplace_back(std::move(notice));
  return true;
}

bool SourceRecovery::collect_masks(const Failures& failures, MaskStarts previous_starts,
                                   const Step& step) {
  if (failures.empty()) return false;
  IndexList masked_sources = ledger_.get_masked_sources(step.next_trigger);
  IndexList sources;
  EventNumber first_event = UINT64_MAX;
  for (const auto& [source, cause] : failures) {
    if ((!sources.empty() && cause != failures.at(sources.front())) ||
        !may_mask(source, masked_sources, step.now)) {
      continue;
    }
    masked_sources.push_back(source);
    const auto start = previous_starts
                           .try_emplace(source, ledger_, sources_, IndexList{source},
                                        MaskStartFinder::Requester::kManager)
                           .first;
    const std::optional<EventNumber> event = start->second.find_start(step.trigger, step.now);
    if (!event) {
      mask_starts_.insert(previous_starts.extract(start));
      continue;
    }
    sources.push_back(source);
    first_event = std::min(first_event, *event);
    step.records.emplace_back(SourceChange{ledger_.run, source, SourceChange::kMask, *event});
    // `auto_mask_after` masks a required source until an operator unmasks it.
    if (!settings_.get_source_group(source).policy.required)
      step.records.emplace_back(SourceFailure{ledger_.run, source, SourceFailure::kMask, cause});
  }
  if (sources.empty()) return !mask_starts_.empty();
  add_notice(step, Severity::kWarning, "source_masked", sources,
             fmt::format("{}; masked from event {}", describe_cause(failures.at(sources.front())),
                         first_event));
  return true;
}

bool SourceRecovery::collect_holds(const Failures& failures, const Step& step) const {
  IndexList sources;
  for (const auto& [source, cause] : failures) {
    const SourceFailure previous = ledger_.get_source_failure(source);
    if ((!sources.empty() && cause != failures.at(sources.front())) ||
        (previous.response == SourceFailure::kHold && previous.cause == cause)) {
      continue;
    }
    sources.push_back(source);
    step.records.emplace_back(SourceFailure{ledger_.run, source, SourceFailure::kHold, cause});
  }
  if (sources.empty()) return false;
  add_notice(step, Severity::kCritical, "trigger_held", sources,
             fmt::format("{}; holding the triggers", describe_cause(failures.at(sources.front()))));
  return true;
}

bool SourceRecovery::collect_releases(const Failures& failures, const Step& step) const {
  IndexList sources;
  for (const SourceFailure& failure : ledger_.source_failures) {
    if (failure.response != SourceFailure::kHold || failures.contains(failure.source)) continue;
    sources.push_back(failure.source);
    // A scheduled mask also ends the hold.
    step.records.emplace_back(create_unhandled_failure(
        ledger_, failure.source, ledger_.is_down(failure.source) && is_silent(failure.source)));
  }
  if (sources.empty()) return false;
  add_notice(step, Severity::kNotice, "trigger_released", sources, "recovered; ending the hold");
  return true;
}

// Records the silence of a source under an operator's mask, and its end.
void SourceRecovery::collect_silent_sources(const Step& step) const {
  // Between runs, a source is up if its readout reports.
  const IndexList sources =
      ledger_.is_run_open() ? ledger_.down_sources : ledger_.get_masked_sources(step.next_trigger);
  for (const SourceId source : sources) {
    if (source >= ledger_.source_count) break;
    const SourceFailure failure = ledger_.get_source_failure(source);
    if (failure.response == SourceFailure::kNone && failure.cause != SourceFailure::kSilent &&
        is_silent(source)) {
      step.records.emplace_back(create_unhandled_failure(ledger_, source, true));
    }
  }
  for (const SourceFailure& failure : ledger_.source_failures) {
    if (failure.response == SourceFailure::kNone && !sources_.needs_valid_fragment(failure.source))
      step.records.emplace_back(create_unhandled_failure(ledger_, failure.source, false));
  }
}

bool SourceRecovery::collect_unmasks(IndexList sources, const Step& step) {
  const char* reason =
      are_all_sources_masked(step) ? "needed, because every source is masked" : "proved healthy";
  if (sources.empty()) {
    sources = list_due_unmasks(step.next_trigger);
    std::erase_if(sources, [&](SourceId source) { return !may_end_scheduled_mask(source, step); });
    reason = "reached its scheduled unmask";
  }
  if (sources.empty()) return false;
  if (unmask_.request_credit(sources, step.trigger, step.now) != UnmaskHandshake::State::kConfirmed)
    return true;
  for (const SourceId source : sources) {
    collect_automatic_unmask(ledger_, source, step.next_trigger, step.records);
    if (ledger_.is_down(source) && is_silent(source))
      step.records.emplace_back(create_unhandled_failure(ledger_, source, true));
  }
  add_notice(step, Severity::kNotice, "source_unmasked", sources,
             fmt::format("{}; unmasked from event {}", reason, step.next_trigger));
  return true;
}

// A mask with a scheduled end does not last into the next run.
bool SourceRecovery::collect_final_unmasks(const Step& step) const {
  const IndexList sources = list_due_unmasks(SourceMask::kOpen - 1);
  const EventNumber event = find_triggered_end(ledger_, step.trigger);
  // A filter that cannot reach an unmasked readout takes no events.
  if (sources.empty() || ledger_.decided_below < event) return false;
  for (const SourceId source : sources)
    step.records.emplace_back(SourceChange{ledger_.run, source, SourceChange::kUnmask, event});
  add_notice(step, Severity::kNotice, "source_unmasked", sources,
             "unmasked, because the run has ended before its scheduled unmask");
  return true;
}

void SourceRecovery::add_notice(const Step& step, Severity severity, std::string code,
                                const IndexList& sources, std::string_view text) const {
  Notice notice =
      create_recovery_notice(ledger_, step.run_time, std::move(code),
                             fmt::format("{} {}", format_nodes(Role::kReadout, sources), text));
  notice.severity = severity;
  notice.node = format_node_id({Role::kReadout, sources.front()});
  step.records.emplace_back(std::move(notice));
}

}  // namespace talvik
