#include "roles/manager/sources/source_monitor.h"

#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <utility>

#include "config/syntax/node_selector.h"

namespace talvik {
namespace {

constexpr Duration kTriggerTimeout = 300ms;
// These two are added to the interval between a readout's reports.
constexpr Duration kOverdueMargin = 50ms;
constexpr Duration kContactMargin = 200ms;
// As shares of `source_timeout`: the silence after which the filters probe a readout, and the least
// time between two changes of that list, each of which is sent to every filter.
constexpr int kProbeDelayDivisor = 5;
constexpr int kProbeUpdateDivisor = 10;
// It exceeds the stall of a readout that costs no dead time.
constexpr Duration kMinMissTimeout = 600ms;
constexpr int kMinMissedProbeCount = 3;

EventNumber find_held_end(const ReadoutStatus& status, RunNumber run) {
  if (status.held_bytes == 0) return 0;
  // A restarted readout serves its recovered fragments before the trigger has given it a position.
  if (status.run != run) return SourceMonitor::kUnknownHeldEnd;
  return std::max(status.resolved_below, status.held_end);
}

}  // namespace

std::vector<SourceId> list_open_masks(const LedgerState& ledger, EventNumber event) {
  std::vector<SourceId> sources = ledger.get_masked_sources(event);
  std::erase_if(sources, [&](SourceId source) {
    return ledger.find_mask_end(source, event) != SourceMask::kOpen;
  });
  return sources;
}

SourceMonitor::SourceMonitor(const ManagerSettings& settings, const LedgerState& ledger, Time now)
    : settings_(settings),
      ledger_(ledger),
      sources_(std::max(settings_.source_count, ledger.source_count)),
      releases_(settings.source_count),
      start_time_(now) {
  for (size_t source = 0; source < sources_.size(); ++source) silent_sources_.insert(source);
  restart_timeouts(now);
}

void SourceMonitor::handle_status(SourceId source, const ReadoutStatus& status, Time now) {
  Source& state = sources_[source];
  const uint64_t previous_bytes = state.status.mean_fragment_bytes;
  const bool stays_silent =
      status.run == state.status.run && status.is_source_silent && state.status.is_source_silent;
  if (!stays_silent) state.held_end = find_held_end(status, ledger_.run);
  state.update(status, now);
  state.fired_end = fired_end_;
  state.contacts.handle_status(status.run == ledger_.run && status.capacity_end == 0, now);
  report_times_.assign(source, now);
  silent_sources_.erase(source);
  if (assignable_limits_.contains(source)) {
    mean_event_bytes_ += status.mean_fragment_bytes - previous_bytes;
    update_assignable_limit(source);
  }
  if (status.run != ledger_.run) return releases_.discard_status(source);
  releases_.handle_status(source, status);
  if (source < ledger_.source_count &&
      (status.is_source_silent || status.gap_end > ledger_.gap_ends[source])) {
    faulty_sources_.insert(source);
  } else {
    faulty_sources_.erase(source);
  }
}

void SourceMonitor::handle_disconnect(SourceId source) {
  sources_[source].connected = false;
  releases_.discard_status(source);
  mark_silent(source);
}

void SourceMonitor::handle_contacts(const ReadoutContacts& contacts, size_t responsive_filter_count,
                                    bool is_filter_unused, Time now) {
  const auto is_relevant = [&](SourceId id) {
    return std::ranges::binary_search(probed_sources_, id) &&
           !(is_filter_unused && has_backlog_before_mask(id));
  };
  for (const SourceId id : contacts.reached_sources) {
    if (is_relevant(id)) sources_[id].contacts.handle_filter_contact(now);
  }
  // A manager that misses most readouts and most filters may itself be cut off. It then accepts a
  // miss only if it still hears some readout, and the trigger misses the source too.
  const size_t filter_count = settings_.members.count_filters_in_service();
  const bool is_in_minority =
      silent_sources_.size() > report_times_.size() && 2 * responsive_filter_count < filter_count;
  for (const SourceId id : contacts.missed_sources) {
    const bool is_confirmed = !report_times_.empty() && is_missed_by_trigger(id);
    if (is_relevant(id) && (!is_in_minority || is_confirmed))
      sources_[id].contacts.handle_filter_miss(
          get_contact_probe_interval(settings_.members.filter_count), now);
  }
}

void SourceMonitor::send_due_statuses(Transport& transport, const ManagerStatus& status,
                                      const MissingEventTracker& missing_events, bool has_changed,
                                      Time now) {
  // Only readouts need this change. Sending it to a whole farm would delay their answers.
  has_changed |=
      std::exchange(is_held_for_resync_, status.is_held_for_resync) != status.is_held_for_resync;
  releases_.send_due_statuses(transport, status, missing_events, count_decided_events(ledger_),
                              has_changed, now);
}

void SourceMonitor::restart_timeouts(Time now) {
  for (Source& source : sources_) source.contacts = SourceContacts(now);
}

bool SourceMonitor::is_responsive(SourceId source, Time now) const {
  return sources_[source].has_reported_within(get_overdue_time(), now) ||
         sources_[source].contacts.has_filter_contact_within(
             2 * get_contact_probe_interval(settings_.members.filter_count), now);
}

Duration SourceMonitor::get_overdue_time() const {
  return get_readout_status_interval(sources_.size()) + kOverdueMargin;
}

Duration SourceMonitor::get_contact_timeout() const {
  return get_readout_status_interval(sources_.size()) + kContactMargin;
}

Duration SourceMonitor::get_probe_delay() const {
  return std::max(get_contact_timeout(), settings_.source_timeout / kProbeDelayDivisor);
}

void SourceMonitor::mark_silent(SourceId source) {
  report_times_.erase(source);
  silent_sources_.insert(source);
  if (assignable_limits_.contains(source)) update_assignable_limit(source);
}

void SourceMonitor::expire_reports(Time now) {
  while (!report_times_.empty() && now - report_times_.begin()->first > get_contact_timeout())
    mark_silent(report_times_.begin()->second);
}

EventNumber SourceMonitor::get_resolved_below(SourceId source) const {
  const ReadoutStatus& status = sources_[source].status;
  return status.run == ledger_.run ? status.resolved_below : ledger_.first_event;
}

EventNumber SourceMonitor::estimate_resolved_below(SourceId source, Time now) const {
  const Source& state = sources_[source];
  if (state.status.run != ledger_.run || !state.has_reported_within(get_overdue_time(), now))
    return get_resolved_below(source);
  return get_resolved_below(source) + fired_end_ - std::min(fired_end_, state.fired_end);
}

bool SourceMonitor::is_in_contact(SourceId source, const TriggerStatus& trigger, Time now) const {
  const Source& state = sources_[source];
  return state.status.run == ledger_.run && state.has_reported_within(get_contact_timeout(), now) &&
         !std::ranges::binary_search(trigger.silent_sources, source);
}

bool SourceMonitor::needs_valid_fragment(SourceId source) const {
  const ReadoutStatus& status = sources_[source].status;
  return (ledger_.is_run_open() || ledger_.is_masked(source, SourceMask::kOpen - 1)) &&
         ledger_.get_source_failure(source).cause == SourceFailure::kSilent &&
         !(status.run == ledger_.run && status.has_valid_fragment);
}

bool SourceMonitor::is_awaiting_first_status(SourceId source, Time now) const {
  return !sources_[source].status_time && now - start_time_ <= get_probe_delay();
}

void SourceMonitor::request_probes(SourceId source, Time now) {
  sources_[source].probe_end_time = now + get_miss_timeout();
  if (!std::ranges::binary_search(probed_sources_, source)) probe_update_time_ = {};
}

Duration SourceMonitor::get_miss_timeout() const {
  return std::max(kMinMissTimeout, kMinMissedProbeCount *
                                       get_contact_probe_interval(settings_.members.filter_count));
}

// Events wait in the buffers, and not in the filters, for a readout that is out of contact.
void SourceMonitor::update_assignable_limit(SourceId source) {
  const ReadoutStatus& status = sources_[source].status;
  const bool is_reachable = status.run == ledger_.run && report_times_.contains(source) &&
                            !std::ranges::binary_search(progress_inputs_.silent_sources, source);
  resolved_limits_.assign(source, get_resolved_below(source));
  assignable_limits_.assign(
      source, std::max(get_resolved_below(source), is_reachable ? status.capacity_end : 0));
}

std::string SourceMonitor::describe_plugins() const {
  nlohmann::json description = nlohmann::json::object();
  if (const std::optional<Playback>& playback = settings_.playback) {
    description["playback"] = {{"run", playback->run},
                               {"blocks", format_index_list(playback->blocks)},
                               {"sample", fmt::format("{:016x}", playback->sample)}};
  }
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
                                                    const TriggerStatus& trigger, Time now) {
  expire_reports(now);
  ProgressInputs inputs{ledger_.run, ledger_.down_sources, ledger_.get_masked_sources(next_event),
                        trigger.silent_sources};
  if (inputs != progress_inputs_) {
    progress_inputs_ = std::move(inputs);
    assignable_limits_ = resolved_limits_ = {};
    mean_event_bytes_ = 0;
    for (SourceId source = 0; source < ledger_.source_count; ++source) {
      if (ledger_.is_down(source) || ledger_.is_masked(source, next_event)) continue;
      mean_event_bytes_ += sources_[source].status.mean_fragment_bytes;
      update_assignable_limit(source);
    }
  }
  Progress progress{.available_below = UINT64_MAX, .mean_event_bytes = mean_event_bytes_};
  if (!assignable_limits_.empty()) {
    std::tie(progress.available_below, progress.slowest_source) = *assignable_limits_.begin();
    progress.max_capacity_end = assignable_limits_.rbegin()->first;
    const auto [resolved_below, source] = *resolved_limits_.begin();
    progress.resolved_below = resolved_below;
    progress.resolved_time = sources_[source].status_time.value_or(now);
  }
  progress.available_below =
      std::min({progress.available_below, fired_end_, ledger_.find_mask_boundary(next_event)});
  return progress;
}

void SourceMonitor::update_times(const PeerState<TriggerStatus>& trigger, Time now) {
  if (!ledger_.is_run_open()) restart_timeouts(now);
  expire_reports(now);
  const bool has_count = ledger_.is_run_open() && trigger.status.run == ledger_.run;
  triggered_end_ = has_count ? trigger.status.totals.end_event : 0;
  // A source is not to blame while the trigger is silent.
  trigger_silent_sources_.clear();
  if (trigger.has_reported_within(kTriggerTimeout, now))
    trigger_silent_sources_ = trigger.status.silent_sources;
  std::erase_if(trigger_silent_sources_, [&](SourceId id) { return id >= sources_.size(); });
  for (size_t id = 0; id < sources_.size(); ++id) {
    if (!std::ranges::binary_search(trigger_silent_sources_, id))
      sources_[id].contacts.handle_trigger_contact(now);
  }
  if (now >= probe_update_time_ + settings_.source_timeout / kProbeUpdateDivisor) {
    update_probed_sources(now);
    update_blocking_times(now);
  }
}

// Half of the timeout ignores a late report, and precedes every timeout of the same outage.
void SourceMonitor::update_blocking_times(Time now) {
  const Duration min_silence = settings_.source_timeout / 2;
  for (SourceId id = 0; id < ledger_.source_count; ++id) {
    const SourceContacts& contacts = sources_[id].contacts;
    const bool is_missed =
        contacts.get_manager_silence(now) > std::max(min_silence, get_contact_timeout()) ||
        contacts.get_trigger_silence(now) > min_silence;
    if (is_missed && !ledger_.is_down(id) && !is_dispensable(id)) sources_[id].blocking_time = now;
  }
}

// While the run waits for one readout, the mask of another would only discard its backlog. After
// that wait, the readouts of the same outage need time to reconnect.
bool SourceMonitor::was_run_recently_blocked(Time now) const {
  for (SourceId id = 0; id < ledger_.source_count; ++id) {
    const std::optional<Time> time = sources_[id].blocking_time;
    if (time && now - *time <= settings_.source_timeout && !ledger_.is_down(id) && !is_masked(id))
      return true;
  }
  return false;
}

// The events before a mask wait for the readout only while some filter reaches it.
void SourceMonitor::update_probed_sources(Time now) {
  probe_update_time_ = now;
  const std::vector<SourceId> previous_sources = std::exchange(probed_sources_, {});
  for (SourceId id = 0; id < ledger_.source_count; ++id) {
    SourceContacts& contacts = sources_[id].contacts;
    const bool may_serve = !ledger_.is_down(id) || is_needed(id);
    const bool is_probed = has_backlog_before_mask(id) || now < sources_[id].probe_end_time ||
                           (may_serve && contacts.get_manager_silence(now) > get_probe_delay());
    if (is_probed) probed_sources_.push_back(id);
    if (!is_probed || !std::ranges::binary_search(previous_sources, id))
      contacts.restart_filter_timeout();
  }
}

// True if a mask has begun, and has not ended.
bool SourceMonitor::is_masked(SourceId source) const {
  const EventNumber next_trigger = std::max(
      {fired_end_, triggered_end_, ledger_.reservation.issued_end, ledger_.get_decided_end()});
  return ledger_.find_mask_end(source, next_trigger) == SourceMask::kOpen;
}

bool SourceMonitor::is_needed(SourceId source) const {
  return ledger_.find_mask_end(source, ledger_.decided_below) != SourceMask::kOpen;
}

bool SourceMonitor::has_backlog_before_mask(SourceId source) const {
  return ledger_.is_run_open() && is_masked(source) && is_needed(source);
}

// True if the run goes on without `source`: it is masked, or its group has room for its mask and
// for those of the others that are out of contact.
bool SourceMonitor::is_dispensable(SourceId source) const {
  if (is_masked(source)) return true;
  const ManagerSettings::SourceGroup group = settings_.get_source_group(source);
  if (group.policy.required) return false;
  size_t absent_count = 0;
  size_t group_count = 0;
  for (SourceId id = 0; id < ledger_.source_count; ++id) {
    if (is_masked(id) || silent_sources_.contains(id) || is_missed_by_trigger(id)) {
      ++absent_count;
      group_count += settings_.get_source_group(id).index == group.index ? 1 : 0;
    }
  }
  return group_count <= group.policy.max_masked && absent_count < ledger_.source_count;
}

bool SourceMonitor::is_abandoned_by_filters(SourceId source, Time now) const {
  return sources_[source].contacts.is_missed_by_filters(settings_.source_timeout, now) &&
         is_dispensable(source);
}

bool SourceMonitor::may_serve_backlog(SourceId source, Time now) const {
  const Source& state = sources_[source];
  const bool may_be_alive =
      now - state.status_time.value_or(start_time_) <= get_probe_delay() ||
      (ledger_.is_run_open() && !state.contacts.has_failed(settings_.source_timeout, now));
  return may_be_alive && !is_abandoned_by_filters(source, now);
}

std::vector<SourceId> SourceMonitor::list_serving_sources(Time now) const {
  std::vector<SourceId> sources;
  for (const SourceId id : ledger_.down_sources) {
    if (is_needed(id) && may_serve_backlog(id, now)) sources.push_back(id);
  }
  return sources;
}

void SourceMonitor::collect_records(const TriggerStatus& trigger,
                                    std::vector<LedgerRecord>& records, Time now) {
  expire_reports(now);
  std::set<SourceId> candidates = silent_sources_;
  candidates.insert(trigger_silent_sources_.begin(), trigger_silent_sources_.end());
  candidates.insert(probed_sources_.begin(), probed_sources_.end());
  candidates.insert(faulty_sources_.begin(), faulty_sources_.end());
  candidates.insert(ledger_.down_sources.begin(), ledger_.down_sources.end());
  for (const SourceId source : candidates) {
    if (source >= ledger_.source_count) break;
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
    const Duration timeout = settings_.source_timeout;
    if (is_silent || source.contacts.has_failed(timeout, now) ||
        (source.contacts.has_failed_path(timeout, now) && is_dispensable(id) &&
         !was_run_recently_blocked(now))) {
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

  const bool needs_fragment = needs_valid_fragment(id);
  const bool has_caught_up = !ledger_.is_run_open() ||
                             (source.status.run == ledger_.run && !is_silent && !needs_fragment &&
                              source.status.capacity_end > ledger_.get_decided_end());
  if (reaches_trigger && has_caught_up && source.has_reported_within(get_contact_timeout(), now) &&
      !is_abandoned_by_filters(id, now)) {
    source.contacts.handle_trigger_contact(now);
    return make_change(SourceChange::kUp, ledger_.get_decided_end());
  }
  return std::nullopt;
}

}  // namespace talvik
