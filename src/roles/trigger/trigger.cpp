#include "roles/trigger/trigger.h"

#include "base/assert.h"
#include "base/log.h"
#include "format/time_accounting.h"
#include "roles/common/outage.h"

namespace talvik {
namespace {

constexpr Duration kFirstReadingTimeout = 500ms;
constexpr Duration kMaxFirstReadingLag = 20ms;
constexpr Duration kStandbyInterval = 100ms;
constexpr Duration kHealthInterval = 1s;
constexpr Duration kHeartbeatPollInterval = 1ms;
constexpr EventNumber kMaxMessageEvents = 65536;
// Outcomes wait for the sync of their triggers. So a chunk of hardware triggers closes before
// `trigger.tick` has passed, once it has enough events to outweigh its header.
constexpr Duration kMinFlushInterval = 5ms;
constexpr uint64_t kMinEarlyFlushEventCount = 256;
// The share of a buffer that the generator may fire ahead while the readouts catch up.
constexpr uint64_t kCatchUpMarginDivisor = 4;

}  // namespace

Trigger::Trigger(const TriggerSettings& settings, uint64_t incarnation, Transport& transport,
                 DiskQueue& disk, TriggerDevice& device)
    : settings_(settings),
      incarnation_(incarnation),
      transport_(transport),
      device_(device),
      manager_(transport, settings.ledger_id),
      binding_(disk, settings.ledger_id != 0),
      broadcaster_(settings_, transport, triggers_, device.is_software()),
      recorder_(disk,
                [this](const TriggerChunk& chunk, Time now) {
                  const bool is_contiguous = run_.record.add_chunk(chunk);
                  TALVIK_ASSERT(is_contiguous, "the record of run={} has a gap before event={}",
                                chunk.run, chunk.interval.first_event);
                  run_.has_record_ended = chunk.ends_run;
                  send_status(now);
                }),
      remover_(disk) {}

void Trigger::handle_connect(NodeId peer, Time now) {
  manager_.handle_connect(peer);
  if (peer.role == Role::kManager) connected_managers_.insert(peer);
  if (peer.role != Role::kReadout) return;
  if (is_driving()) update_progress(now);
  if (broadcaster_.get_resync_count()) request_announcements(peer.index);
  evidence_.handle_connect(peer.index);
  broadcaster_.handle_connect(peer.index);
}

void Trigger::handle_disconnect(NodeId peer, Time /*now*/) {
  manager_.handle_disconnect(peer);
  connected_managers_.erase(peer);
  if (peer.role != Role::kReadout) return;
  evidence_.handle_disconnect(peer.index);
  broadcaster_.handle_disconnect(peer.index);
}

bool Trigger::handle_message(const Frame& frame, Time now) {
  if (frame.peer.role == Role::kManager) {
    if (manager_.handle_witness_request(frame)) return true;
    if (frame.type == ManagerWait::kType) {
      return dispatch_message<ManagerWait>(frame, [&](const ManagerWait& wait) {
        if (frame.peer == manager_.get_manager()) run_.cause_finder.handle_wait(wait.cause, now);
      });
    }
    return dispatch_message<ManagerStatus>(frame, [&](const ManagerStatus& status) {
      if (status.trigger) handle_manager_status(frame.peer, status, now);
      return status.trigger.has_value();
    });
  }
  return handle_readout_message(frame, now);
}

bool Trigger::handle_readout_message(const Frame& frame, Time now) {
  if (frame.type == TriggerBatch::kType) {
    return dispatch_message<TriggerBatch>(frame, [&](const TriggerBatch& batch) {
      return batch.run != run_.number || run_.announcements.add_announcement(batch);
    });
  }
  if (frame.type == FragmentEvidence::kType) {
    return dispatch_message<FragmentEvidence>(frame, [&](FragmentEvidence& evidence) {
      evidence_.handle_evidence(frame.peer.index, std::move(evidence));
    });
  }
  return dispatch_message<TriggerCredit>(frame, [&](const TriggerCredit& credit) {
    if (credit.run == run_.number) {
      run_.previous_clock.add_sample(credit.run_time, now);
      broadcaster_.handle_credit(frame.peer.index, credit, now);
      run_.cause_finder.handle_credit(now);
    } else {
      ++counters_.other_run_messages;
    }
  });
}

Time Trigger::advance(Time now) {
  if (!process_start_time_) process_start_time_ = now;
  if (now >= health_time_) {
    health_time_ = now + kHealthInterval;
    health_error_ = device_.check_health(now);
  }
  if (now >= poll_time_) {
    poll_time_ = now + settings_.tick;
    if (is_driving()) poll_device(now);
  }
  recorder_.advance(now);
  return std::min(poll_time_, broadcaster_.send_triggers(now));
}

bool Trigger::is_driving() const {
  return run_.driver && !run_.is_replaced && manager_.get_status().state != RunState::kStopped;
}

void Trigger::handle_manager_status(NodeId peer, const ManagerStatus& status, Time now) {
  const RunState previous_state = manager_.get_status().state;
  const bool had_manager = manager_.get_status().trigger.has_value();
  const ManagerFollower::Result result = manager_.handle_status(peer, status, now);
  if (result == ManagerFollower::kStale) return;
  binding_.handle_status(status, now);
  remover_.remove_records(status.last_retired_run, now);
  if (status.run > run_.number) {
    open_run(status);
    run_.has_seen_start = had_manager && run_.previous_incarnation == 0;
  }
  reopen_run_if_outdated(status);
  const TriggerControl& control = get_control();
  if (control.storage_limit) run_.storage_limit = *control.storage_limit;
  run_.start_age.add_sample(control.start_age, now);
  run_.is_start_age_measured |= control.has_seen_start;
  run_.previous_clock.add_sample(status.run_time, now);
  if (control.incarnation == incarnation_ && run_.is_read) {
    run_.record.release_committed(control);
    recorder_.start_repair();
    // A readout may yet tell a restarted manager when the run was started.
    const bool awaits_witness =
        is_start_unmeasured() && run_.start_age.get_run_time(now) < kRunStartTimeout;
    if (!run_.driver && !awaits_witness && !recorder_.needs_repair()) create_driver(now);
  } else if (run_.driver && !std::exchange(run_.is_replaced, true)) {
    spdlog::error("another trigger process has taken over run={}", run_.number);
  }
  if (status.state != previous_state) poll_time_ = now;
  if (result == ManagerFollower::kNewManager) run_.delivered_end = 0;
  broadcaster_.exclude_sources(status);
  evidence_.exclude_sources(status);
  evidence_.update_resync(get_control().state);
  triggers_.release_below(status.decided_below);
  triggers_.release_overtaking_events(status.released);
  send_status(now);
  if (is_driving()) {
    update_progress(now);
  } else {
    broadcaster_.close_run();
  }
}

void Trigger::open_run(const ManagerStatus& status) {
  const TriggerControl& control = get_control();
  Run run{status.run,
          control.incarnation,
          SyncedRecord(control),
          control,
          RunTotals(control.luminosity),
          AnnouncementRecovery(control.next_block.first_event, control.incarnation != 0)};
  for (const TriggerProgress& block : control.pending_blocks.list_blocks()) {
    run.totals.add_interval(block.interval, block.ends_luminosity_block);
  }
  if (status.run == run_.number) run.previous_clock = run_.previous_clock;
  run_ = std::move(run);
  triggers_ = TriggerWindow(control.next_block.first_event);
  run_.type_credits = {settings_.types, control.next_block.first_event};
  broadcaster_.close_run();
  evidence_.open_run(status.run);
  recorder_.open_run(
      {status.run, control.pending_blocks, control.incarnation, incarnation_, control.state.run_id},
      [this](const auto& record, Time now) { restore_run(record, now); });
}

// Until this process holds the reservation, the claim or the progress of an earlier one
// can still be committed, and the record on disk may lack either.
void Trigger::reopen_run_if_outdated(const ManagerStatus& status) {
  const TriggerControl& control = get_control();
  if (run_.driver || control.incarnation == incarnation_) return;
  if (control.incarnation == run_.previous_incarnation &&
      control.pending_blocks.open.get_end() == run_.origin.pending_blocks.open.get_end()) {
    return;
  }
  open_run(status);
}

void Trigger::restore_run(const RecoveredRecord& record, Time now) {
  run_.is_record_missing = record.is_missing;
  const TriggerProgress& committed = run_.origin.pending_blocks.open;
  run_.has_record_ended =
      committed.ends_run || std::ranges::any_of(record.chunks, &TriggerChunk::ends_run);
  run_.record.adopt_progress(committed);
  for (const TriggerChunk& chunk : record.chunks) {
    if (!run_.record.add_chunk(chunk)) continue;
    run_.record.adopt_progress(committed);
    add_span(create_span(chunk, chunk.interval.first_event));
    if (get_start_position(chunk.interval) >= committed.get_end()) {
      run_.totals.add_interval(chunk.interval, chunk.ends_luminosity_block);
    }
  }
  run_.is_read = true;
  send_status(now);
}

// True if all managers and readouts have restarted before the record began.
bool Trigger::is_start_unmeasured() const {
  return !run_.is_start_age_measured && run_.record.get_open_block().end_time == 0ns;
}

void Trigger::create_driver(Time now) {
  const SyncedRecord& record = run_.record;
  run_.has_record_ended &= record.get_open_block().end_event >= get_control().issued_end;
  const TriggerInterval& totals = run_.totals.get_totals();
  const Duration inactive_time = totals.paused_time + sum_dead_times(totals.dead_times);
  run_.classified_totals = run_.totals;
  run_.classifier = PauseClassifier(record.get_corrections(), device_.is_software());
  run_.type_credits.set_dead_times(record.get_corrections().type_dead_times);
  const auto append_chunk = [this](MeasuredChunk measured) {
    // Dead time that is about to become paused time would make the reported totals fall.
    if (manager_.get_status().state == RunState::kRunning &&
        get_start_position(measured.chunk.interval) ==
            get_end_position(run_.totals.get_totals(), false)) {
      run_.totals.add_interval(measured.chunk.interval, measured.chunk.ends_luminosity_block);
    }
    run_.classifier.add_chunk(std::move(measured));
  };
  const uint64_t vetoed_count = totals.vetoed_count + record.get_corrections().paused_vetoed_count;
  DeviceDriver::Origin origin{
      ChunkBuilder(run_.number, record.get_open_block(), vetoed_count, inactive_time,
                   {[this](TriggerSpan span) { add_span(std::move(span)); }, append_chunk,
                    std::bind_front(&TypeCredits::add_reading, &run_.type_credits)}),
      transition_sequence_, record.ends_in_pause(), run_.has_record_ended,
      record.get_corrections()};
  for (const auto& [cause, duration] : totals.dead_times) {
    if (cause == BusyCause::kUnmeasured) origin.unmeasured_time += duration;
  }
  run_.driver = device_.is_software()
                    ? create_software_driver(settings_, device_, std::move(origin), now)
                    : create_hardware_driver(settings_, device_, evidence_, std::move(origin),
                                             run_.previous_incarnation == 0, now);
  // `talvik restore-log` stops the run, and its ledger can lack the count of sent triggers.
  if (run_.previous_incarnation != 0 && manager_.get_status().state != RunState::kDraining)
    broadcaster_.mark_unsent(run_.origin.announced_end);
  run_.cause_finder.begin_run(run_.previous_incarnation != 0 || get_start_time(now) > 0ns,
                              get_control().outage, now);
  poll_time_ = now;
}

void Trigger::add_span(TriggerSpan span) {
  run_.announcements.add_span(std::move(span));
  take_spans();
}

void Trigger::take_spans() {
  for (TriggerSpan& span : run_.announcements.take_spans(manager_.get_status().released)) {
    run_.type_credits.add_span(span);
    triggers_.add_span(std::move(span));
  }
}

// It must precede the query, so that a readout's credit shows that its answer is complete.
void Trigger::request_announcements(SourceId source) {
  if (const std::optional<EventNumber> first_event = run_.announcements.get_first_needed_event())
    transport_.send({Role::kReadout, source}, AnnouncementRequest{run_.number, *first_event});
}

// A software trigger fires only when it is announced, so one that no readout got is replaced. That
// would discard the fragment of a down readout that did get it, and to omit it would lose all other
// sources. So it waits for that readout, unless the run continues or ends without the readout and
// no earlier event is undecided. Returns the readout for which it waits.
std::optional<SourceId> Trigger::recover_announcements() {
  AnnouncementRecovery& announcements = run_.announcements;
  const std::optional<SourceId> source = broadcaster_.find_unanswered_source();
  if (!source || !device_.is_software()) {
    announcements.finish_waiting(device_.is_software() ? 0 : UINT64_MAX);
    return std::nullopt;
  }
  const ManagerStatus& status = manager_.get_status();
  const EventNumber first_requested_event = broadcaster_.find_first_requested_event();
  const EventNumber unknown_event =
      announcements.accept_known_events(first_requested_event, status.released);
  const bool is_dispensable = broadcaster_.is_masked(*source) ||
                              status.state >= RunState::kDraining || run_.driver->is_finished();
  if (!is_dispensable || status.decided_below < unknown_event) return source;
  announcements.finish_waiting(first_requested_event);
  return std::nullopt;
}

void Trigger::poll_device(Time now) {
  DeviceDriver& driver = *run_.driver;
  const ManagerStatus& status = manager_.get_status();
  const TriggerState& state = get_control().state;
  const bool has_queried = broadcaster_.get_resync_count() == state.resync_count;
  Broadcaster::Limit credit = broadcaster_.get_limit();
  std::optional<SourceId> awaited_source = broadcaster_.find_awaited_source();
  if (has_queried && !awaited_source && run_.announcements.get_first_needed_event())
    awaited_source = recover_announcements();
  take_spans();
  // No trigger after a lost record can be announced yet, so even a masked readout ends the credit.
  if (awaited_source && run_.announcements.has_pending_spans())
    credit = {std::nullopt, awaited_source};
  const auto hold = broadcaster_.check_readouts(now);
  if (!hold && broadcaster_.is_awaiting_heartbeat()) {
    poll_time_ = now + kHeartbeatPollInterval;
    return;
  }
  BusyCause cause = run_.cause_finder.find_cause(
      {.manager = manager_,
       .credit = credit,
       .hold = hold,
       .tick = settings_.tick,
       .is_resyncing =
           state.is_resync_requested || (!has_queried && broadcaster_.get_resync_count()),
       .hardware_silence = device_.is_software() ? 0ns : now - driver.get_reading_time(),
       .sync_time = recorder_.get_wait_time(now),
       .is_link_suspect = broadcaster_.is_link_suspect()},
      now);
  std::optional<EventNumber> limit;
  if (has_queried && credit.end_event)
    limit = extend_limit(delay_limit(*credit.end_event, now), now);
  if (limit) limit = apply_hold(hold, *limit, now);
  const StorageLimit& storage = run_.storage_limit;
  const bool is_storage_limited = limit > storage.end_event;
  if (is_storage_limited) {
    limit = storage.end_event;
    if (storage.cause && cause == status.bottleneck) cause = *storage.cause;
  }
  const EventNumber confirmed_limit = await_confirmation(limit.value_or(0), now);
  if (limit) limit = confirmed_limit;

  if (!settings_.types.empty()) {
    run_.type_credits.check_overruns(status.decided_below, now);
    const Duration counted_time(driver.get_counters().time_ns);
    run_.type_credits.grant_credits(
        device_, std::min(status.decided_below, broadcaster_.get_released_below()),
        device_.is_software() ? counted_time : driver.get_run_time(now).value_or(counted_time),
        now);
  }

  const bool had_clock = driver.get_run_time(now).has_value();
  const bool had_final_count = driver.get_final_count().has_value();
  const DeviceDriver::Conditions conditions{status,
                                            get_control(),
                                            limit,
                                            cause,
                                            now - manager_.get_status_time(),
                                            get_start_time(now),
                                            run_.previous_clock.get_run_time(now),
                                            run_.is_start_age_measured,
                                            is_storage_limited && storage.cause,
                                            hold.has_value(),
                                            hold && hold->needs_final_count};
  poll_time_ = now + driver.poll_device(conditions, now);
  broadcaster_.confirm_hold(driver.has_stopped_firing() ? driver.get_next_event()
                                                        : driver.get_final_count());
  const bool is_chunk_large = driver.get_next_event() - flushed_end_ >= kMinEarlyFlushEventCount;
  const Duration flush_interval =
      is_chunk_large ? std::min(kMinFlushInterval, settings_.tick) : settings_.tick;
  if (device_.is_software() || now >= flush_time_ + flush_interval) {
    flush_time_ = now;
    flushed_end_ = driver.get_next_event();
    driver.flush_chunk();
  }
  if (const std::optional<Duration> run_time = driver.get_run_time(now); run_time && !had_clock) {
    run_.first_clock_time = now;
    if (is_start_unmeasured()) run_.classifier.set_unmeasured_end(*run_time);
    // An event that a lost record lacks does not date the failure.
    const Duration recovery_end =
        run_.is_record_missing ? 0ns : *run_time - (now - *process_start_time_) + kCreditTimeout;
    run_.classifier.set_unobserved_intervals(
        run_.cause_finder.find_unobserved_intervals(*run_time, now), recovery_end);
  }
  record_chunks(driver.find_pauses(conditions, now), cause);
  const bool is_busy =
      status.state == RunState::kRunning && !driver.is_finished() && had_clock &&
      (driver.needs_credit() ||
       (driver.get_next_event() >= limit.value_or(0) &&
        triggers_.find_unfired_event(*driver.get_run_time(now)) >= limit.value_or(0)));
  run_.busy_cause = is_busy ? std::optional(cause) : std::nullopt;
  update_progress(now);
  if (!had_final_count && driver.get_final_count()) send_status(now);
  if (now >= standby_time_) send_clock_to_standbys(now);
  // A source needs the run clock to extend the stamps of a run that starts late.
  const bool starts_late = !had_clock && driver.get_run_time(now) && get_start_time(now) > 0ns;
  if (driver.get_resync_count() == state.resync_count && (!has_queried || starts_late)) {
    for (SourceId source = 0; source < settings_.source_count; ++source)
      request_announcements(source);
    broadcaster_.query_readouts(status.ledger_id, run_.number, state, now);
  }
}

// The clock starts when every node is ready, unless the start times out or the trigger restarts in
// it. Then it counts from the commit of the start, and the whole delay is dead time.
Duration Trigger::get_start_time(Time now) const {
  const Duration start_age = run_.start_age.get_run_time(now).value_or(0ns);
  return run_.has_seen_start && start_age < kRunStartTimeout ? 0ns : start_age;
}

EventNumber Trigger::delay_limit(EventNumber limit, Time now) {
  auto& delayed = run_.delayed_limits;
  delayed.emplace_back(now, limit);
  while (delayed.size() > 1 && delayed[1].first + settings_.busy_delay <= now) delayed.pop_front();
  return std::min(limit, delayed.front().second);
}

// Credit assumes the maximum fragment size, and grows as smaller fragments arrive. Software
// triggers that wait for a commit bring none, so they are not charged to it, up to what the buffers
// would hold. No buffer can overflow: they are announced only within each readout's credit.
EventNumber Trigger::extend_limit(EventNumber credit_limit, Time now) {
  const EventNumber issued_end = get_control().issued_end;
  const EventNumber recorded_end = run_.record.get_open_block().end_event;
  if (!device_.is_software()) return credit_limit;
  // After an outage, its triggers stay uncharged until the readouts have caught up with them.
  const uint64_t margin = settings_.buffer_event_count / kCatchUpMarginDivisor;
  uint64_t waiting_count = EventInterval{issued_end, recorded_end}.count_events();
  uint64_t& outage_count = run_.outage_count;
  outage_count =
      std::min(outage_count, EventInterval{credit_limit, recorded_end + margin}.count_events());
  if (is_outage(manager_, now)) outage_count = std::max(outage_count, waiting_count);
  outage_count =
      outage_count > margin ? std::min(outage_count, settings_.extension_event_count) : 0;
  waiting_count = std::max(waiting_count, outage_count);
  if (waiting_count > 0) {
    const EventNumber buffer_end =
        recorded_end - manager_.get_status().released.count_unreleased_below(recorded_end) +
        settings_.buffer_event_count + (outage_count > 0 ? settings_.extension_event_count : 0);
    run_.extended_limit =
        std::max(run_.extended_limit, std::min(credit_limit + waiting_count, buffer_end));
  }
  return std::max(credit_limit, run_.extended_limit);
}

// Only the device's limit is lowered. The readouts honour all credit that they have granted, so the
// triggers that fire until it takes effect are safe.
EventNumber Trigger::apply_hold(const std::optional<Broadcaster::Hold>& hold, EventNumber limit,
                                Time now) {
  if (!hold || !hold->test_limit || manager_.get_status().state != RunState::kRunning) {
    run_.test_triggers.restart_interval(now);
    return hold ? 0 : limit;
  }
  const EventNumber next_event = run_.driver->get_next_event();
  const auto answers_last_trigger = [&](SourceId source) {
    return source >= settings_.answered_types.size() ||
           settings_.answered_types[source].contains(
               get_trigger_type(triggers_.get_types({next_event - 1, 1}), 0));
  };
  if (std::ranges::none_of(hold->failed_sources, answers_last_trigger))
    run_.test_triggers.ignore_last_trigger(next_event);
  const bool has_other_sources = broadcaster_.get_limit().source.has_value();
  return run_.test_triggers.update_limit(
      next_event, has_other_sources ? std::min(limit, *hold->test_limit) : *hold->test_limit, now);
}

// A trigger forces the dead time before it into the record, although an unknown pause may cover it.
EventNumber Trigger::await_confirmation(EventNumber limit, Time now) {
  const bool has_dead_time = run_.has_dead_time || !run_.classifier.get_waiting_chunks().empty();
  // The device needs credit during this wait too, which must not prolong it.
  const bool is_busy = limit <= run_.driver->get_latest_count() ||
                       (run_.driver->needs_credit() && !run_.awaits_confirmation);
  if (has_dead_time && is_busy) run_.busy_time = run_.driver->get_run_time(now);
  run_.awaits_confirmation =
      run_.busy_time && *run_.busy_time - kCommandTimeout > run_.confirmed_time;
  return run_.awaits_confirmation ? std::min(limit, run_.driver->get_next_event()) : limit;
}

void Trigger::record_chunks(const RunPauses& pauses, BusyCause cause) {
  run_.confirmed_time = pauses.confirmed_time;
  std::vector<TriggerChunk> chunks = run_.classifier.take_chunks(pauses, cause);
  if (chunks.empty()) return;
  for (TriggerChunk& chunk : chunks) {
    chunk.corrections.type_dead_times =
        run_.type_credits.accumulate_dead_times(chunk.interval.end_time);
    run_.has_dead_time = !chunk.interval.dead_times.empty();
    run_.classified_totals.add_interval(chunk.interval, chunk.ends_luminosity_block);
    recorder_.append(std::move(chunk));
  }
  const bool is_running = manager_.get_status().state == RunState::kRunning;
  if (is_running ||
      run_.classified_totals.get_totals().end_time >= run_.totals.get_totals().end_time)
    run_.totals = run_.classified_totals;
  if (!is_running) return;
  for (const MeasuredChunk& measured : run_.classifier.get_waiting_chunks())
    run_.totals.add_interval(measured.chunk.interval, measured.chunk.ends_luminosity_block);
}

void Trigger::update_progress(Time now) {
  const std::optional<Duration> run_time = run_.driver->get_run_time(now);
  const EventNumber issued_end = get_control().issued_end;
  EventNumber sendable_end = triggers_.get_events().end;
  EventNumber position = run_.deliverable_end = sendable_end;
  if (device_.is_software()) {
    sendable_end = std::min(sendable_end, issued_end);
    position =
        run_time ? std::min(sendable_end, triggers_.find_unfired_event(*run_time)) : issued_end;
    const Broadcaster::Limit limit = broadcaster_.get_limit();
    run_.deliverable_end =
        limit.source ? std::min(sendable_end, limit.end_event.value_or(0)) : sendable_end;
  }
  // The events that wait for their stamps have been counted, and may have fired.
  if (const EventNumber end = run_.announcements.get_end_event(); end > triggers_.get_events().end)
    position = device_.is_software() ? issued_end : end;
  broadcaster_.set_progress(sendable_end, position, run_time);
  if (run_time || run_.driver->has_stopped_firing()) send_records(now);
}

void Trigger::send_records(Time now) {
  if (!manager_.is_connected()) return;
  EventNumber& first = run_.delivered_end;
  if (first < triggers_.get_events().first || first == 0)
    first = run_.received_end = triggers_.get_events().first;
  const TriggerControl& control = get_control();
  if (control.received_end <= first)
    run_.received_end = std::max(run_.received_end, control.received_end);
  const EventNumber credit_end =
      run_.received_end + std::min(control.record_credit, UINT64_MAX - run_.received_end);
  for (const EventNumber max_end = std::min(run_.deliverable_end, credit_end); first < max_end;) {
    const EventNumber end = std::min(max_end, first + kMaxMessageEvents);
    const TriggerRecords records{run_.number, run_.driver->get_run_time(now),
                                 slice_span(*triggers_.find_span(first), {first, end}),
                                 incarnation_};
    manager_.send(records);
    first = records.span->events.end;
  }
}

void Trigger::send_clock_to_standbys(Time now) {
  const TriggerRecords sample{run_.number, run_.driver->get_run_time(now)};
  if (!sample.run_time) return;
  standby_time_ = now + kStandbyInterval;
  for (const NodeId manager : connected_managers_) {
    if (manager != manager_.get_manager() || !manager_.is_connected())
      transport_.send(manager, sample);
  }
}

void Trigger::send_status(Time now) {
  if (run_.is_replaced) return;
  counters_.malformed_frames = transport_.get_malformed_frame_count();
  load_meter_.update_load(now);
  counters_.load = load_meter_.get_load();
  const ManagerStatus& manager_status = manager_.get_status();
  TriggerStatus status{
      .run = run_.number,
      .incarnation = incarnation_,
      .echoed_send_time = manager_status.send_time + (now - manager_.get_status_time()),
      .busy_cause = run_.busy_cause,
      .finished = manager_status.state == RunState::kStopped,
      .seen_state = manager_status.state,
      .silent_sources = broadcaster_.get_silent_sources(now),
      .counters = counters_,
      .free_disk_bytes = recorder_.get_free_bytes(),
      .disk_error = recorder_.get_error(),
      .device_error = health_error_};
  evidence_.add_silent_sources(status.silent_sources, now);
  run_.record.fill_status(status);
  if (recorder_.needs_repair()) status.progress.clear();  // No file has those checksums yet.
  status.totals = run_.totals.get_totals();
  if (const DeviceDriver* driver = run_.driver.get()) {
    status.run_time = driver->get_run_time(now);
    // A first reading from before a stall sets the clock late until the next one is accepted. With
    // an echo, the manager would take that clock as an upper bound.
    if (status.run_time && now < run_.first_clock_time + kFirstReadingTimeout &&
        run_.previous_clock.get_run_time(now) > *status.run_time + kMaxFirstReadingLag) {
      status.echoed_send_time.reset();
    }
    status.finished |= run_.has_record_ended && driver->is_finished();
    if (const std::optional<uint32_t> resync_count = driver->get_resync_count()) {
      status.resync_count = *resync_count;
      status.has_counter_mismatch = evidence_.needs_resync();
      if (get_control().state.is_resync_requested) status.final_count = driver->get_final_count();
    }
    driver->fill_status(status, now);
    if (status.reading_error.empty()) status.reading_error = run_.type_credits.get_error(now);
    if (health_error_.empty()) status.device_error = driver->get_error();
  } else if (run_.is_read && !status.finished) {
    status.claim = {run_.previous_incarnation, run_.is_record_missing,
                    run_.origin.pending_blocks.open.get_end(), device_.is_software()};
  } else if (!status.disk_error.empty() && manager_status.state == RunState::kRunning) {
    // No device is driven until the record is open, and the wait will be recorded as dead time.
    const Duration run_time = run_.previous_clock.get_run_time(now).value_or(get_start_time(now));
    status.busy_cause = {BusyCause::kTriggerDisk, 0};
    add_dead_time(status.totals.dead_times, *status.busy_cause,
                  std::max(run_time - status.totals.end_time, 0ns));
    status.totals.end_time = std::max(status.totals.end_time, run_time);
  }
  manager_.send(status);
}

}  // namespace talvik
