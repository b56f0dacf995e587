#include "simulation/raw_checker.h"

namespace talvik::simulation {

void RawChecker::check_record(const LedgerRecord& record) {
  for_each_outcome(record, [this](const BlockOutcome& outcome) {
    for (const MissingRange& range : outcome.missing) {
      if (range.reason == MissingReason::kMasked) masked_sources_.insert(range.source);
      for (uint32_t index = range.first_index; index < range.first_index + range.count; ++index)
        missing_fragments_.push_back({outcome.run, range.source, outcome.first_event + index});
    }
  });
  if (const auto* change = std::get_if<SourceChange>(&record)) {
    if (change->kind == SourceChange::kDown) down_sources_.insert(change->source);
    if (change->kind == SourceChange::kUp) down_sources_.erase(change->source);
    if (change->kind == SourceChange::kMask) masked_sources_.insert(change->source);
  }
  const auto* change = std::get_if<RunStateChange>(&record);
  if (change != nullptr && change->state == RunState::kStopped) check_stop(change->run);
}

// The run does not wait for a readout that is masked, or is down and silent.
void RawChecker::check_stop(RunNumber run) {
  const RunHistory& history = events_.get_history(run);
  for (const Fragment& fragment : std::exchange(missing_fragments_, {})) {
    if (down_sources_.contains(fragment.source) || masked_sources_.contains(fragment.source))
      continue;
    const EventHistory& event = history.events.at(fragment.event - history.first_event);
    if ((event.current_sources >> fragment.source & 1) != 0 &&
        !history.raw_fragments.contains({fragment.source, event.trigger_time_ns.value_or(-1)})) {
      unsaved_fragments_.push_back(fragment);
    }
  }
  masked_sources_.clear();
}

void RawChecker::check_stopped_runs(const TriggerHardware* hardware) {
  for (const auto& [run, source, event] : std::exchange(unsaved_fragments_, {})) {
    // An event without a record may have taken the fragment of a counter that lags.
    const size_t lag =
        hardware != nullptr ? hardware->count_missed_triggers(source, run, event) : 0;
    const RunHistory& history = events_.get_history(run);
    const EventHistory& claimed = history.events.at(event - lag - history.first_event);
    if (lag > 0 && claimed.lacks_stamp) continue;
    simulator_.require(hardware != nullptr && hardware->is_fragment_faulty(source, run, event),
                       "lost fragment: run={} event={} lacks source={}, and no raw batch has it",
                       run, event, source);
  }
}

}  // namespace talvik::simulation
