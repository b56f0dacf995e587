// The active manager's diagnosis of the cluster. Nothing here affects an outcome.
#include <algorithm>

#include "roles/manager/active_manager.h"
#include "roles/manager/start_obstacles.h"
#include "wire/filter_messages.h"

namespace talvik {
namespace {

constexpr Duration kLogStallTime = 150ms;
constexpr Duration kSilenceTime = 500ms;
constexpr Duration kOverdueEventAge = 250ms;
constexpr Duration kRecoveryTime = 500ms;

/// The lag of the median readout comes from the ticks and the load, not from any one source.
void subtract_common_lag(std::vector<ReadoutReport>& readouts) {
  std::vector<Duration> lags(readouts.size());
  std::ranges::transform(readouts, lags.begin(), &ReadoutReport::fragment_lag);
  const auto median = lags.begin() + (std::ssize(lags) - 1) / 2;
  std::ranges::nth_element(lags, median);
  for (ReadoutReport& readout : readouts) {
    readout.fragment_lag = std::max(readout.fragment_lag - *median, 0ns);
  }
}

/// Returns the whole run so far.
TriggerInterval sum_run_intervals(const LedgerState& ledger, const TriggerStatus& trigger) {
  if (trigger.run == ledger.run && ledger.is_run_open()) return trigger.totals;
  TriggerInterval totals = ledger.luminosity;
  for (const TriggerProgress& block : ledger.pending_blocks.list_blocks())
    totals.extend(block.interval);
  return totals;
}

bool spans_domains(const std::vector<uint16_t>& nodes, const FailureDomains& domains) {
  return std::ranges::any_of(
      nodes, [&](uint16_t node) { return !domains.share_domain(node, nodes.front()); });
}

}  // namespace

std::optional<NodeId> ActiveManager::find_outage(Time now) const {
  if (replica_.get_write_age(now) > kLogStallTime)
    return NodeId{Role::kEtcd, limiting_etcd_member_};
  const bool is_trigger_silent =
      now - start_time_ > kSilenceTime && !trigger_.has_reported_within(kSilenceTime, now);
  if (is_trigger_silent || !trigger_.status.disk_error.empty()) return kTriggerId;
  const std::vector<uint16_t> writable = storage_.get_writable_nodes(now);
  if (spans_domains(writable, storage_.get_domains())) return std::nullopt;
  for (uint16_t node = 0; node < settings_.get_node_count(Role::kStorage); ++node) {
    if (!std::ranges::binary_search(writable, node) && ledger_.get_storage(node).up) {
      return NodeId{Role::kStorage, node};  // It failed after those that are down already.
    }
  }
  return NodeId{Role::kStorage,
                static_cast<uint16_t>(!writable.empty() && writable[0] == 0 ? 1 : 0)};
}

// After an outage, every readout lags until it has taken the triggers that waited.
NodeId ActiveManager::find_source_limit(Time now) const {
  if (is_storage_full_) return {Role::kStorage, storage_.find_fullest_node()};
  const SourceId source = progress_.slowest_source;
  const Time report_time = sources_.get_peer(source).status_time.value_or(start_time_);
  const auto& [outage_cause, outage_end] = last_outage_;
  const bool is_catching_up = now - outage_end < kRecoveryTime && now - report_time < kSilenceTime;
  return is_catching_up ? outage_cause : NodeId{Role::kReadout, source};
}

NodeId ActiveManager::find_storage_limit() const {
  for (const SourceId source : ledger_.down_sources) {
    if (!ledger_.is_masked(source, ledger_.decided_below)) return {Role::kReadout, source};
  }
  if (const auto source = quality_.get_flooding_source()) return {Role::kReadout, *source};
  const auto get_backlog = [this](uint16_t node) {
    const PeerState<StorageStatus>& peer = storage_.get_peer(node);
    return std::pair(peer.connected, peer.status.unsynced_bytes);
  };
  uint16_t slowest = 0;
  for (uint16_t node = 1; node < settings_.get_node_count(Role::kStorage); ++node) {
    if (get_backlog(node) > get_backlog(slowest)) slowest = node;
  }
  return {Role::kStorage, slowest};
}

WaitState ActiveManager::get_wait_state(Time now) const {
  const EventNumber next_event = scheduler_.get_next_event();
  const EventNumber available_end = std::max(progress_.available_below, next_event);
  const EventNumber oldest_event = ledger_.decided_below;
  const bool is_overdue = oldest_event < clock_.get_fired_end() &&
                          clock_.get_event_age(oldest_event, now) > kOverdueEventAge;
  const ReadoutStatus& slowest = sources_.get_peer(progress_.slowest_source).status;
  const bool is_in_contact = sources_.is_in_contact(progress_.slowest_source, trigger_.status, now);
  // A readout that has every fragment that fits lacks only the space that overdue events hold.
  const bool waits_for_release = !is_storage_full_ && is_in_contact && is_overdue &&
                                 slowest.resolved_below >= slowest.room_below;
  const auto get_capacity = [&](EventNumber room_below) {
    return std::max(room_below, oldest_event) - oldest_event;
  };
  const bool has_small_buffer =
      2 * get_capacity(slowest.room_below) < get_capacity(progress_.max_room_below);
  return {
      .filters = scheduler_.get_filters(),
      .outage = find_outage(now),
      .slowest_source = find_source_limit(now),
      .is_buffer_too_small = is_in_contact && !is_overdue && has_small_buffer,
      .storage_limit = find_storage_limit(),
      .unavailable_count =
          waits_for_release ? 0 : std::max(clock_.get_fired_end(), available_end) - available_end,
      .available_count =
          available_end -
          std::min(available_end, ledger_.first_event + count_decided_events(ledger_))};
}

void ActiveManager::fill_cluster_status(ClusterStatus& status, Time now) const {
  const TriggerInterval totals = sum_run_intervals(ledger_, trigger_.status);
  status.triggered = std::max({clock_.get_fired_end(), ledger_.get_decided_end(),
                               ledger_.reservation.issued_end}) -
                     ledger_.first_event;
  status.vetoed = totals.vetoed_count;
  status.run_time = totals.end_time;
  status.paused_time = totals.paused_time;
  status.dead_times = totals.dead_times;
  status.busy_cause = trigger_.status.busy_cause;
  status.bottleneck = find_stall_cause(get_wait_state(now), scheduler_.find_oldest_holder());
  status.oldest_event_age = clock_.get_event_age(ledger_.decided_below, now);
  status.mean_latency = previous_latency_.sum / std::max<int64_t>(previous_latency_.count, 1);
  status.max_latency = previous_latency_.max;
  status.commit_age = replica_.get_write_age(now);
  status.epoch_age = now - start_time_;
  status.resync_count = ledger_.trigger.resync_count;
  status.is_resyncing = ledger_.trigger.is_resync_requested;
  status.hedge_count = scheduler_.get_hedge_count();
  status.farm = scheduler_.get_statistics();
  status.storage_change_sequence = ledger_.storage_change_sequence;
  status.run_stop_sequence = ledger_.run_stop_sequence;
  status.counters.other_run_messages += other_run_messages_;
  fill_node_reports(status, now);
  menus_.fill_cluster_status(status);
  quality_.fill_reports(status);

  // By the reports, whose timeout is longer, so that a short delay does not refuse a start.
  const std::vector<uint16_t> usable = find_nodes_if(status.storage_nodes, is_writable);
  status.has_storage_pair = spans_domains(usable, storage_.get_domains());
  status.start_obstacles = find_start_obstacles(status);
  status.ready = std::ranges::none_of(status.filters, &FilterReport::preparing) &&
                 status.start_obstacles.empty() &&
                 std::ranges::any_of(status.filters, [&](const FilterReport& filter) {
                   return is_available(filter) && !filter.status.blocked_on;
                 });
  status.settled = !ledger_.is_run_open() && storage_.is_settled(now) &&
                   std::ranges::none_of(status.readouts, [&](const ReadoutReport& readout) {
                     return is_reporting(readout) && readout.status.held_bytes > 0;
                   });
}

void ActiveManager::fill_node_reports(ClusterStatus& status, Time now) const {
  status.trigger = trigger_.get_report(now);
  for (SourceId source = 0; source < settings_.source_count; ++source) {
    // A readout without room waits for outcomes, and not for its source.
    const EventNumber resolved_below = sources_.estimate_resolved_below(source, now);
    const bool has_room = resolved_below < sources_.get_peer(source).status.room_below;
    const Duration lag = has_room ? clock_.get_event_age(resolved_below, now) : 0ns;
    status.readouts.push_back({sources_.get_peer(source).get_report(now), ledger_.is_down(source),
                               ledger_.is_masked(source, ledger_.first_event + status.triggered),
                               ledger_.is_run_open() ? lag : 0ns});
  }
  subtract_common_lag(status.readouts);
  for (uint16_t index = 0; index < settings_.members.filter_count; ++index) {
    const FilterPool::Filter& filter = scheduler_.get_filters().get_filter(index);
    status.filters.emplace_back(
        FilterReport{filter.get_report(now), filter.is_excluded(Exclusion::kDraining),
                     static_cast<uint64_t>(filter.load.count_events()), filter.decided_events});
    if (const auto source = filter.status.slowest_source;
        source && filter.connected && ledger_.is_run_open()) {
      Duration& lag = status.readouts[*source].response_lag;
      lag = std::max(lag, filter.status.slowest_source_lag);
    }
  }
  for (uint16_t node = 0; node < settings_.get_node_count(Role::kStorage); ++node) {
    status.storage_nodes.push_back(
        {storage_.get_peer(node).get_report(now), ledger_.get_storage(node).up});
  }
  for (const auto [role, index] : settings_.members.retired_nodes) {
    (role == Role::kFilter ? status.filters[index].retired : status.storage_nodes[index].retired) =
        true;
  }
}

}  // namespace talvik
