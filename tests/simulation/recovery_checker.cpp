#include "simulation/recovery_checker.h"

namespace talvik::simulation {
namespace {

// From the failure of a readout to the last trigger that fires without it.
constexpr Duration kMaxHoldDelay = 700ms;
// A source that works for this long after an unmask starts its backoff again.
constexpr Duration kBackoffResetTime = 60s;
constexpr std::pair<RunNumber, EventNumber> kOpenEnd{UINT32_MAX, UINT64_MAX};

template <class Record>
bool has_record(const LedgerEntry& entry, const auto& predicate) {
  return std::ranges::any_of(entry.records, [&](const LedgerRecord& record) {
    return std::holds_alternative<Record>(record) && predicate(std::get<Record>(record));
  });
}

bool has_command(const LedgerEntry& entry, const std::string& command) {
  return has_record<OperatorAction>(
      entry, [&](const OperatorAction& action) { return action.command == command; });
}

std::vector<const SourceChange*> list_mask_changes(const LedgerEntry& entry, SourceId source) {
  std::vector<const SourceChange*> changes;
  for (const LedgerRecord& record : entry.records) {
    const auto* change = std::get_if<SourceChange>(&record);
    if (change != nullptr && change->source == source && change->kind >= SourceChange::kMask)
      changes.push_back(change);
  }
  return changes;
}

bool has_mask_command(const LedgerEntry& entry, SourceId source) {
  return has_command(entry, fmt::format("mask readout:{}", source)) ||
         has_command(entry, fmt::format("unmask readout:{}", source));
}

// True if `change` is the last of a command's changes, and masks from the event at which the first
// one unmasks. So a command that changes only the schedule continues an automatic mask.
bool continues_mask(const LedgerEntry& entry, const SourceChange& change) {
  if (change.kind != SourceChange::kMask || !has_mask_command(entry, change.source)) return false;
  const std::vector<const SourceChange*> changes = list_mask_changes(entry, change.source);
  return &change == changes.back() && changes.front()->kind == SourceChange::kUnmask &&
         changes.front()->event == change.event;
}

// True if `record` is a mask, an unmask or the request of a resync that no operator asked for. The
// further changes of one source in an entry restore the operator's masks.
bool is_automatic(const LedgerEntry& entry, const LedgerRecord& record) {
  if (const auto* resync = std::get_if<Resync>(&record)) {
    return !resync->counter_origin && !has_command(entry, "resync");
  }
  const auto* change = std::get_if<SourceChange>(&record);
  if (change == nullptr || change->kind < SourceChange::kMask) return false;
  return change == list_mask_changes(entry, change->source).front() &&
         !has_mask_command(entry, change->source);
}

}  // namespace

RecoveryChecker::RecoveryChecker(Simulator& simulator, const Config& config,
                                 const EventChecker& events)
    : simulator_(simulator), config_(config), events_(events), sources_(config.cluster.readouts) {}

void RecoveryChecker::observe_source(SourceId index, const Sample& sample) {
  Source& source = sources_[index];
  const Duration now = simulator_.get_time();
  if (sample.is_dead || sample.is_unreachable) source.outages[now] = sample.duration;
  if (sample.is_dead || sample.is_unreachable || sample.has_failed_path)
    source.path_outages[now] = sample.duration;
  if (!sample.is_dead || sample.is_trigger_impaired || is_masked(index)) observe_credit(index);
}

// The faults must explain half of `source_timeout`. Heartbeats and redials account for the rest.
// One failed path suffices only if the run may go on without the source.
void RecoveryChecker::check_proposal(const LedgerEntry& entry) const {
  for (const LedgerRecord& record : entry.records) {
    const auto* change = std::get_if<SourceChange>(&record);
    if (change == nullptr || change->kind != SourceChange::kDown) continue;
    const Source& source = sources_[change->source];
    const bool has_backlog_before_mask =
        is_masked(change->source) &&
        !events_.is_masked(change->source, events_.get_history(events_.get_run()).decided_below);
    const bool is_optional = !get_policy(change->source).required || has_backlog_before_mask ||
                             events_.is_masked(change->source, UINT64_MAX - 1);
    const Duration outage_time =
        get_recent_outage_time(is_optional ? source.path_outages : source.outages);
    const bool awaits_reset =
        (events_.get_history(events_.get_run()).unreset_sources >> change->source & 1) != 0;
    simulator_.require(outage_time >= config_.manager.source_timeout / 2 ||
                           is_desynchronized(change->source) || awaits_reset,
                       "unjustified down: source={} was unreachable for only {:.2f}s",
                       change->source, to_seconds(outage_time));
  }
}

void RecoveryChecker::check_record(const LedgerEntry& entry, const LedgerRecord& record) {
  const auto* change = std::get_if<SourceChange>(&record);
  const bool is_automatic_step = is_automatic(entry, record);
  if (is_automatic_step) {
    ++automatic_step_count_;
    simulator_.require(
        has_record<Notice>(entry, [](const Notice& row) { return row.kind == Notice::kRecovery; }),
        "unlogged recovery: sequence={} has no notice", entry.previous.sequence + 1);
    if (change == nullptr) {
      check_automatic_resync();
    } else if (change->kind == SourceChange::kMask) {
      check_automatic_mask(change->source);
    } else {
      check_automatic_unmask(entry, *change);
    }
  }
  if (change != nullptr) update_backoff(*change, is_automatic_step);
  if (change != nullptr) update_schedule(*change, is_automatic_step);
  if (change != nullptr && continues_mask(entry, *change)) {
    Source& source = sources_[change->source];
    simulator_.require(source.had_automatic_mask,
                       "unjustified mask: a command made the mask of source={} automatic",
                       change->source);
    source.has_automatic_mask = true;
  } else if (change != nullptr && change->kind >= SourceChange::kMask) {
    sources_[change->source].has_automatic_mask = is_automatic_step &&
                                                  change->kind == SourceChange::kMask &&
                                                  !get_policy(change->source).required;
    Source& source = sources_[change->source];
    if (!is_automatic_step && change->kind == SourceChange::kMask) {
      source.mask_start = {change->run, change->event};
      source.mask_end = kOpenEnd;
    } else if (!is_automatic_step) {
      source.mask_end = std::min(source.mask_end, {change->run, change->event});
    }
  } else if (std::holds_alternative<OperatorAction>(record)) {
    for (size_t source = 0; source < sources_.size(); ++source) {
      sources_[source].had_automatic_mask = sources_[source].has_automatic_mask;
      sources_[source].has_automatic_mask &=
          !has_command(entry, fmt::format("mask readout:{}", source));
    }
  }
}

void RecoveryChecker::update_schedule(const SourceChange& change, bool is_automatic_step) {
  Source& source = sources_[change.source];
  const std::pair position(change.run, change.event);
  if (change.kind == SourceChange::kScheduledUnmask) {
    source.scheduled_end = std::min(source.scheduled_end.value_or(kOpenEnd), position);
  } else if (change.kind == SourceChange::kUnmask ||
             (change.kind == SourceChange::kMask && !is_automatic_step &&
              position <= source.scheduled_end)) {
    source.scheduled_end.reset();
  }
}

void RecoveryChecker::update_backoff(const SourceChange& change, bool is_automatic_step) {
  Source& source = sources_[change.source];
  const Duration now = simulator_.get_time();
  if (change.kind == SourceChange::kUnmask) source.unmask_time = source.unmask_time.value_or(now);
  if (change.kind != SourceChange::kMask || !is_automatic_step) return;
  if (now - source.unmask_time.value_or(now) > kBackoffResetTime) source.automatic_mask_count = 0;
  source.unmask_time.reset();
  ++source.automatic_mask_count;
}

void RecoveryChecker::check_trigger(EventNumber event, Duration firing_time) const {
  const Duration failure_time = firing_time - kMaxHoldDelay - config_.trigger.lookahead;
  for (size_t index = 0; index < sources_.size(); ++index) {
    simulator_.require(
        sources_[index].exempt_time >= failure_time || events_.is_masked(index, event),
        "late hold: event={} fired long after source={} had failed", event, index);
  }
}

Duration RecoveryChecker::get_recent_outage_time(const Outages& outages) const {
  Duration time{};
  for (auto outage =
           outages.lower_bound(simulator_.get_time() - 3 * config_.manager.source_timeout);
       outage != outages.end(); ++outage) {
    time += outage->second;
  }
  return time;
}

bool RecoveryChecker::is_desynchronized(SourceId source) const {
  return (events_.get_desynchronized_sources() >> source & 1) != 0;
}

void RecoveryChecker::check_automatic_resync() const {
  simulator_.require(events_.get_desynchronized_sources() != 0,
                     "unjustified resync: no source has failed since the last resync");
}

FailurePolicy RecoveryChecker::get_policy(SourceId source) const {
  const FragmentGroup* group = find_group(config_.fragments, source);
  return group != nullptr ? group->failure_policy : config_.fragments.failure_policy;
}

bool RecoveryChecker::is_masked(SourceId source) const {
  const RunHistory& run = events_.get_history(events_.get_run());
  return events_.is_masked(source, run.first_event + run.events.size());
}

// The manager's count of the triggers lies between the decided events and the granted ones. The
// generator may have reserved further ones, which it announces only within the credit.
bool RecoveryChecker::is_masked_for_granted_events(SourceId source) const {
  const RunHistory& run = events_.get_history(events_.get_run());
  const EventNumber last_event =
      std::max<EventNumber>({run.first_event + run.events.size(), run.reserved_end,
                             granted_end_.first == events_.get_run() ? granted_end_.second : 0});
  for (EventNumber event = run.decided_below; event <= last_event; ++event) {
    if (!events_.is_masked(source, event)) return false;
  }
  return true;
}

bool RecoveryChecker::has_operator_mask(SourceId source) const {
  const RunHistory& run = events_.get_history(events_.get_run());
  const std::pair next_trigger(events_.get_run(), run.first_event + run.events.size());
  return sources_[source].mask_start <= next_trigger && next_trigger < sources_[source].mask_end;
}

void RecoveryChecker::check_automatic_unmask(const LedgerEntry& entry,
                                             const SourceChange& unmask) const {
  const SourceId source = unmask.source;
  // A scheduled unmask takes effect once the triggers have reached it, or with the run's last one.
  const RunHistory& run = events_.get_history(events_.get_run());
  const auto scheduled_end = sources_[source].scheduled_end;
  const bool is_due =
      scheduled_end &&
      (*scheduled_end <= std::pair(unmask.run, unmask.event) || run.state >= RunState::kDraining ||
       has_record<RunStateChange>(entry, [](const RunStateChange& change) {
         return change.state == RunState::kDraining;
       }));
  const bool restores_mask = has_record<SourceChange>(entry, [source](const SourceChange& change) {
    return change.source == source && change.kind == SourceChange::kMask;
  });
  simulator_.require((has_automatic_mask(source) || is_due) &&
                         (restores_mask || sources_[source].mask_end != kOpenEnd),
                     "unjustified unmask: an operator has masked source={}", source);
}

void RecoveryChecker::check_automatic_mask(SourceId source) const {
  simulator_.require(!has_automatic_mask(source),
                     "unjustified mask: source={} already has an automatic mask", source);
  const bool is_down = (events_.get_down_sources() >> source & 1) != 0;
  simulator_.require(is_down || is_desynchronized(source),
                     "unjustified mask: source={} has not failed", source);
  if (is_down && config_.manager.auto_mask_after) return;
  const FragmentGroup* group = find_group(config_.fragments, source);
  const FailurePolicy policy = get_policy(source);
  size_t masked_count = 0;
  for (size_t other = 0; other < sources_.size(); ++other) {
    if (other == source) continue;
    const bool is_counted = has_automatic_mask(other) || is_masked_for_granted_events(other);
    masked_count += find_group(config_.fragments, other) == group && is_counted ? 1 : 0;
  }
  simulator_.require(!policy.required && masked_count < policy.max_masked,
                     "unjustified mask: source={} has required={}, and its group masked_count={}",
                     source, policy.required, masked_count);
}

}  // namespace talvik::simulation
