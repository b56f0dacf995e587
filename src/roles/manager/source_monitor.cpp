#include "roles/manager/source_monitor.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "config/node_selector.h"

namespace talvik {
namespace {

constexpr Duration kRecentTime = 300ms;
// A readout answers each ManagerStatus. Between runs, nothing else wakes it.
constexpr Duration kRunStatusInterval = 100ms;
constexpr Duration kIdleStatusInterval = 400ms;
// A readout gets a release sooner if that frees this fraction of its buffer.
constexpr uint64_t kReleaseStepDivisor = 16;

// The events that it holds, and those for which it has room.
uint64_t estimate_event_capacity(const ReadoutStatus& status) {
  return status.held_bytes / std::max(status.mean_fragment_bytes, 1U) + status.room_below -
         std::min(status.room_below, status.resolved_below);
}

}  // namespace

SourceMonitor::SourceMonitor(const ManagerSettings& settings, const LedgerState& ledger, Time now)
    : settings_(settings),
      ledger_(ledger),
      sources_(std::max(settings_.source_count, ledger.source_count)) {
  restart_timeouts(now);
}

void SourceMonitor::handle_status(SourceId source, const ReadoutStatus& status, Time now) {
  sources_[source].update(status, now);
  sources_[source].fired_end = fired_end_;
}

void SourceMonitor::send_due_statuses(Transport& transport, const ManagerStatus& status,
                                      bool has_changed, Time now) {
  const Duration interval = ledger_.is_run_open() ? kRunStatusInterval : kIdleStatusInterval;
  const uint64_t decided_count = count_decided_events(ledger_);
  Bytes body;
  for (SourceId id = 0; id < settings_.source_count; ++id) {
    Source& source = sources_[id];
    // Each has its own phase, so that no burst of messages delays the assignments.
    const Duration phase = interval * id / settings_.source_count;
    const int64_t period = (now.time_since_epoch() + phase) / interval;
    const bool has_release = source.connected && source.status.run == ledger_.run &&
                             decided_count - source.released_count >
                                 estimate_event_capacity(source.status) / kReleaseStepDivisor;
    if (!has_changed && !has_release && period == source.status_period) continue;
    source.status_period = period;
    source.released_count = decided_count;
    if (body.empty()) body = encode(status);
    transport.send_frame({Role::kReadout, id}, ManagerStatus::kType, body, {});
  }
}

void SourceMonitor::restart_timeouts(Time now) {
  for (Source& source : sources_) source.reachable_time = now;
}

bool SourceMonitor::has_recent_status(SourceId source, Time now) const {
  return sources_[source].has_reported_within(kRunStatusInterval * 3 / 2, now);
}

EventNumber SourceMonitor::get_resolved_below(SourceId source) const {
  const ReadoutStatus& status = sources_[source].status;
  return status.run == ledger_.run ? status.resolved_below : ledger_.first_event;
}

EventNumber SourceMonitor::estimate_resolved_below(SourceId source, Time now) const {
  const Source& state = sources_[source];
  if (state.status.run != ledger_.run || !has_recent_status(source, now))
    return get_resolved_below(source);
  return get_resolved_below(source) + fired_end_ - std::min(fired_end_, state.fired_end);
}

bool SourceMonitor::is_in_contact(SourceId source, const TriggerStatus& trigger, Time now) const {
  const Source& state = sources_[source];
  return state.status.run == ledger_.run && state.has_reported_within(kRecentTime, now) &&
         !std::ranges::binary_search(trigger.silent_sources, source);
}

// Events wait in the buffers, and not in the filters, for a readout that is out of contact.
EventNumber SourceMonitor::get_assignable_below(SourceId source, const TriggerStatus& trigger,
                                                Time now) const {
  return std::max(get_resolved_below(source),
                  is_in_contact(source, trigger, now) ? sources_[source].status.room_below : 0);
}

std::string SourceMonitor::describe_plugins() const {
  nlohmann::json description = nlohmann::json::object();
  std::map<std::pair<std::string, std::string>, IndexList> sources_by_plugin;
  for (SourceId source = 0; source < settings_.source_count; ++source) {
    if (!sources_[source].status_time) continue;
    const ReadoutStatus& status = sources_[source].status;
    if (sources_by_plugin.empty()) {
      description["source"] = {{"name", status.plugin_name}, {"version", status.plugin_version}};
    }
    sources_by_plugin[{status.plugin_name, status.plugin_version}].push_back(source);
  }
  for (const auto& [plugin, sources] : sources_by_plugin) {
    description["sources"].push_back({{"sources", format_index_list(sources)},
                                      {"name", plugin.first},
                                      {"version", plugin.second}});
  }
  return description.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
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
    const EventNumber assignable_below = get_assignable_below(source, trigger, now);
    progress.max_room_below = std::max(progress.max_room_below, assignable_below);
    if (assignable_below < progress.available_below) {
      progress.available_below = assignable_below;
      progress.slowest_source = source;
    }
  }
  progress.available_below =
      std::min({progress.available_below, fired_end_, ledger_.find_mask_boundary(next_event)});
  return progress;
}

void SourceMonitor::update_times(const PeerState<TriggerStatus>& trigger, Time now) {
  if (!ledger_.is_run_open()) restart_timeouts(now);
  // A source is not to blame while the trigger is silent.
  const bool has_trigger = trigger.has_reported_within(kRecentTime, now);
  for (SourceId id = 0; id < ledger_.source_count; ++id) {
    Source& source = sources_[id];
    if (source.status_time &&
        (!has_trigger || !std::ranges::binary_search(trigger.status.silent_sources, id))) {
      source.reachable_time = std::max(source.reachable_time, *source.status_time);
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
  const bool reaches_trigger = !std::ranges::binary_search(trigger.silent_sources, id);
  const bool is_silent =
      ledger_.is_run_open() && source.status.run == ledger_.run && source.status.is_source_silent;

  if (!ledger_.is_down(id)) {
    source.down_time.reset();
    if (now - source.reachable_time > settings_.source_timeout || is_silent) {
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
      !ledger_.is_run_open() || (source.status.run == ledger_.run && !is_silent &&
                                 source.status.room_below > ledger_.get_decided_end());
  if (reaches_trigger && has_caught_up && source.has_reported_within(kRecentTime, now)) {
    source.reachable_time = std::max(source.reachable_time, *source.status_time);
    return make_change(SourceChange::kUp, ledger_.get_decided_end());
  }
  if (!source.down_time) source.down_time = now;
  const std::optional<Duration>& mask_delay = settings_.auto_mask_after;
  if (mask_delay && now - *source.down_time >= *mask_delay && ledger_.is_run_open() &&
      std::ranges::count(ledger_.masks, id, &SourceMask::source) == 0) {
    return make_change(SourceChange::kMask, ledger_.get_decided_end());
  }
  return std::nullopt;
}

}  // namespace talvik
