#include "roles/manager/source_monitor.h"

#include <algorithm>

namespace talvik {
namespace {

constexpr Duration kRecentTime = 300ms;
// A prompt readout gets, and answers, only every second ManagerStatus.
constexpr Duration kPromptStatusSlack = 50ms;

}  // namespace

SourceMonitor::SourceMonitor(const Config& config, const LedgerState& ledger, Time now)
    : config_(config),
      ledger_(ledger),
      sources_(std::max(config.cluster.readouts, ledger.source_count)) {
  restart_timeouts(now);
}

void SourceMonitor::handle_status(SourceId source, const ReadoutStatus& status, Time now) {
  Source& state = sources_[source];
  if (status.resolved_below != state.status.resolved_below) state.progress_time = now;
  state.update(status, now);
}

void SourceMonitor::restart_timeouts(Time now) {
  for (Source& source : sources_) source.reachable_time = source.progress_time = now;
}

bool SourceMonitor::is_audible(SourceId source, Time now) const {
  const Source& state = sources_[source];
  const Duration slack = state.status.prompt_below > 0 ? kPromptStatusSlack : 0ms;
  return state.has_reported_within(config_.manager.hedge_timeout + slack, now);
}

EventNumber SourceMonitor::get_resolved_below(SourceId source) const {
  const ReadoutStatus& status = sources_[source].status;
  return status.run == ledger_.run ? status.resolved_below : ledger_.first_event;
}

EventNumber SourceMonitor::estimate_resolved_below(SourceId source, const TriggerStatus& trigger,
                                                   Time now) const {
  const Source& state = sources_[source];
  const bool is_in_contact = state.status.run == ledger_.run && trigger.run == ledger_.run &&
                             state.has_reported_within(kRecentTime, now) &&
                             !std::ranges::binary_search(trigger.silent_sources, source);
  return std::max(get_resolved_below(source),
                  is_in_contact ? std::min(trigger.sendable_end, state.status.prompt_below) : 0);
}

EventNumber SourceMonitor::get_highest_resolved() const {
  EventNumber highest = 0;
  for (SourceId source = 0; source < ledger_.source_count; ++source) {
    highest = std::max(highest, get_resolved_below(source));
  }
  return highest;
}

SourceMonitor::Progress SourceMonitor::get_progress(EventNumber next_event,
                                                    const TriggerStatus& trigger, Time now) const {
  Progress progress{.available_below = UINT64_MAX};
  for (SourceId source = 0; source < ledger_.source_count; ++source) {
    if (ledger_.is_down(source) || ledger_.is_masked(source, next_event)) continue;
    progress.mean_event_bytes += sources_[source].status.mean_fragment_bytes;
    if (sources_[source].status.run == ledger_.run) {
      progress.gap_end = std::max(progress.gap_end, sources_[source].status.gap_end);
    }
    const EventNumber resolved_below = estimate_resolved_below(source, trigger, now);
    if (resolved_below < progress.available_below) {
      progress.available_below = resolved_below;
      progress.slowest_source = source;
    }
  }
  if (progress.available_below == UINT64_MAX) progress.available_below = trigger.sendable_end;
  progress.available_below =
      std::min(progress.available_below, ledger_.find_mask_boundary(next_event));
  return progress;
}

void SourceMonitor::update_times(const PeerState<TriggerStatus>& trigger, Time now) {
  if (!ledger_.is_run_open()) restart_timeouts(now);
  // A source is not to blame while the trigger is silent, or has not given it a position.
  const bool has_trigger = trigger.has_reported_within(kRecentTime, now);
  for (SourceId id = 0; id < ledger_.source_count; ++id) {
    Source& source = sources_[id];
    if (source.status_time &&
        (!has_trigger || !std::ranges::binary_search(trigger.status.silent_sources, id))) {
      source.reachable_time = std::max(source.reachable_time, *source.status_time);
    }
    if (!has_trigger || source.status.run != ledger_.run ||
        get_resolved_below(id) >= trigger.status.sendable_end) {
      source.progress_time = now;
    }
  }
}

void SourceMonitor::collect_records(const TriggerStatus& trigger,
                                    std::vector<LedgerRecord>& records, Time now) {
  for (SourceId source = 0; source < ledger_.source_count; ++source) {
    if (const auto change = check_source(source, trigger, now)) records.emplace_back(*change);
  }
}

std::optional<SourceChange> SourceMonitor::check_source(SourceId id, const TriggerStatus& trigger,
                                                        Time now) {
  Source& source = sources_[id];
  const auto make_change = [&](SourceChange::Kind kind, EventNumber event) {
    return SourceChange{ledger_.run, id, kind, event};
  };
  const EventNumber resolved_below = get_resolved_below(id);
  const bool reaches_trigger = !std::ranges::binary_search(trigger.silent_sources, id);

  if (!ledger_.is_down(id)) {
    source.down_time.reset();
    // A live readout gives up on a fragment after source_timeout, which is progress.
    const Duration timeout = config_.manager.source_timeout;
    if (now - source.reachable_time > timeout || now - source.progress_time > 2 * timeout) {
      return make_change(SourceChange::kDown, ledger_.decided_below);
    }
    // A masked readout may miss triggers on every tick, which needs no record.
    const bool is_gap_masked =
        ledger_.is_masked(id, std::max(ledger_.gap_ends[id], ledger_.decided_below)) &&
        ledger_.is_masked(id, source.status.gap_end - 1);
    if (source.status.run == ledger_.run && source.status.gap_end > ledger_.gap_ends[id] &&
        !is_gap_masked) {
      return make_change(SourceChange::kGap, source.status.gap_end);
    }
    return std::nullopt;
  }

  const bool has_caught_up =
      !ledger_.is_run_open() ||
      (source.status.run == ledger_.run && resolved_below >= ledger_.get_decided_end() &&
       now - source.progress_time < kRecentTime);
  if (reaches_trigger && has_caught_up && source.has_reported_within(kRecentTime, now)) {
    return make_change(SourceChange::kUp, ledger_.get_decided_end());
  }
  if (!source.down_time) source.down_time = now;
  const std::optional<Duration>& mask_delay = config_.manager.auto_mask_after;
  if (mask_delay && now - *source.down_time >= *mask_delay && ledger_.is_run_open() &&
      std::ranges::count(ledger_.masks, id, &SourceMask::source) == 0) {
    return make_change(SourceChange::kMask, ledger_.get_decided_end());
  }
  return std::nullopt;
}

}  // namespace talvik
