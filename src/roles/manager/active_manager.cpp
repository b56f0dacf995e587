#include "roles/manager/active_manager.h"

#include <algorithm>
#include <utility>

#include "base/log.h"
#include "ledger/decided_ranges.h"
#include "roles/manager/run_control/trigger_reservations.h"
#include "roles/manager/scheduling/filter_message_checks.h"
#include "roles/manager/sources/mask_changes.h"
#include "roles/manager/sources/resync.h"
#include "wire/filter_messages.h"
#include "wire/storage_messages.h"

namespace talvik {
namespace {

// A filter's first report repeats the verdicts of its kept events, which can take many round trips.
// An assignment before its end would give those events a second verdict.
constexpr Duration kMaxListingTime = 2s;
constexpr Duration kCheckInterval = 10ms;
constexpr Duration kStatusInterval = 50ms;
// For storage nodes, while their answers would queue with the reports of the filters.
constexpr Duration kCongestedStatusInterval = 150ms;
// For the trigger and the storage nodes, whose timeouts allow no more.
constexpr Duration kOverloadedStatusInterval = 100ms;
// The trigger records that may be on their way. Each quarter is acknowledged at once.
constexpr uint64_t kRecordWindow = 1 << 15;
// An overloaded manager takes only the records of the events that it will assign within this time.
constexpr Duration kRecordLookahead = 500ms;
constexpr uint64_t kMinLookaheadEvents = 1024;
constexpr Duration kProgressInterval = 1ms;
// A gap this long between checks means that the manager itself was paused.
constexpr Duration kPauseThreshold = 500ms;
// So does a queue in which a message may be this late: no silence is the peer's then.
constexpr Duration kMaxTimeoutAllowance = 1s;
constexpr Duration kMinEpochDuration = 1s;
// The sums of a lost filter never arrive.
constexpr Duration kHistogramTimeout = 3s;

}  // namespace

ActiveManager::ActiveManager(const ManagerSettings& settings, Transport& transport,
                             LogReplica& replica, RunClock& clock, ProcessDirectory& processes,
                             Time now)
    : settings_(settings),
      transport_(transport),
      replica_(replica),
      ledger_(replica.get_state()),
      clock_(clock),
      processes_(processes),
      sources_(settings_, ledger_, now),
      storage_(settings_, transport, replica.get_tail(), now),
      scheduler_(settings, settings_.members.filter_count, transport, ledger_, clock,
                 replica.get_head().epoch),
      pools_(settings_.members, transport, replica.get_head().epoch),
      menus_(settings, ledger_, scheduler_.get_filters(), transport, replica.get_head().epoch, now),
      commands_(settings_, sources_, ledger_, menus_, processes_,
                std::bind_front(&ActiveManager::is_hung, this)),
      recovery_(settings_, ledger_, sources_, commands_.get_unmask_handshake(), now),
      bottleneck_(
          {settings, transport, replica, clock, trigger_, sources_, storage_, scheduler_, quality_},
          now),
      raw_batches_(settings_, ledger_, sources_, missing_events_, transport, now),
      restarts_(settings_, ledger_, processes_, now),
      start_time_(now),
      adoption_end_(now + settings.get_announcement_time() + settings.hedge_timeout / 2),
      check_time_(now),
      commit_time_(now) {
  scheduler_.get_filters().set_racks(settings_.members.filter_racks);
}

void ActiveManager::handle_connect(NodeId peer, Time now) {
  if (peer == kTriggerId) return send_trigger_status(create_status(now), now);
  if (peer.role == Role::kFilter) scheduler_.get_wins().repeat_wins(peer.index, now);
  ManagerStatus status = create_status(now);
  if (peer.role == Role::kReadout) missing_events_.fill_status(peer.index, status);
  transport_.send(peer, status);
}

void ActiveManager::handle_disconnect(NodeId peer, Time /*now*/) {
  if (peer.role == Role::kFilter) listing_filters_.erase(peer.index);
  disks_.handle_disconnect(peer);
  if (peer.role == Role::kTrigger) trigger_.connected = false;
  if (peer.role == Role::kReadout) sources_.handle_disconnect(peer.index);
  if (peer.role == Role::kFilter) scheduler_.handle_disconnect(peer.index);
  if (peer.role == Role::kFilter) pools_.handle_disconnect(peer.index);
  if (peer.role == Role::kFilter) menus_.handle_disconnect(peer.index);
  if (peer.role == Role::kStorage) storage_.handle_disconnect(peer.index);
}

void ActiveManager::update_members(Time now) {
  scheduler_.get_filters().set_size(settings_.members.filter_count);
  scheduler_.get_filters().set_racks(settings_.members.filter_racks);
  pools_.set_members(settings_.members);
  menus_.handle_membership_change();
  storage_.update_members(now);
}

bool ActiveManager::handle_message(const Frame& frame, Time now) {
  receive_delay_.handle_message(now);
  if (frame.type == DiskReport::kType) {
    return dispatch_message<DiskReport>(frame, [&](const DiskReport& report) {
      if (const auto result = disks_.handle_report(frame.peer, report))
        transport_.send(frame.peer, *result);
    });
  }
  switch (frame.peer.role) {
    case Role::kTrigger:
      return handle_trigger_message(frame, now);
    case Role::kReadout:
      is_progress_stale_ = true;
      return dispatch_message<ReadoutStatus>(frame, [&](const auto& status) {
        sources_.handle_status(frame.peer.index, status, now);
        missing_events_.handle_status(frame.peer.index, status);
        if (status.run == ledger_.run) clock_.add_readout_sample(status.run_time, now);
      });
    case Role::kFilter:
      return handle_filter_message(frame, now);
    default:
      return handle_storage_message(frame, now);
  }
}

bool ActiveManager::handle_filter_message(const Frame& frame, Time now) {
  const uint16_t filter = frame.peer.index;
  const auto handle_status = [&](FilterStatus& status) {
    const std::optional<NodeId> peer = status.blocked_on;
    // The filter may have reloaded before this manager.
    if (peer && peer->index >= settings_.get_node_count(peer->role)) status.blocked_on = frame.peer;
    const auto is_unknown = [&](LateSource late) {
      return late.source >= settings_.source_count && late.source != LateSource::kAllSources;
    };
    if (std::ranges::any_of(status.late_sources, is_unknown)) return false;
    if (!scheduler_.get_filters().get_filter(filter).status_time) {
      extend_adoption(now);
      listing_filters_.insert(filter);
    }
    scheduler_.handle_status(filter, std::move(status), now);
    return true;
  };
  const auto handle_end = [&](const ReportEnd& end) {
    const Time send_time = std::clamp(Time(end.manager_time), start_time_, now);
    scheduler_.get_filters().handle_report_end(filter, send_time, now);
    receive_delay_.add_round_trip(now - send_time);
    admission_.add_echo(send_time, now);
    assignments_.add_filter(filter);
    listing_filters_.erase(filter);
  };
  const auto is_open = [this](RunNumber run) {
    return is_current_run(run) && ledger_.is_run_open();
  };
  const auto handle_block = [&](auto& message) {
    if (!is_well_formed(message)) return false;
    if (!is_open(message.run)) return true;
    assignments_.add_message(message);
    scheduler_.handle_message(filter, std::move(message), now);
    return true;
  };
  const auto handle_outcome = [&](OutcomeReport& report) {
    if (!is_open(report.outcome.run)) return true;
    // The filter's file may have other failure domains. Storage separates copies that share one.
    if (!is_well_formed(report, ledger_.source_count)) return false;
    assignments_.add_message(report);
    scheduler_.handle_message(filter, std::move(report), now);
    return true;
  };
  const auto handle_selections = [&](SelectionStatus& status) {
    scheduler_.get_menus().reset_announcement(filter);
    menus_.handle_status(filter, std::move(status));
  };
  const auto handle_description = [this](DescriptionResponse& response) {
    return menus_.handle_description(std::move(response.description));
  };
  const auto handle_contacts = [&](const ReadoutContacts& contacts) {
    const FilterTable& table = scheduler_.get_filters();
    const bool is_unused =
        table.get_filter(filter).exclusions.any() && table.get_usable_slot_count() > 0;
    sources_.handle_contacts(contacts, table.get_responsive_filter_count(), is_unused, now);
  };
  const auto handle_exclusion = [&](const FilterExclusion& exclusion) {
    quality_.restore_exclusion(filter, exclusion, ledger_);
  };
  return dispatch_message<ProgressReport>(frame, handle_block) ||
         dispatch_message<ReportEnd>(frame, handle_end) ||
         dispatch_message<OutcomeReport>(frame, handle_outcome) ||
         dispatch_message<FilterStatus>(frame, handle_status) ||
         dispatch_message<BlockReturn>(frame, handle_block) ||
         dispatch_message<RawReport>(
             frame, std::bind_front(&RawBatchRecorder::handle_report, &raw_batches_)) ||
         dispatch_message<HeldBlock>(frame, handle_block) ||
         dispatch_message<ReadoutContacts>(frame, handle_contacts) ||
         dispatch_message<FilterExclusion>(frame, handle_exclusion) ||
         dispatch_message<SelectionStatus>(frame, handle_selections) ||
         dispatch_message<DescriptionResponse>(frame, handle_description);
}

// A filter lists its blocks with its first status. A new manager waits while those keep arriving,
// because it would otherwise assign their events a second time.
void ActiveManager::extend_adoption(Time now) {
  const bool is_last = ++reporting_filter_count_ == settings_.members.filter_count;
  const Time announced_time = std::max(now, start_time_ + settings_.get_announcement_time());
  adoption_end_ = is_last ? now + kProgressInterval : announced_time + settings_.hedge_timeout / 4;
}

bool ActiveManager::handle_storage_message(const Frame& frame, Time now) {
  const uint16_t node = frame.peer.index;
  const auto handle_totals = [this](HistogramTotals& totals) {
    if (totals.run == ledger_.run &&
        (histogram_totals_.run != totals.run ||
         histogram_totals_.coverage.get_total() < totals.coverage.get_total())) {
      histogram_totals_ = std::move(totals);
    }
  };
  return dispatch_message<HistogramTotals>(frame, handle_totals) ||
         dispatch_message<StorageStatus>(
             frame,
             [&](const auto& status) { return storage_.handle_status(node, status, now); }) ||
         dispatch_message<RelocationRequest>(
             frame, [&](auto& request) { storage_.handle_request(node, std::move(request)); });
}

bool ActiveManager::handle_trigger_message(const Frame& frame, Time now) {
  is_progress_stale_ = true;
  const auto handle_records = [&](TriggerRecords& records) {
    if (records.span && !records.span->is_valid()) return false;
    if (records.span) received_end_ = records.span->events.end;
    if (is_current_run(records.run)) {
      if (records.span) recovery_.handle_triggers(*records.span);
      clock_.handle_records(std::move(records), ledger_.decided_below, now);
    }
    if (received_end_ >= acknowledged_end_ + kRecordWindow / 4)
      send_trigger_status(create_status(now), now);
    return true;
  };
  const auto handle_status = [&](TriggerStatus& status) {
    if (status.echoed_send_time)
      admission_.add_trigger_echo(std::max(Time(*status.echoed_send_time), start_time_), now);
    if (!is_current_run(status.run)) return;
    clock_.handle_status(status, now);
    trigger_.update(std::move(status), now);
  };
  return dispatch_message<TriggerRecords>(frame, handle_records) ||
         dispatch_message<TriggerStatus>(frame, handle_status);
}

bool ActiveManager::is_current_run(RunNumber run) {
  if (run != ledger_.run) ++other_run_messages_;
  return run == ledger_.run;
}

void ActiveManager::handle_commit(const LedgerEntry& entry, Time now) {
  commit_time_ = now;
  missing_events_.handle_commit(entry);
  assignments_.add_events(scheduler_.get_next_event());
  if (entry.previous_commit_time) has_untimed_outcomes_ = false;
  for (const LedgerRecord& record : entry.records) {
    for_each_range(record, [&](RunNumber /*run*/, EventInterval events, uint16_t filter) {
      has_untimed_outcomes_ = true;
      const Duration latency = clock_.get_event_age(events.first, now);
      latency_ = {latency_.sum + latency, std::max(latency_.max, latency), latency_.count + 1};
      scheduler_.get_filters().add_decided_events(filter, events.count_events());
    });
    if (std::holds_alternative<RunStateChange>(record))
      histogram_deadline_ = now + kHistogramTimeout;
    if (std::holds_alternative<RunStart>(record)) {
      trigger_.status = {};
      assignments_.start_run();
    }
    if (const auto* notice = std::get_if<Notice>(&record);
        notice != nullptr && notice->kind == Notice::kRecovery) {
      spdlog::info("{}: {}", notice->code, notice->message);
    }
  }
  clock_.release_below(ledger_.decided_below);
  scheduler_.handle_commit(entry, now);
  quality_.handle_commit(entry);
  recovery_.handle_commit(entry, now);
  raw_batches_.handle_commit(entry, now);
  restarts_.handle_commit(entry, now);
  storage_.stream_entries();
  menus_.update(now);
  commands_.handle_commit(now);
  update_progress(now);
  // The trigger waits for these commits, and not for the next periodic status.
  if (std::ranges::any_of(entry.records, is_awaited_by_trigger)) {
    send_trigger_status(create_status(now), now);
  }
  broadcast_status(now);
}

void ActiveManager::update_progress(Time now) {
  clock_.update_fired_end(now);
  sources_.set_fired_end(std::max(clock_.get_fired_end(), ledger_.decided_below));
  progress_ = sources_.get_progress(scheduler_.get_fresh_event(), trigger_.status, now);
  scheduler_.set_source_position(progress_.resolved_below, progress_.resolved_time);
  const EventNumber storable_below = storage_.get_storable_below(progress_.mean_event_bytes, now);
  bottleneck_.set_storage_full(storable_below < progress_.available_below);
  progress_.available_below = std::min(progress_.available_below, storable_below);
  progress_time_ = now;
  is_progress_stale_ = false;
}

Time ActiveManager::advance(Time now) {
  if (now >= check_time_ + kCheckInterval) run_periodic_checks(now);
  FilterStatusSender& status_sender = scheduler_.get_status_sender();
  Time deadline = std::min(check_time_ + kCheckInterval, status_sender.send_due_statuses(now));
  is_adopting_ =
      is_adopting_ && now - receive_delay_.get_delay() <
                          adoption_end_ + (listing_filters_.empty() ? 0ns : kMaxListingTime);
  if (ledger_.is_run_open() && !is_adopting_) {
    const auto get_update_time = [&] {
      return std::max(is_progress_stale_ ? now : clock_.get_next_firing_time(),
                      progress_time_ + kProgressInterval);
    };
    if (now >= get_update_time()) update_progress(now);
    deadline = std::min(
        {deadline, get_update_time(),
         scheduler_.assign_blocks(progress_.available_below, progress_.mean_event_bytes, now)});
  }
  if (replica_.is_writable() && (replica_.is_entry_due(now) || commands_.has_pending_command()) &&
      now >= entry_check_time_ + kProgressInterval) {
    write_entry(now);
  }
  return deadline;
}

void ActiveManager::run_periodic_checks(Time now) {
  const Duration interval = now - std::exchange(check_time_, now);
  admission_.update_state(bottleneck_.get_manager_utilization(),
                          clock_.get_oldest_event_age(now) > settings_.latency_limit, now);
  replica_.set_queue_allowance(admission_.get_allowance(), admission_.get_interval_factor());
  if (interval > kPauseThreshold || admission_.get_allowance() > kMaxTimeoutAllowance) {
    sources_.restart_timeouts(now);
    storage_.restart_timeouts(now);
  }
  menus_.update(now);
  sources_.update_times(trigger_, now);
  // After a late check, the silence of the other nodes may be this process's own delay.
  if (interval > 3 * kCheckInterval) listening_time_ = now;
  if (const auto round_trip = receive_delay_.update_delay(interval - kCheckInterval, now)) {
    scheduler_.get_filters().get_model().add_round_trip(*round_trip, now);
  }
  // No other filter would do better with a node that the manager cannot hear either.
  const auto is_responsive = [&](NodeId node) {
    return node.role == Role::kReadout ? sources_.is_responsive(node.index, now)
                                       : !storage_.is_congested(now);
  };
  if (ledger_.is_run_open() && !is_adopting_ &&
      !sources_.is_in_contact(progress_.slowest_source, trigger_.status, now))
    scheduler_.handle_source_outage(now);
  storage_.update_absence(now);
  scheduler_.set_storage_absent(storage_.is_absent());
  scheduler_.check_attempts(is_responsive, receive_delay_.get_delay(), now);
  scheduler_.update_pressure(trigger_.status.busy_cause.has_value(),
                             sources_.is_any_buffer_nearly_full(),
                             storage_.get_storable_below(progress_.mean_event_bytes, now), now);
  bottleneck_.update_bottleneck(now);
  scheduler_.get_filters().get_model().add_readout_load(bottleneck_.get_readout_utilization(),
                                                        ledger_.source_count, interval);
  // An excluded filter that is the first to report is not the last one left.
  if (!is_adopting_) quality_.update_exclusions(scheduler_.find_assignment_start(now), now);
  if (!is_adopting_) pools_.send_layouts(scheduler_.get_filters());
  quality_.send_exclusions({replica_.get_head().epoch, ledger_.run, ledger_.position.sequence},
                           transport_);
  if (now >= latency_time_ + 1s) {
    latency_time_ = now;
    previous_latency_ = std::exchange(latency_, {});
  }
  advance_restart(now);
  is_progress_stale_ = true;
  broadcast_status(now);
}

void ActiveManager::advance_restart(Time now) {
  processes_.query_etcd_members(now);
  if (!is_adopting_ && restarts_.is_due(now)) {
    ClusterStatus status{
        .run = ledger_.run, .state = ledger_.state, .first_event = ledger_.first_event};
    fill_cluster_status(status, now);
    restarts_.advance(status, now);
  }
  for (const SourceId source : restarts_.list_restarting_sources())
    sources_.restart_timeout(source, now);
  const std::vector<NodeId>& drained_nodes = restarts_.get_drained_nodes();
  if (drained_nodes == drained_nodes_) return;
  const auto set_drained = [this](NodeId node, bool is_drained) {
    if (node.role == Role::kStorage) return storage_.set_drained(node.index, is_drained);
    scheduler_.get_filters().set_excluded(node.index, Exclusion::kRestarting, is_drained);
  };
  for (const NodeId node : std::exchange(drained_nodes_, drained_nodes)) set_drained(node, false);
  for (const NodeId node : drained_nodes) set_drained(node, true);
}

bool ActiveManager::is_isolated(Time now) const {
  const Duration timeout = 3 * settings_.get_failover_timeout() / 2;
  if (now < start_time_ + kMinEpochDuration || now < listening_time_ + timeout) return false;
  return now > receive_delay_.get_message_time() + timeout;
}

// Every record is checked against the committed state only, so records that could invalidate each
// other go in separate entries.
void ActiveManager::write_entry(Time now) {
  entry_check_time_ = now;
  LedgerEntry entry;
  std::vector<LedgerRecord>& records = entry.records;
  if (!commands_.collect_records(trigger_.status, records, now) &&
      !collect_trigger_claim(ledger_, trigger_.status, records) &&
      !prescales_.collect_change(records, now)) {
    const Duration run_time = clock_.get_lower_bound(now).value_or(trigger_.status.totals.end_time);
    sources_.collect_records(trigger_.status, records, now);
    if (records.empty()) recovery_.collect_step(trigger_.status, run_time, records, now);
    if (records.empty())
      scheduler_.collect_outcomes(records, get_durable_end(ledger_, trigger_.status), now);
    raw_batches_.collect_records(records);
    // The entry that stops the run must carry the commit time of its last outcomes, if it can.
    const bool may_stop = (clock_.get_upper_bound(commit_time_) || !trigger_.status.run_time) &&
                          raw_batches_.may_stop_run(now);
    collect_trigger_records(ledger_, trigger_.status, may_stop, records);
    recovery_.collect_reset(trigger_.status, run_time, records);
    disks_.collect_records(records);
    restarts_.collect_records(records);
    storage_.collect_records(records, now);
  }
  clock_.get_timeline().collect_records(ledger_, clock_.get_lower_bound(now), records, now);
  scheduler_.get_timer().collect_records(records, now);
  if (ledger_.is_run_open()) entry.previous_commit_time = clock_.get_upper_bound(commit_time_);
  if (records.empty() && !(has_untimed_outcomes_ && entry.previous_commit_time)) return;
  replica_.write_entry(std::move(entry), storage_.get_trim_sequence(), now);
}

ManagerStatus ActiveManager::create_status(Time now) const {
  const EventNumber fired_end = clock_.get_fired_end();
  return {.epoch = replica_.get_head().epoch,
          .position = ledger_.position,
          .send_time = now.time_since_epoch(),
          .run = ledger_.run,
          .state = ledger_.state,
          .source_count = ledger_.source_count,
          .run_duration = ledger_.run_duration,
          .run_time = clock_.get_lower_bound(now),
          .decided_below = ledger_.decided_below,
          .released = storage_.is_absent() ? ledger_.get_latest_release_state()
                                           : ledger_.get_release_state(),
          .down_sources = ledger_.down_sources,
          .masked_sources = list_open_masks(ledger_, find_next_trigger(ledger_, trigger_.status)),
          .unneeded_sources = list_unneeded_sources(ledger_),
          .serving_sources = sources_.list_serving_sources(now),
          .probed_sources = sources_.get_probed_sources(),
          .writable_storage = storage_.get_writable_nodes(now),
          .bottleneck = bottleneck_.get_bottleneck(),
          .last_retired_run = ledger_.last_retired_run,
          .fired_end = fired_end,
          .last_stamp = clock_.get_last_stamp(),
          .is_held_for_resync = find_counter_origin(ledger_, trigger_.status) == fired_end,
          .ledger_id = ledger_.ledger_id,
          .is_count_final = is_count_final(ledger_),
          .run_id = ledger_.trigger.run_id,
          .cluster_version = ledger_.version,
          .closed_block_count = ledger_.luminosity.luminosity_block,
          .is_outage = bottleneck_.is_outage(),
          .is_storage_absent = storage_.is_absent()};
}

uint64_t ActiveManager::get_record_credit() const {
  if (!admission_.is_overloaded()) return kRecordWindow;
  const auto event_count =
      static_cast<uint64_t>(admission_.count_admitted_events(kRecordLookahead));
  const EventNumber end = scheduler_.get_next_event() + std::max(event_count, kMinLookaheadEvents);
  return std::min(EventInterval{received_end_, end}.count_events(), kRecordWindow);
}

void ActiveManager::send_trigger_status(ManagerStatus status, Time now) {
  clock_.get_timeline().fill_control(ledger_, status.run_time,
                                     status.trigger.emplace(create_trigger_control(ledger_)), now);
  // The last report of a process may be committed after its end, as after a pause of this one.
  if (trigger_.connected && holds_reservation(ledger_, trigger_.status))
    announced_end_ = ledger_.reservation.issued_end;
  status.trigger->announced_end = announced_end_;
  status.trigger->confirmed_age = now - replica_.get_confirmation_time();
  status.trigger->outage = bottleneck_.get_trigger_outage(now);
  if (is_overloaded()) status.released.limit_gaps(0);
  status.trigger->received_end = acknowledged_end_ = received_end_;
  status.trigger->record_credit = get_record_credit();
  recovery_.fill_control(*status.trigger);
  storage_.set_unsaved_raw_bytes(raw_batches_.count_unsaved_bytes());
  status.trigger->storage_limit = storage_.get_trigger_limit(
      progress_.mean_event_bytes, clock_.get_event_age(ledger_.decided_below, now), now);
  status.assigned_end =
      assignments_.get_assigned_end(ledger_.reservation.issued_end, settings_.members.filter_count);
  transport_.send(kTriggerId, status);
}

// Every node gets the status when the state changes, and otherwise in turn.
void ActiveManager::broadcast_status(Time now) {
  ManagerStatus status = create_status(now);
  clock_.release_overtaking_events(status.released);
  Bytes state;
  Encoder encoder(state);
  encoder.write(status.run);
  encoder.write(status.state);
  encoder.write(status.is_count_final);
  encoder.write(status.down_sources);
  encoder.write(status.masked_sources);
  encoder.write(status.writable_storage);
  encoder.write(status.is_storage_absent);
  const bool has_changed = state != broadcast_state_;
  sources_.send_due_statuses(transport_, status, missing_events_, has_changed, now);
  const std::pair filter_sources(status.serving_sources, status.probed_sources);
  scheduler_.get_status_sender().set_status(
      status, std::exchange(filter_sources_, filter_sources) != filter_sources || has_changed,
      settings_.members.filter_count);
  const Duration interval =
      admission_.is_overloaded() ? kOverloadedStatusInterval : kStatusInterval;
  if (!has_changed && now < broadcast_time_ + interval) return;
  broadcast_state_ = std::move(state);
  broadcast_time_ = now;

  send_trigger_status(status, now);
  const bool is_congested = scheduler_.get_filters().get_model().get_report_delay() > 0ns;
  if (!has_changed && is_congested && now < storage_status_time_ + kCongestedStatusInterval) return;
  storage_status_time_ = now;
  status.released.limit_gaps(0);
  status.assigned_end = scheduler_.get_next_event();
  const std::vector<uint64_t> reserves =
      storage_.list_repair_reserves(progress_.mean_event_bytes, status.fired_end, now);
  for (NodeId id{Role::kStorage}; id.index < settings_.get_node_count(id.role); ++id.index) {
    if (id.index < reserves.size()) status.repair_reserve_bytes = reserves[id.index];
    transport_.send(id, status);
  }
}

}  // namespace talvik
