// The active manager's status of the cluster. Nothing here affects an outcome.
#include <algorithm>

#include "format/time_accounting.h"
#include "ledger/selection_version.h"
#include "roles/common/run_pauses.h"
#include "roles/manager/active_manager.h"
#include "roles/manager/run_control/start_conditions.h"
#include "roles/manager/sources/mask_changes.h"
#include "roles/manager/storage/retention_commands.h"
#include "wire/filter_messages.h"

namespace talvik {
namespace {

/// Subtracts the lag that comes from the ticks and the load, not from the sources. That is the
/// median's, unless most or all sources are late.
void subtract_common_lag(std::vector<ReadoutReport>& readouts, Duration queue_delay) {
  constexpr Duration kMaxSpread = 20ms;
  constexpr Duration kMaxCommonLag = 100ms;
  std::vector<Duration> lags;
  Duration report_age = kReportTimeout;
  for (const ReadoutReport& readout : readouts) {
    if (readout.masked || readout.down || !is_reporting(readout)) continue;
    lags.push_back(readout.fragment_lag);
    report_age = std::min(report_age, *readout.age);
  }
  if (lags.empty()) return;
  std::ranges::sort(lags);
  const Duration common_lag = std::min({lags[(lags.size() - 1) / 2], lags.front() + kMaxSpread,
                                        kMaxCommonLag + report_age + queue_delay});
  for (ReadoutReport& readout : readouts) {
    readout.fragment_lag = std::max(readout.fragment_lag - common_lag, 0ns);
  }
}

void describe_failure(const SourceFailure& failure, ReadoutReport& readout) {
  readout.is_masked_automatically = failure.response == SourceFailure::kMask;
  readout.is_desynchronized = failure.cause == SourceFailure::kDesynchronized;
  readout.holds_trigger = failure.response == SourceFailure::kHold;
}

TriggerInterval sum_committed_intervals(const LedgerState& ledger) {
  const CounterCorrections& corrections = ledger.pending_blocks.open.corrections;
  TriggerInterval totals =
      create_start_interval(corrections.start_delay, corrections.start_paused_time);
  totals.extend(ledger.luminosity);
  for (const TriggerProgress& block : ledger.pending_blocks.list_blocks())
    totals.extend(block.interval);
  return totals;
}

/// Returns the whole run so far.
TriggerInterval sum_run_intervals(const LedgerState& ledger, const TriggerStatus& trigger) {
  if (trigger.run != ledger.run || !ledger.is_run_open()) return sum_committed_intervals(ledger);
  TriggerInterval totals = create_start_interval(
      trigger.start_delay, ledger.pending_blocks.open.corrections.start_paused_time);
  totals.extend(trigger.totals);
  return totals;
}

/// Returns a lower bound of the time at which the run clock was at the end of `trigger.totals`.
Time find_reading_time(const TriggerStatus& trigger, const RunClock& clock, Time now) {
  if (trigger.finished) return now;
  const std::optional<Duration> run_time = clock.get_upper_bound(now);
  return trigger.run_time && run_time ? now - (*run_time - trigger.totals.end_time) : Time::min();
}

/// Returns the time after `end_time` in which the run should have taken data.
Duration measure_unreported_time(const LedgerState& ledger, RunClock& clock, Duration end_time,
                                 Time now) {
  constexpr Duration kMaxReportDelay = 500ms;
  const RunTimeline& timeline = clock.get_timeline();
  const auto run_time = timeline.estimate_run_time(clock.get_lower_bound(now), now);
  if (!ledger.is_run_open() || ledger.pending_blocks.open.ends_run || !run_time ||
      *run_time < end_time + kMaxReportDelay) {
    return 0ns;
  }
  TriggerControl control;
  timeline.fill_control(ledger, clock.get_lower_bound(now), control, now);
  const RunPauses pauses = find_run_pauses(control, *run_time, ledger.run_duration);
  return *run_time - end_time - pauses.sum_idle_time({end_time, *run_time});
}

/// Returns true if the histograms of `run` cover all of `status.triggered`.
bool fill_histogram_totals(const HistogramTotals& totals, RunNumber run, ClusterStatus& status) {
  status.histogram_events = 0;
  if (totals.run != run) return status.triggered == 0;
  status.histogram_events = totals.coverage.event_count;
  for (size_t path = 0; path < std::min(totals.path_seconds.size(), status.paths.size()); ++path)
    status.paths[path].cpu_seconds = totals.path_seconds[path];
  return totals.coverage.get_total() >= status.triggered;
}

}  // namespace

void ActiveManager::fill_cluster_status(ClusterStatus& status, Time now) const {
  status.absent_disks = disks_.list_refusals();
  const TriggerInterval totals = sum_run_intervals(ledger_, trigger_.status);
  status.triggered = std::max({clock_.get_fired_end(), ledger_.get_decided_end(),
                               ledger_.reservation.issued_end}) -
                     ledger_.first_event;
  status.vetoed = totals.vetoed_count;
  status.masked_rejected_count = ledger_.masked_rejected_count;
  status.run_time = totals.end_time - totals.start_time;
  status.unreported_time = measure_unreported_time(ledger_, clock_, totals.end_time, now);
  status.paused_time = totals.paused_time;
  status.dead_times = totals.dead_times;
  const TriggerInterval committed = sum_committed_intervals(ledger_);
  status.provisional_time = std::max(totals.end_time - committed.end_time, 0ns);
  status.provisional_dead_time =
      std::max(sum_dead_times(totals.dead_times) - sum_dead_times(committed.dead_times), 0ns);
  status.provisional_vetoed = status.vetoed - std::min(status.vetoed, committed.vetoed_count);
  const CounterCorrections& corrections = ledger_.pending_blocks.open.corrections;
  status.uncounted_time = corrections.start_delay + corrections.uncounted_time;
  status.is_count_lower_bound = ledger_.pending_blocks.open.ends_run && corrections.dispute;
  status.busy_cause = trigger_.status.busy_cause;
  status.bottleneck = bottleneck_.find_stall_cause();
  status.draining_event_count = scheduler_.count_draining_events(now);
  status.oldest_event_age = clock_.get_oldest_event_age(now);
  status.mean_latency = previous_latency_.sum / std::max<int64_t>(previous_latency_.count, 1);
  status.max_latency = previous_latency_.max;
  if (const Quantiles overhead = scheduler_.get_timer().get_recent_overhead(now))
    status.overhead = *overhead;
  status.commit_age = std::min(replica_.get_write_age(now), bottleneck_.get_running_time(now));
  status.confirmation_time = replica_.get_confirmation_time();
  status.is_unconfirmed = replica_.is_unconfirmed(now);
  status.trigger_reading_time = find_reading_time(trigger_.status, clock_, now);
  status.listening_time = bottleneck_.get_listening_time(now);
  status.counters.load = bottleneck_.get_manager_load();
  status.epoch_age = now - start_time_;
  status.resync_count = ledger_.trigger.resync_count;
  status.is_resyncing =
      ledger_.trigger.is_resync_requested || ledger_.decided_below < ledger_.trigger.counter_origin;
  status.hedge_count = scheduler_.get_hedge_count();
  status.farm = scheduler_.get_statistics();
  status.pull_totals = scheduler_.get_filters().get_pull_totals();
  status.storage_change_sequence = ledger_.storage_change_sequence;
  status.transfer = create_transfer_report(ledger_);
  status.restart = restarts_.get_progress();
  status.run_stop_sequence = ledger_.run_stop_sequence;
  status.counters.other_run_messages += other_run_messages_;
  fill_node_reports(status, now);
  menus_.fill_cluster_status(status);
  const bool lacks_histograms = has_histograms(ledger_.menus.run_menu.menu.version) &&
                                !fill_histogram_totals(histogram_totals_, ledger_.run, status);
  status.menu.conditions_conflict = scheduler_.get_conditions().get_conflict();
  quality_.fill_reports(status);

  // By the reports, whose timeout is longer, so that a short delay does not refuse a start.
  const std::vector<uint16_t> usable = find_nodes_if(status.storage_nodes, is_writable);
  status.has_storage_pair = storage_.get_domains().spans_domains(usable);
  status.unmet_start_conditions = find_unmet_start_conditions(status);
  status.ready = std::ranges::none_of(status.filters, &FilterReport::preparing) &&
                 status.unmet_start_conditions.empty() && pools_.is_settled() &&
                 std::ranges::any_of(status.filters, [&](const FilterReport& filter) {
                   return is_available(filter) && !filter.status.blocked_on;
                 });
  status.settled = !ledger_.is_run_open() && storage_.is_settled(now) &&
                   (!lacks_histograms || now >= histogram_deadline_) &&
                   std::ranges::none_of(status.readouts, [&](const ReadoutReport& readout) {
                     return is_reporting(readout) && readout.status.held_bytes > 0;
                   });
}

void ActiveManager::fill_node_reports(ClusterStatus& status, Time now) const {
  status.trigger = trigger_.get_report(now);
  const EventNumber next_trigger =
      std::max(find_next_trigger(ledger_, trigger_.status), ledger_.first_event + status.triggered);
  // An open run keeps the sources of its start, whatever the cluster file says now.
  const uint16_t source_count = ledger_.is_run_open()
                                    ? std::max(settings_.source_count, ledger_.source_count)
                                    : settings_.source_count;
  status.readouts.reserve(source_count);
  status.filters.reserve(settings_.members.filter_count);
  for (SourceId source = 0; source < source_count; ++source) {
    const Duration lag = measure_fragment_lag(sources_, source, clock_, now);
    status.readouts.push_back({sources_.get_peer(source).get_report(now), ledger_.is_down(source),
                               ledger_.is_masked(source, next_trigger),
                               ledger_.is_run_open() ? lag : 0ns,
                               bottleneck_.get_response_lag(source)});
    describe_failure(ledger_.get_source_failure(source), status.readouts.back());
    status.readouts.back().status.is_source_silent |= sources_.needs_valid_fragment(source);
    bool& is_automatic = status.readouts.back().is_masked_automatically;
    is_automatic = is_automatic && !has_operator_mask(ledger_, source, next_trigger);
  }
  subtract_common_lag(status.readouts, status.counters.load.queue_delay);
  for (uint16_t index = 0; index < settings_.members.filter_count; ++index) {
    const FilterState& filter = scheduler_.get_filters().get_filter(index);
    status.filters.emplace_back(
        FilterReport{filter.get_report(now), filter.is_excluded(Exclusion::kDraining),
                     static_cast<uint64_t>(filter.load.count_events()) + filter.status.guest_count,
                     scheduler_.get_filters().get_decided_count(index)});
    status.filters.back().is_building = filter.load.block_count > 0;
    if (!scheduler_.get_filters().get_pools().is_pooled(index))
      status.filters.back().status.pool.reset();
  }
  for (uint16_t node = 0; node < settings_.get_node_count(Role::kStorage); ++node) {
    status.storage_nodes.push_back(storage_.create_report(node, progress_.mean_event_bytes, now));
  }
  for (const auto [role, index] : settings_.members.retired_nodes) {
    if (role == Role::kFilter) status.filters[index].retired = true;
  }
}

bool ActiveManager::is_hung(NodeId process, Time now) const {
  const auto is_overdue = [](const auto& report) { return report.age >= kReportTimeout; };
  if (process.index >= settings_.get_node_count(process.role)) return false;
  switch (process.role) {
    case Role::kTrigger:
      return is_overdue(trigger_.get_report(now));
    case Role::kReadout:
      return is_overdue(sources_.get_peer(process.index).get_report(now));
    case Role::kFilter:
      return is_overdue(scheduler_.get_filters().get_filter(process.index).get_report(now));
    case Role::kStorage:
      return is_overdue(storage_.create_report(process.index, progress_.mean_event_bytes, now));
    default:
      return false;
  }
}

}  // namespace talvik
