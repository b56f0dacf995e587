#include "roles/readout/readout.h"

#include <utility>

#include "roles/common/outage.h"

namespace talvik {
namespace {

// Fragments that no filter has requested can wait, so making them must not starve the requests.
constexpr EventNumber kMaxTriggersPerCall = 256;
// A front end that pushes its fragments may be triggered beyond the credit, as while it is masked.
constexpr EventNumber kAnnouncementWindow = 1 << 20;
// For a source without a descriptor.
constexpr Duration kPollInterval = 2ms;
// A fragment is needed only when a filter requests it. So a source with a descriptor is polled
// while it delivers, provided that it can hold the fragments of one interval
// (journal/large-events.md).
constexpr Duration kMinBusyPollInterval = 1ms;
constexpr int64_t kFragmentsPerPoll = 16;
constexpr uint64_t kMinBusyPollCapacity = 512;
constexpr Duration kTimeoutCheckInterval = 10ms;

// During a run. Each ManagerStatus wakes the readout sooner, and its status goes out then.
constexpr Duration kMaxHeartbeatInterval = 250ms;
// A trigger that reaches the source later than this has waited for a commit or for credit.
constexpr Duration kMaxTriggerDelay = 200ms;
// The rest of `source_timeout` remains for the JOIN, and for the fragments that have waited.
constexpr int kReconnectTimeoutDivisor = 4;
// Below the time after which a launcher sends SIGKILL.
constexpr Duration kExitTimeout = 1s;
// The active manager repeats its request every 100 ms.
constexpr Duration kRestartRequestLifetime = 1s;
// A source that has delivered nothing after so many repeated holds gets no further triggers.
constexpr int kMaxSilentHoldCount = 3;

}  // namespace

Readout::Readout(const ReadoutSettings& settings, Transport& transport,
                 FragmentSource& fragment_source, MutableByteView memory, PageAllocator& allocator,
                 Readout* previous)
    : settings_(settings.buffer),
      capacity_bytes_(settings.layout.get_base_size() - settings.reserve_size),
      transport_(transport),
      filter_transport_(previous != nullptr ? previous->filter_transport_ : transport),
      source_(fragment_source),
      properties_(fragment_source.get_properties()),
      // The next run must be able to start before this readout counts as down.
      controller_(fragment_source, settings_.source_timeout / 2),
      manager_(transport),
      server_(settings_.source, filter_transport_, *this,
              previous != nullptr ? &previous->server_ : nullptr),
      pool_(memory, settings.layout, settings_.get_slot_size()),
      recovery_(memory, settings.layout, settings_.source),
      // A source that has pinned the base cannot write to further memory.
      extension_(settings, memory, pool_, properties_.registers_memory ? nullptr : &allocator),
      status_{.plugin_name = properties_.name, .plugin_version = properties_.version} {
  if (previous != nullptr) previous->next_ = this;
  source_.register_memory(memory.first(settings.layout.get_base_size()));
  std::optional<FragmentBuffer::Contents> contents = recovery_.recover_fragments(pool_);
  raw_.get_queue().recover_batches();
  const EventNumber end_event = contents ? contents->index.get_end_event() : 0;
  create_buffer(0, end_event, std::move(contents));
}

void Readout::handle_connect(NodeId peer, Time now) {
  manager_.handle_connect(peer);
  if (peer.role == Role::kFilter) raw_.handle_connect(peer.index);
  if (peer.role == Role::kFilter && next_ != nullptr) next_->handle_connect(peer, now);
  if (peer.role == Role::kManager && start_time_ && !run_clock_.get_run_time(now))
    transport_.send(peer, StartWitness{run_, now - *start_time_});
}

void Readout::handle_disconnect(NodeId peer, Time now) {
  manager_.handle_disconnect(peer);
  if (peer == kTriggerId) {
    has_query_ = false;
    final_count_.reset();
    evidence_request_.reset();
  }
  if (peer.role == Role::kFilter) raw_.handle_disconnect(peer.index);
  if (peer.role == Role::kFilter && next_ != nullptr) next_->handle_disconnect(peer, now);
  server_.handle_disconnect(peer);
}

bool Readout::handle_message(const Frame& frame, Time now) {
  switch (frame.peer.role) {
    case Role::kFilter:
      return server_.handle_message(frame, now);
    case Role::kTrigger:
      if (frame.type == HoldConfirmation::kType) {
        return dispatch_message<HoldConfirmation>(frame, [&](const auto& confirmation) {
          if (confirmation.run != buffer_->get_run() || exit_deadline_ == kNever) return;
          final_count_ = confirmation.final_count;
          hold_time_ = now;
          // A full buffer must make room for the fragments that its source still holds back.
          buffer_->mark_requested(confirmation.final_count, now);
          read_time_ = Time{};
        });
      }
      if (frame.type != TriggerBatch::kType) return handle_evidence_message(frame, now);
      return dispatch_message<TriggerBatch>(frame, [&](const auto& batch) {
        const std::optional<std::vector<Duration>> times = unpack_times(batch.times);
        if (!times) return false;
        const auto types =
            batch.types ? unpack_types(*batch.types, times->size()) : std::vector<TriggerType>();
        if (types) handle_triggers(batch, *times, *types, now);
        return types.has_value();
      });
    default:
      if (manager_.handle_witness_request(frame) || handle_raw_message(frame)) return true;
      return dispatch_message<ManagerStatus>(
          frame, [&](const auto& status) { handle_manager_status(frame.peer, status, now); });
  }
}

Time Readout::advance(Time now) {
  if (now >= restart_expiry_time_ || should_repeat_hold(now)) cancel_restart();
  if (deferred_query_ && !has_unresolved_triggers())
    apply_query(*std::exchange(deferred_query_, {}), now);
  if (controller_.is_started()) reconnect_silent_source();
  const Time transition_time = controller_.advance(now);
  firing_limit_ = triggers_.get_first_event() + kMaxTriggersPerCall;
  fire_triggers(now);
  if (now >= std::min(read_time_, last_read_time_ + kTimeoutCheckInterval)) read_source(now);
  recovery_.write_verified_end(*buffer_);
  answer_evidence_request(now);
  server_.answer_deferred_messages(now);
  server_.answer_waiting_requests();
  if (server_.has_waiting_requests() && poll_interval_ > kMinBusyPollInterval) is_polling_ = false;
  update_source_state();
  is_catching_up_ |= properties_.needs_triggers && is_outage(manager_, now);
  const bool was_full = buffer_->is_full();
  const Time extension_time =
      extension_.advance(*buffer_, is_outage(manager_, now) || is_catching_up_, now);
  if (was_full && !buffer_->is_full()) read_time_ = Time{};
  // A resync, and the priority of fresh events after a stall, wait for this report.
  if (const ManagerStatus& status = manager_.get_status();
      status.is_held_for_resync || has_reported_lag_) {
    is_status_due_ |= status_.resolved_below < status.fired_end &&
                      status.fired_end <= buffer_->get_resolved_below();
  }
  const bool has_work = server_.has_queued_messages() ||
                        triggers_.get_first_event() >= firing_limit_ ||
                        (deferred_query_ && !has_unresolved_triggers());
  const Time raw_time = save_raw_fragments(now);
  return std::min({transition_time, raw_time, extension_time, has_work ? now : kNever,
                   send_credit_if_due(now), send_status_if_due(now),
                   controller_.is_started() ? read_time_ : kNever,
                   now < exit_deadline_ ? exit_deadline_ : kNever, restart_expiry_time_});
}

bool Readout::is_waiting_for_source() const {
  return controller_.is_started() && !is_polling_ && !buffer_->is_full();
}

bool Readout::is_needed_by_run() const {
  const ManagerStatus& status = manager_.get_status();
  const bool is_open = status.state != RunState::kReady && status.state != RunState::kStopped;
  return (is_open || is_taking_data()) &&
         !std::ranges::binary_search(status.unneeded_sources, settings_.source);
}

void Readout::request_exit(Time now) {
  if (std::exchange(restart_expiry_time_, kNever) != kNever) exit_deadline_ = kNever;
  exit_deadline_ = std::min(exit_deadline_, now + kExitTimeout);
  is_credit_due_ = true;
}

void Readout::request_restart(Time now) {
  if (now < next_hold_time_) return;
  if (exit_deadline_ == kNever) {
    request_exit(now);
  } else if (restart_expiry_time_ == kNever) {
    return;  // request_exit takes precedence.
  }
  restart_expiry_time_ = now + kRestartRequestLifetime;
}

// Only a new connection ends the hold, and drops a HoldConfirmation that is on its way.
void Readout::cancel_restart() {
  exit_deadline_ = restart_expiry_time_ = kNever;
  final_count_.reset();
  transport_.disconnect(kTriggerId);
}

// Only a later fragment can show that the last ones before a hold are lost, and not late. So a
// lossy source gets further triggers, and is then held again.
bool Readout::should_repeat_hold(Time now) {
  const Duration timeout = 2 * settings_.gap_timeout;
  if (restart_expiry_time_ == kNever || !final_count_ || now < hold_time_ + timeout ||
      !awaits_fragments() || buffer_->get_silence_after_loss() < timeout) {
    return false;
  }
  if (std::exchange(repeated_hold_end_, buffer_->get_received_end()) != buffer_->get_received_end())
    silent_hold_count_ = 0;
  if (silent_hold_count_ == kMaxSilentHoldCount) return false;
  ++silent_hold_count_;
  next_hold_time_ = now + timeout;
  return true;
}

bool Readout::can_exit(Time now) const {
  const bool is_source_in_use =
      is_needed_by_run() && controller_.is_started() && source_state_ != SourceState::kSilent;
  if (restart_expiry_time_ != kNever && is_source_in_use && awaits_fragments()) return false;
  // The trigger confirms a hold only to a readout that grants credit.
  const bool awaits_hold = has_query_ && !controller_.has_failed_to_start() && awaits_fragments();
  return exit_deadline_ != kNever &&
         (now >= exit_deadline_ || (!awaits_hold && !has_unsaved_raw_fragments()));
}

bool Readout::awaits_fragments() const {
  return is_taking_data() && (!final_count_ || buffer_->get_resolved_below() < *final_count_);
}

FragmentLookup Readout::find_fragment(RunNumber run, EventNumber event,
                                      std::optional<Duration> stamp) const {
  FragmentLookup lookup;
  if (run == run_ && has_position()) {
    lookup = buffer_->find_fragment(event, stamp);
  } else if (run < run_ || (run == run_ && released_.contains(event))) {
    return {FragmentLookup::kReleased};
  } else if (run == run_ && is_buffer_current()) {
    // Only the trigger's position shows which events are lost.
    const FragmentLookup recovered = buffer_->find_fragment(event, stamp);
    if (recovered.state == FragmentLookup::kHeld) return recovered;
  }
  if (lookup.state == FragmentLookup::kPending && is_source_down()) return {FragmentLookup::kLost};
  return lookup;
}

bool Readout::is_source_down() const {
  return std::ranges::binary_search(manager_.get_status().down_sources, settings_.source);
}

EventNumber Readout::get_gap_end(RunNumber run) const { return run == run_ ? gap_end_ : 0; }

void Readout::handle_waiting_request(RunNumber run, EventRange events, Time now) {
  if (run != run_) return;
  fired_end_ = std::max(fired_end_, events.get_end());
  evidence_.add_request(events.get_end());
  if (!has_position()) return;
  fire_triggers(now);
  if (properties_.needs_triggers) return;
  if ((is_polling_ || properties_.descriptor < 0) && now > last_read_time_) {
    read_source(now);
  } else {
    read_time_ = std::min(read_time_, last_read_time_ + kTimeoutCheckInterval);
  }
}

void Readout::handle_stamped_request(RunNumber run, EventNumber pending_event) {
  if (run != buffer_->get_run()) return;
  buffer_->mark_stamp_requested(pending_event);
  if (buffer_->is_full()) read_time_ = Time{};
}

// A later run proves that every event of the current one has a committed outcome.
bool Readout::enter_run(RunNumber run) {
  if (run > run_) {
    run_ = run;
    run_clock_ = {};
    start_time_.reset();
    released_ = {};
    evidence_.start_run(run);
    fired_end_ = gap_end_ = freed_below_ = 0;
    has_query_ = has_reconnected_ = false;
    final_count_.reset();
    source_state_ = SourceState::kUnverified;
    deferred_query_.reset();
    is_status_due_ = true;
    if (run > recovery_.get_header().run) create_buffer(0, 0);
  }
  if (run < run_) ++counters_.other_run_messages;
  return run == run_;
}

void Readout::create_buffer(RunNumber run, EventNumber first_event,
                            std::optional<FragmentBuffer::Contents> contents) {
  if (buffer_) buffer_->close();
  buffer_.emplace(settings_, source_, pool_, released_, raw_.get_queue(), run, first_event,
                  std::move(contents));
  recovery_.write_verified_end(*buffer_);
  triggers_ = TriggerQueue(first_event);
  read_time_ = Time{};
  is_status_due_ = true;
}

void Readout::handle_manager_status(NodeId peer, const ManagerStatus& status, Time now) {
  const bool is_new_run = status.run > manager_.get_status().run;
  const ManagerFollower::Result result = manager_.handle_status(peer, status, now);
  if (result == ManagerFollower::kStale || !enter_run(status.run)) return;
  if (result == ManagerFollower::kNewManager) manager_clock_ = {};
  manager_clock_.add_sample(status.send_time, now);
  if (is_new_run && result == ManagerFollower::kUpdated)
    start_time_ = manager_clock_.get_passing_time(status.send_time);
  is_status_due_ |= result == ManagerFollower::kNewManager || status.state == RunState::kStopped;
  answer_time_ = create_pacer().get_answer_time(status_time_, now);
  run_clock_.add_sample(status.run_time, now);
  fired_end_ = std::max(fired_end_, status.released.below);
  // The resync must not wait until this node's bound of the run clock passes the last trigger.
  if (status.is_held_for_resync && properties_.needs_triggers)
    fired_end_ = std::max(fired_end_, status.fired_end);
  evidence_.release_events(status);
  const std::span<const EventInterval> new_events = released_.add_state(status.released);
  if (!has_position()) {
    if (is_buffer_current()) release_events(new_events, now);
    if (status.state == RunState::kStopped && run_ == recovery_.get_header().run) buffer_->close();
    return;
  }
  if (buffer_->is_full() || properties_.descriptor < 0) read_time_ = Time{};
  const bool is_masked = std::ranges::binary_search(status.masked_sources, settings_.source);
  buffer_->set_masked(is_masked);
  buffer_->set_excluded(is_source_down() || is_masked, now);
  buffer_->set_awaited(!is_source_down() && is_needed_by_run());
  buffer_->mark_requested(fired_end_, now);
  // With requests alone, the timeouts of several sources or blocks would run one after another.
  if (controller_.is_started()) buffer_->mark_triggered(status.fired_end, now);
  if (status.last_stamp && status.fired_end > controller_.get_target().counter_origin) {
    const bool is_final = status.is_held_for_resync || status.state != RunState::kRunning;
    buffer_->mark_last_trigger(status.fired_end - 1, *status.last_stamp, is_final);
    if (is_final) read_time_ = Time{};
    if (!buffer_->needs_all_stamps()) {
      buffer_->get_sampler().add_triggers(status.fired_end - 1, std::span(&*status.last_stamp, 1));
    }
  }
  if (status.state == RunState::kStopped) buffer_->close();
  release_events(new_events, now);
  if (!new_events.empty() && !is_outage(manager_, now) && !is_catching_up_)
    extension_.handle_release(*buffer_);
  if (buffer_->needs_announcements()) triggers_.skip_to(released_.find_unreleased(0));
  const bool is_paused =
      status.state == RunState::kPaused ||
      (status.state == RunState::kDraining && controller_.get_target().is_paused);
  controller_.request_state(is_paused, status.state == RunState::kStopped, fired_end_);
}

void Readout::release_events(std::span<const EventInterval> new_events, Time now) {
  const ManagerStatus& status = manager_.get_status();
  const ReleaseState& released = status.released;
  freed_below_ =
      std::min(buffer_->release_events(new_events, now, status.missing_events),
               released.undecided.empty() ? released.below : released.undecided.front().first);
}

// The front end may have lost its power, and its link, between the source's START and the
// trigger's.
void Readout::reconnect_silent_source() {
  if (has_reconnected_ || properties_.needs_triggers || controller_.get_target().resync_count > 0 ||
      buffer_->get_initial_silence() < settings_.source_timeout / kReconnectTimeoutDivisor) {
    return;
  }
  has_reconnected_ = true;
  controller_.request_join();
}

bool Readout::has_unresolved_triggers() const {
  return properties_.needs_triggers && is_taking_data() && controller_.is_started() &&
         buffer_->get_resolved_below() < triggers_.get_end_event();
}

void Readout::update_source_state() {
  if (buffer_->get_sampler().take_valid_sample()) source_state_ = SourceState::kValid;
  if (buffer_->is_source_silent()) source_state_ = SourceState::kSilent;
}

// Until a manager or the trigger has identified the run, the recovered fragments may be of another
// ledger. An answer without them would let the trigger use their numbers again.
void Readout::answer_evidence_request(Time now) {
  if (!evidence_request_) return;
  const bool holds_fragments = pool_.get_held_bytes() > 0;
  const RunNumber run = evidence_request_->run;
  if (holds_fragments && run_ < run && recovery_.get_header().run == run) return;
  const bool is_reading = has_position() && controller_.is_started();
  const bool has_fragments = run == run_ && !properties_.needs_triggers &&
                             (is_reading || (holds_fragments && is_buffer_current()));
  if (has_fragments && is_reading) read_source(now);
  evidence_.send_evidence(*evidence_request_, has_fragments ? &*buffer_ : nullptr,
                          settings_.answered_types.is_partial() || !is_reading, now);
  evidence_request_.reset();
}

bool Readout::handle_evidence_message(const Frame& frame, Time now) {
  const auto accept_request = [&](const EvidenceRequest& request) {
    if (!request.events.is_valid()) return false;
    if (request.run == buffer_->get_run()) buffer_->mark_fired_event(request.fired_event);
    evidence_request_ = request;
    answer_evidence_request(now);
    return true;
  };
  return dispatch_message<EvidenceRequest>(frame, accept_request) ||
         dispatch_message<AnnouncementRequest>(
             frame, [&](const auto& request) { evidence_.send_announcements(request); });
}

void Readout::handle_query(const TriggerBatch& query, Time now) {
  has_query_ = is_credit_due_ = true;
  evidence_.add_request(query.first_event);
  if (has_position() && query.resync_count <= controller_.get_target().resync_count) return;
  // The manager has not waited for a readout that was down or masked. A reset of its source would
  // destroy the fragments of the triggers that it has just received.
  deferred_query_.reset();
  if (has_unresolved_triggers()) {
    deferred_query_ = query;
    // No release may come before the new credit, so a full buffer must make room itself.
    buffer_->mark_requested(triggers_.get_end_event(), now);
  } else {
    apply_query(query, now);
  }
}

void Readout::apply_query(const TriggerBatch& query, Time now) {
  const EventNumber first_event = std::max(query.first_event, query.counter_origin);
  const bool is_new = !has_position();
  // A resync does not wait for a source that is down or masked, so events may have fired since.
  bool may_be_late =
      !is_new && (buffer_->expects_gaps(now) || buffer_->get_resolved_below() > first_event);
  const uint64_t discarded_count = counters_.discarded_fragments;
  if (is_new && !recovery_.has_run(query)) {
    buffer_->close();
    raw_.discard_batches();
  }
  // The fragments before a resync stay until their events are decided. Later ones are stale.
  const bool is_resync = !is_new || query.resync_count != recovery_.get_header().resync_count;
  if (is_resync) buffer_->discard_from(query.counter_origin);
  read_source(now);
  if (is_resync) counters_.discarded_fragments += buffer_->discard_from(query.counter_origin);
  if (is_new || first_event > std::min(query.counter_origin, buffer_->get_resolved_below())) {
    gap_end_ = first_event;
  }
  // After a power loss of the hardware, only a recovered fragment may show that the run has begun.
  may_be_late |= is_new ? query.run_time.has_value() || pool_.get_held_bytes() > 0
                        : counters_.discarded_fragments > discarded_count;
  std::optional<FragmentBuffer::Contents> contents;
  if (!is_new || pool_.get_held_bytes() > 0) contents = buffer_->take_contents();
  recovery_.write_header(query);
  create_buffer(run_, first_event, std::move(contents));
  if (is_new && query.previous_time && !properties_.needs_triggers)
    buffer_->set_previous_trigger({query.first_event - 1, query.previous_time->count()});
  // A restarted trigger may not yet know how many events have fired.
  const EventNumber next_event = std::max(first_event, fired_end_);
  if (next_event > query.counter_origin || may_be_late) buffer_->expect_gaps(now);
  controller_.request_start(run_, query.resync_count, query.counter_origin, next_event);
}

void Readout::handle_triggers(const TriggerBatch& batch, std::span<const Duration> times,
                              std::span<const TriggerType> types, Time now) {
  if (!enter_run(batch.run) || run_ == 0) return;
  run_clock_.add_sample(batch.run_time, now);
  if (batch.query) return handle_query(batch, now);
  if (!has_position()) return;
  // A generator that has lost its record gives such a trigger another stamp than the managers know.
  if (properties_.needs_triggers && std::ranges::count(types, kUnknownTriggerType) > 0)
    buffer_->get_sampler().ignore_mismatches_below(batch.first_event + times.size());
  if (buffer_->needs_all_stamps()) buffer_->get_sampler().add_triggers(batch.first_event, times);
  if (!buffer_->needs_announcements()) return;
  triggers_.skip_to(batch.first_event);
  fire_triggers(now);  // A skip that takes effect raises the credit.
  const EventNumber next_event = triggers_.get_end_event();
  const EventNumber end_event =
      std::min(batch.first_event + times.size(),
               properties_.needs_triggers ? buffer_->get_credit_limit() : UINT64_MAX);
  if (end_event <= next_event) return;
  const size_t offset = next_event - batch.first_event;
  times = times.subspan(offset, end_event - next_event);
  if (!types.empty()) types = types.subspan(offset, times.size());
  triggers_.add_triggers(run_, times, types);
  evidence_.add_announcement(next_event, times, types);
}

// Passes the triggers that have fired to the source, and reads their fragments.
void Readout::fire_triggers(Time now) {
  if (!buffer_->needs_announcements() || !has_position() || !controller_.is_started()) return;
  while (true) {
    if (buffer_->skip_to(triggers_.get_first_event())) gap_end_ = triggers_.get_first_event();
    const auto fired = triggers_.take_triggers([&](const talvik_trigger& trigger) {
      return trigger.event < fired_end_ ||
             (trigger.event < firing_limit_ &&
              now >= run_clock_.get_passing_time(Duration(trigger.time_ns)));
    });
    if (fired.empty()) return;
    is_catching_up_ &=
        now - kMaxTriggerDelay > run_clock_.get_passing_time(Duration(fired.back().time_ns));
    counters_.discarded_fragments += buffer_->add_triggers(fired, now);
    read_source(now);
  }
}

void Readout::read_source(Time now) {
  if (!controller_.is_started()) return;
  if (has_position()) buffer_->mark_requested(fired_end_, now);
  const FragmentBuffer::ReadResult result =
      buffer_->read_fragments(run_clock_.get_run_time(now), now);
  counters_.discarded_fragments += result.discarded_count;
  gap_end_ = std::max(gap_end_, buffer_->get_gap_end());
  last_read_time_ = now;
  const bool has_descriptor = properties_.descriptor >= 0;
  const auto fragment_count = static_cast<int64_t>(result.fragment_count);
  is_polling_ = has_descriptor && fragment_count > 0 &&
                properties_.max_unread_fragments >= kMinBusyPollCapacity;
  read_time_ = kNever;
  if (buffer_->is_full()) return;
  if (result.has_more_input) {
    read_time_ = now;
  } else if (is_polling_) {
    poll_interval_ = std::clamp(poll_interval_ * kFragmentsPerPoll / fragment_count,
                                kMinBusyPollInterval, kTimeoutCheckInterval);
    read_time_ = now + poll_interval_;
  } else if (buffer_->has_pending_events()) {
    read_time_ = now + (has_descriptor ? kTimeoutCheckInterval : kPollInterval);
  } else if (!has_descriptor && !properties_.needs_triggers && is_taking_data()) {
    read_time_ = now + kPollInterval;
  }
}

bool Readout::handle_raw_message(const Frame& frame) {
  return dispatch_message<RawCommit>(frame, [&](const auto& commit) {
    if (buffer_->is_full()) read_time_ = Time{};
    raw_.handle_commit(commit);
  });
}

Time Readout::save_raw_fragments(Time now) {
  const ManagerStatus& status = manager_.get_status();
  if (status.run != run_ || status.state == RunState::kStopped) return kNever;
  if (status.is_count_final && status_.saved_run != run_) {
    read_source(now);
    // A resync has ended the source's earlier input.
    const EventNumber missing_end =
        status.missing_end > controller_.get_target().counter_origin ? status.missing_end : 0;
    if (!is_buffer_current() ||
        (buffer_->move_raw_tail(status.decided_below, missing_end) &&
         freed_below_ >= status.decided_below && raw_.get_queue().is_empty())) {
      status_.saved_run = run_;
      is_status_due_ = true;
    }
  }
  const bool is_final = status.is_count_final || exit_deadline_ != kNever;
  const bool may_send = manager_.is_connected() && is_buffer_current();
  return may_send ? raw_.send_due_batch(status, is_final, now) : kNever;
}

ReportPacer Readout::create_pacer() const {
  return {manager_.get_status().source_count, 2 * pool_.get_held_bytes() > capacity_bytes_};
}

Time Readout::send_credit_if_due(Time now) {
  if (!has_query_ || !controller_.is_started()) return kNever;
  const EventNumber limit = buffer_->get_credit_limit();
  // A wild fragment may raise resolved_below, so it proves no trigger.
  const EventNumber next_event =
      std::max(triggers_.get_end_event(), buffer_->needs_announcements() ? 0 : fired_end_);
  const EventNumber position = std::max(next_event, buffer_->get_resolved_below());
  Time growth_time =
      create_pacer().get_credit_time({limit, granted_limit_, credit_time_}, position);
  const Duration interval = get_credit_heartbeat_interval(manager_.get_status().source_count);
  const bool needs_triggers = buffer_->needs_announcements() || buffer_->needs_all_stamps();
  is_credit_due_ |= std::exchange(has_requested_triggers_, needs_triggers) != needs_triggers;
  if (std::exchange(is_credit_due_, false) || now >= growth_time ||
      now >= credit_time_ + interval) {
    growth_time = kNever;
    credit_time_ = now;
    granted_limit_ = limit;
    TriggerCredit credit{.run = run_,
                         .next_event = next_event,
                         .limit = limit,
                         .run_time = run_clock_.get_run_time(now),
                         .needs_triggers = needs_triggers,
                         .resync_count = controller_.get_target().resync_count,
                         .is_leaving = exit_deadline_ != kNever};
    if (needs_triggers && !buffer_->needs_announcements())
      credit.next_event = std::max(next_event, buffer_->get_sampler().get_trigger_end());
    if (needs_triggers && !properties_.needs_triggers)
      credit.announcement_limit = credit.next_event + kAnnouncementWindow;
    if (settings_.large_fragments.max_count > 0)
      credit.released_below = released_.find_unreleased(0);
    transport_.send(kTriggerId, credit);
  }
  return std::min(growth_time, is_taking_data() ? credit_time_ + interval : kNever);
}

Time Readout::send_status_if_due(Time now) {
  const EventNumber capacity_end = controller_.is_started() ? buffer_->get_capacity_end() : 0;
  const Time heartbeat_time =
      is_needed_by_run() || is_taking_data() ? status_time_ + kMaxHeartbeatInterval : kNever;
  const Time growth_time = create_pacer().get_status_time(
      {capacity_end, status_.capacity_end, status_time_}, buffer_->get_resolved_below(),
      std::max(fired_end_, server_.get_requested_end(run_)));
  const Time due_time = std::min({heartbeat_time, answer_time_, growth_time});
  const SampleResult sample_result = buffer_->get_verification_result();
  const bool is_source_silent = source_state_ == SourceState::kSilent;
  if (!is_status_due_ && now < due_time && status_.sample_result == sample_result &&
      status_.health == controller_.get_health() && status_.is_source_silent == is_source_silent) {
    return due_time;
  }
  is_status_due_ = false;
  answer_time_ = kNever;
  status_time_ = now;
  counters_.malformed_frames = transport_.get_malformed_frame_count();
  counters_.datagram_faults = transport_.get_datagram_faults();
  load_meter_.update_load(now);
  counters_.load = load_meter_.get_load();
  status_.run = buffer_->get_run();
  status_.resolved_below = buffer_->get_resolved_below();
  status_.held_end = buffer_->get_held_end();
  status_.manager_time = manager_.get_status().send_time;
  has_reported_lag_ =
      status_.resolved_below < std::exchange(status_fired_end_, manager_.get_status().fired_end);
  status_.capacity_end = capacity_end;
  status_.has_raw_tail = manager_.get_status().is_count_final && status_.saved_run != run_;
  status_.raw_bytes = is_buffer_current() ? raw_.get_queue().get_size_bytes() : 0;
  status_.freed_below = freed_below_;
  status_.gap_end = gap_end_;
  status_.run_time = run_clock_.get_run_time(now);
  status_.mean_fragment_bytes = buffer_->get_mean_fragment_bytes();
  status_.held_bytes = pool_.get_held_bytes();
  status_.outage_bytes = extension_.get_allowance_bytes();
  status_.capacity_bytes = std::max(capacity_bytes_ + status_.outage_bytes, status_.held_bytes);
  status_.counters = counters_;
  status_.is_source_silent = is_source_silent;
  status_.has_valid_fragment = source_state_ == SourceState::kValid;
  status_.sample_result = sample_result;
  status_.resync_count = controller_.get_target().resync_count;
  status_.health = controller_.get_health();
  manager_.send(status_);
  return heartbeat_time == kNever ? kNever : now + kMaxHeartbeatInterval;
}

}  // namespace talvik
