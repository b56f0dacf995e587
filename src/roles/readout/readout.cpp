#include "roles/readout/readout.h"

namespace talvik {
namespace {

constexpr Duration kSourcePollInterval = 2ms;
constexpr Duration kHeartbeatInterval = 200ms;
// Credit is sent when it has grown by this fraction of the remaining room.
constexpr uint64_t kCreditStepDivisor = 8;
// After a late fragment or trigger, the readout reports all progress for this long.
constexpr Duration kLagLifetime = 1s;

}  // namespace

Readout::Readout(const Config& config, SourceId source, Transport& transport,
                 FragmentSource& fragment_source, MutableByteView memory)
    : config_(config),
      source_(source),
      transport_(transport),
      fragment_source_(fragment_source),
      memory_(memory),
      manager_(transport),
      server_(source, transport, *this) {}

void Readout::handle_connect(NodeId peer, Time /*now*/) { manager_.handle_connect(peer); }

void Readout::handle_disconnect(NodeId peer, Time /*now*/) {
  manager_.handle_disconnect(peer);
  if (peer == kTriggerId) has_query_ = false;
  server_.handle_disconnect(peer);
}

bool Readout::handle_message(const Frame& frame, Time now) {
  switch (frame.peer.role) {
    case Role::kFilter:
      return server_.handle_message(frame, now);
    case Role::kTrigger:
      return dispatch_message<TriggerBatch>(
          frame, [&](const auto& batch) { handle_triggers(batch, now); });
    default:
      return dispatch_message<ManagerStatus>(
          frame, [&](const auto& status) { handle_manager_status(frame.peer, status, now); });
  }
}

Time Readout::advance(Time now) {
  if (buffer_ && buffer_->has_pending_events()) {
    counters_.discarded_fragments += buffer_->read_fragments(fragment_source_, now);
    lag_end_time_ = now + kLagLifetime;
  }
  const Time request_deadline = server_.advance(now);
  const bool has_progress = buffer_ && buffer_->get_resolved_below() != reported_below_;
  if ((has_progress && buffer_->get_resolved_below() >= prompt_below_) ||
      is_prompt(now) != (prompt_below_ > 0) || now >= status_time_ + kHeartbeatInterval) {
    send_status(now);
  }
  Time deadline = std::min(status_time_ + kHeartbeatInterval, request_deadline);
  if (!buffer_) return deadline;
  if (has_query_) {
    const EventNumber limit = buffer_->get_credit_limit();
    const EventNumber room = limit - std::min(limit, buffer_->get_next_event());
    if (limit > granted_limit_ + room / kCreditStepDivisor ||
        now >= credit_time_ + kHeartbeatInterval) {
      send_credit(now);
    }
    deadline = std::min(deadline, credit_time_ + kHeartbeatInterval);
  }
  return buffer_->has_pending_events() ? now + kSourcePollInterval : deadline;
}

// A later run proves that every event of the current one has a committed outcome.
bool Readout::enter_run(RunNumber run) {
  if (run > run_) {
    run_ = run;
    released_below_ = 0;
    run_clock_ = {};
    buffer_.reset();
    has_query_ = false;
  }
  if (run < run_) ++counters_.other_run_messages;
  return run == run_;
}

void Readout::handle_manager_status(NodeId peer, const ManagerStatus& status, Time now) {
  const ManagerFollower::Result result = manager_.handle_status(peer, status, now);
  if (result == ManagerFollower::kStale || !enter_run(status.run)) return;
  run_clock_.add_sample(status.run_time, now);
  released_below_ = std::max(released_below_, status.decided_below);
  if (buffer_) buffer_->release_below(released_below_);
  if (result == ManagerFollower::kNewManager || now >= status_time_ + kReadoutAnswerInterval) {
    send_status(now);
  }
}

void Readout::handle_triggers(const TriggerBatch& batch, Time now) {
  if (!enter_run(batch.run)) return;
  if (batch.query) {
    if (!buffer_) {
      buffer_.emplace(config_, source_, memory_, run_, batch.first_event);
      buffer_->release_below(released_below_);
      send_status(now);
    }
    has_query_ = true;
    send_credit(now);
  }
  if (batch.query || !buffer_) return;
  buffer_->skip_to(batch.first_event);
  const EventNumber next_event = buffer_->get_next_event();
  const EventNumber end_event =
      std::min(batch.first_event + batch.times.size(), buffer_->get_credit_limit());
  if (end_event <= next_event) return;
  buffer_->add_triggers(
      std::span(batch.times).subspan(next_event - batch.first_event, end_event - next_event),
      fragment_source_, now);
  counters_.discarded_fragments += buffer_->read_fragments(fragment_source_, now);
}

FragmentLookup Readout::find_fragment(RunNumber run, EventNumber event) const {
  if (run < run_ || (run == run_ && event < released_below_)) return {FragmentLookup::kReleased};
  if (run > run_ || !buffer_ || event >= buffer_->get_resolved_below()) return {};
  const ByteView bytes = buffer_->find_fragment(event);
  return {bytes.empty() ? FragmentLookup::kLost : FragmentLookup::kHeld, bytes};
}

EventNumber Readout::get_gap_end(RunNumber run) const {
  return run == run_ && buffer_ ? buffer_->get_gap_end() : 0;
}

void Readout::handle_request_timeout(Time now) { lag_end_time_ = now + kLagLifetime; }

bool Readout::is_prompt(Time now) const {
  return config_.manager.assign_ahead && buffer_ && has_query_ && now >= lag_end_time_;
}

void Readout::send_credit(Time now) {
  credit_time_ = now;
  granted_limit_ = buffer_->get_credit_limit();
  transport_.send(kTriggerId, TriggerCredit{run_, buffer_->get_next_event(), granted_limit_,
                                            run_clock_.get_run_time(now), buffer_->get_gap_end()});
}

void Readout::send_status(Time now) {
  status_time_ = now;
  counters_.malformed_frames = transport_.get_malformed_frame_count();
  prompt_below_ = is_prompt(now) ? buffer_->get_credit_limit() : 0;
  ReadoutStatus status{
      .capacity_bytes = memory_.size() - config_.nodes.at({Role::kReadout, source_}).reserve_size,
      .counters = counters_,
      .prompt_below = prompt_below_};
  if (buffer_) {
    status.run = run_;
    status.resolved_below = reported_below_ = buffer_->get_resolved_below();
    status.gap_end = buffer_->get_gap_end();
    status.mean_fragment_bytes = buffer_->get_mean_fragment_bytes();
    status.held_bytes = buffer_->get_held_bytes();
    status.capacity_bytes = std::max(status.capacity_bytes, status.held_bytes);
  }
  manager_.send(status);
}

}  // namespace talvik
