#include "roles/trigger/trigger.h"

#include "base/log.h"

#include "base/random.h"

namespace talvik {
namespace {

constexpr Duration kManagerSilenceTimeout = 300ms;
constexpr Duration kSlowDiskTime = 100ms;
constexpr size_t kMaxReportedBlocks = 16;

/// The number of events of the mean size that every readout's buffer holds.
uint64_t get_buffer_event_count(const Config& config) {
  uint64_t count = UINT32_MAX;
  for (SourceId source = 0; source < config.cluster.readouts; ++source) {
    const auto payload_size = static_cast<size_t>(get_mean_payload_size(config.fragments, source));
    count = std::min(count, config.nodes.at({Role::kReadout, source}).buffer_size /
                                get_fragment_size(payload_size));
  }
  return count;
}

}  // namespace

Trigger::Trigger(const Config& config, uint64_t incarnation, Transport& transport, DiskQueue& disk)
    : config_(config),
      incarnation_(incarnation),
      transport_(transport),
      manager_(transport),
      broadcaster_(transport, config.cluster.readouts),
      recorder_(disk,
                [this](const TriggerChunk& chunk, Time now) {
                  add_synced_chunk(chunk);
                  send_status(now);
                  broadcaster_.send_triggers();
                }),
      buffer_event_count_(get_buffer_event_count(config)) {}

void Trigger::handle_connect(NodeId peer, Time /*now*/) {
  manager_.handle_connect(peer);
  if (peer.role == Role::kReadout) broadcaster_.handle_connect(peer.index);
}

void Trigger::handle_disconnect(NodeId peer, Time /*now*/) {
  manager_.handle_disconnect(peer);
  if (peer.role == Role::kReadout) broadcaster_.handle_disconnect(peer.index);
}

bool Trigger::handle_message(const Frame& frame, Time now) {
  if (frame.peer.role == Role::kManager) {
    return dispatch_message<ManagerStatus>(
        frame, [&](const auto& status) { handle_manager_status(frame.peer, status, now); });
  }
  return dispatch_message<TriggerCredit>(frame, [&](const TriggerCredit& credit) {
    if (credit.run == run_.number) {
      run_.kept_clock.add_sample(credit.run_time, now);
      broadcaster_.handle_credit(frame.peer.index, credit, now);
    } else {
      ++counters_.other_run_messages;
    }
  });
}

Time Trigger::advance(Time now) {
  if (now >= tick_time_) {
    tick_time_ = std::max(tick_time_ + config_.trigger.tick, now + config_.trigger.tick / 2);
    const std::optional<Broadcaster::Limit> limit = broadcaster_.get_limit();
    if (run_.is_read && !run_.generator &&
        (run_.has_reservation || manager_.get_status().state == RunState::kStopped)) {
      start_clock(now);
    } else if (create_claim()) {
      send_status(now);
    }
    if (run_.generator) recover_events();
    if (run_.generator && !run_.generator->is_finished()) {
      offer_triggers(limit.value_or(Broadcaster::Limit{}), now);
    }
  }
  recorder_.advance(now);
  return tick_time_;
}

void Trigger::handle_manager_status(NodeId peer, const ManagerStatus& status, Time now) {
  if (manager_.handle_status(peer, status, now) == ManagerFollower::kStale) return;
  if (status.run > run_.number) open_run(status);
  reopen_run_if_outdated(status);
  run_.triggered_end = std::max(run_.triggered_end, status.triggered_end);
  run_.kept_clock.add_sample(status.run_time, now);
  if (!run_.has_reservation) broadcaster_.set_previous_end(run_.triggered_end);
  if (status.trigger_incarnation == incarnation_) {
    run_.has_reservation = true;
    broadcaster_.set_reserved_end(status.reserved_end);
    recorder_.confirm_blocks(status.luminosity_block_count);
  }
  broadcaster_.exclude_sources(status);
  broadcaster_.release_below(status.decided_below);
  while (!run_.closed_blocks.empty() &&
         run_.closed_blocks.front().luminosity_block < status.luminosity_block_count) {
    run_.closed_blocks.pop_front();
  }
  send_status(now);  // First, so that the manager can assign blocks during the broadcast.
  broadcaster_.send_triggers();
}

void Trigger::open_run(const ManagerStatus& status) {
  run_ = {.number = status.run, .previous_incarnation = status.trigger_incarnation};
  run_.open_block = {status.luminosity_block_count, status.luminosity_end_time,
                     status.luminosity_end_time, status.luminosity_end_event,
                     status.luminosity_end_event};
  run_.finished = status.state == RunState::kStopped;
  broadcaster_.reset(status.luminosity_end_event);
  recorder_.open_run(
      {status.run, run_.open_block, run_.previous_incarnation, incarnation_, run_.finished},
      [this](const auto& record, Time now) { restore_run(record, now); });
}

// Until this process holds the reservation, the claim or the luminosity blocks of an earlier one
// can still be committed, and the record on disk may lack either.
void Trigger::reopen_run_if_outdated(const ManagerStatus& status) {
  if (run_.has_reservation || run_.generator) return;
  if (status.trigger_incarnation != run_.previous_incarnation &&
      status.trigger_incarnation != incarnation_) {
    // The lineage already lists the present incarnation, which no claim can now commit.
    incarnation_ = combine_seeds(incarnation_, status.trigger_incarnation);
  } else if (status.luminosity_block_count <= run_.open_block.luminosity_block) {
    return;
  }
  const EventNumber triggered_end = run_.triggered_end;
  const RunTimeBound kept_clock = run_.kept_clock;
  open_run(status);
  run_.triggered_end = triggered_end;
  run_.kept_clock = kept_clock;
}

void Trigger::restore_run(const RecoveredRecord& record, Time now) {
  run_.damaged_events = record.damaged_events;
  run_.is_record_missing =
      record.is_new || (record.chunks.empty() && run_.open_block.luminosity_block > 0);
  for (const TriggerChunk& chunk : record.chunks) {
    if (chunk.interval.luminosity_block == run_.open_block.luminosity_block &&
        chunk.interval.first_event == run_.open_block.end_event) {
      add_synced_chunk(chunk);
    }
    run_.finished |= chunk.ends_run;
  }
  run_.is_read = true;
  broadcaster_.query_readouts(run_.number, now);
}

void Trigger::add_synced_chunk(const TriggerChunk& chunk) {
  broadcaster_.add_chunk(chunk);
  TriggerInterval& block = run_.open_block;
  block.extend(chunk.interval);
  run_.was_paused = chunk.interval.paused_time > 0ns;
  if (chunk.ends_luminosity_block) {
    run_.closed_blocks.push_back(block);
    block = block.start_next(true);
  }
  run_.finished |= chunk.ends_run;
}

// The record on disk may be old or empty, so the claim waits for the positions of the readouts.
std::optional<TriggerClaim> Trigger::create_claim() const {
  if (!run_.is_read || run_.has_reservation || run_.generator ||
      !(broadcaster_.get_limit() || run_.finished)) {
    return std::nullopt;
  }
  return TriggerClaim{run_.previous_incarnation, get_known_end(), broadcaster_.has_all_positions(),
                      run_.is_record_missing, run_.damaged_events};
}

// A manager forgets the uncommitted count of the previous process once this one has reported.
EventNumber Trigger::get_known_end() const {
  return std::max(broadcaster_.get_highest_position(), run_.triggered_end);
}

// Runs once the claim is committed: `triggered_end` then follows every event that is to be counted.
void Trigger::start_clock(Time now) {
  const ManagerStatus& status = manager_.get_status();
  const TriggerInterval& recorded = run_.open_block;
  const std::optional<Duration> kept_time = run_.kept_clock.get_run_time(now);
  const Duration run_time = std::max(recorded.end_time, kept_time.value_or(0ns));
  Generator& generator =
      run_.generator.emplace(config_, run_.number, status.run_duration, recorded,
                             [this](TriggerChunk chunk) { recorder_.append(std::move(chunk)); });
  run_.finished |= status.state == RunState::kStopped;  // Its claim can no longer be committed.
  if (run_.finished) {
    generator.set_finished();
  } else {
    recover_events();
  }
  const bool has_started =
      recorded.end_time > 0ns || generator.get_next_event() > recorded.end_event;
  // A clock that resumed at the end of the record would understate every later commit time.
  if (has_started && !kept_time) {
    if (!run_.finished) spdlog::warn("run={} was interrupted: no node kept its clock", run_.number);
    return generator.finish();
  }
  run_.clock_origin = now - run_time;
  // The time of a pause or resume during the outage is unknown, so all of it is dead time then.
  const bool was_paused = run_.was_paused && status.state == RunState::kPaused;
  generator.offer_until(run_time, {was_paused, 0, kTriggerId});
}

// After the loss of the record, a peer may reveal an issued event at any time: a readout that was
// down returns, or a filter reports a block of an earlier manager.
void Trigger::recover_events() {
  if (manager_.get_status().state == RunState::kStopped) return;
  run_.generator->recover_events(get_known_end());
}

void Trigger::offer_triggers(Broadcaster::Limit limit, Time now) {
  auto& delayed = run_.delayed_limits;
  delayed.emplace_back(now, limit);
  while (delayed.size() > 1 && delayed[1].first + config_.trigger.busy_delay <= now) {
    delayed.pop_front();
  }
  if (delayed.front().second.end_event < limit.end_event) limit = delayed.front().second;
  const NodeId cause = find_busy_cause(limit, now);
  limit.end_event = extend_limit(limit.end_event);

  Generator& generator = *run_.generator;
  const RunState state = manager_.get_status().state;
  generator.offer_until(now - *run_.clock_origin,
                        {state == RunState::kPaused, limit.end_event, cause});
  if (state >= RunState::kDraining) generator.finish();
  const bool is_busy = state == RunState::kRunning && !generator.is_finished() &&
                       generator.get_next_event() >= limit.end_event;
  run_.busy_cause = is_busy ? std::optional(cause) : std::nullopt;
}

// Credit assumes the maximum fragment size, and grows as smaller fragments arrive. Triggers that
// wait for a commit bring none, so they are not charged to it, up to what the buffers would hold.
// No buffer can overflow: the broadcaster still sends only within each readout's credit.
EventNumber Trigger::extend_limit(EventNumber credit_limit) {
  const ManagerStatus& status = manager_.get_status();
  const EventNumber recorded_end = run_.open_block.end_event;
  if (recorded_end > status.reserved_end) {
    run_.extended_limit =
        std::max(run_.extended_limit, std::min(credit_limit + (recorded_end - status.reserved_end),
                                               status.decided_below + buffer_event_count_));
  }
  return std::max(credit_limit, run_.extended_limit);
}

// A full buffer is usually a symptom; the manager knows what keeps it from draining.
NodeId Trigger::find_busy_cause(Broadcaster::Limit limit, Time now) {
  if (recorder_.get_wait_time(now) > kSlowDiskTime) return kTriggerId;
  if (broadcaster_.is_silent(limit.source, now)) return {Role::kReadout, limit.source};
  const NodeId cause = now - manager_.get_status_time() > kManagerSilenceTimeout
                           ? manager_.get_manager()
                           : manager_.get_status().bottleneck;
  if (cause.role == Role::kManager || cause.role == Role::kEtcd) {
    run_.stall_cause = cause;
  } else if (limit.end_event > run_.extended_limit) {
    run_.stall_cause.reset();
  }
  // After a stall of commits, every readout lags until it has taken the triggers that waited.
  return cause.role == Role::kReadout ? run_.stall_cause.value_or(cause) : cause;
}

void Trigger::send_status(Time now) {
  counters_.malformed_frames = transport_.get_malformed_frame_count();
  const ManagerStatus& manager_status = manager_.get_status();
  TriggerStatus status{
      .run = run_.number,
      .incarnation = incarnation_,
      .echoed_send_time = manager_status.send_time + (now - manager_.get_status_time()),
      .totals = run_.closed_blocks.empty() ? run_.open_block : run_.closed_blocks.front(),
      .busy_cause = run_.busy_cause,
      .finished = run_.finished && run_.generator,
      .seen_state = manager_status.state,
      .luminosity_block_count = run_.open_block.luminosity_block,
      .silent_sources = broadcaster_.get_silent_sources(now),
      .counters = counters_,
      .sendable_end = broadcaster_.get_deliverable_end(),
      .claim = create_claim()};
  if (run_.clock_origin) status.run_time = now - *run_.clock_origin;
  for (size_t index = 0; index < run_.closed_blocks.size(); ++index) {
    const bool is_last = index + 1 == run_.closed_blocks.size();
    status.totals.extend(is_last ? run_.open_block : run_.closed_blocks[index + 1]);
    if (index < kMaxReportedBlocks) status.uncommitted_blocks.push_back(run_.closed_blocks[index]);
  }
  manager_.send(status);
}

}  // namespace talvik
