#include "roles/aggregator/relay_transport.h"

#include "base/log.h"

namespace talvik {
namespace {

constexpr Duration kProbeInterval = 1s;
// TCP's own keepalive would close the idle direct connection after one lost probe, so a filter that
// relays sends a frame there before the probes start. All filters together send one per
// kKeepaliveSpacing.
constexpr Duration kKeepaliveSpacing = 3ms;
constexpr Duration kMinKeepalivePeriod = 500ms;
constexpr Duration kMaxKeepalivePeriod = 6s;
constexpr double kOperationWindow = 2048;

}  // namespace

RelayTransport::RelayTransport(const RelaySettings& settings, uint64_t seed, Transport& network)
    : ForwardingTransport(network),
      settings_(settings),
      peer_role_(settings.own_aggregator ? Role::kManager : Role::kFilter),
      repeat_timeout_(settings.hedge_timeout / 2),
      random_(seed),
      queues_(settings.aggregator_count,
              BatchQueue(settings.own_aggregator ? 0ms : kMergeInterval)),
      merge_factor_(kOperationWindow) {
  for (uint16_t index = 0; index < settings.aggregator_count; ++index) {
    disconnected_aggregators_.insert(index);
  }
}

void RelayTransport::send_frame(NodeId peer, MessageType type, ByteView body,
                                std::span<const ByteView> payload) {
  if (peer.role != peer_role_) return get_network().send_frame(peer, type, body, payload);
  Channel* channel = find_channel(peer);
  if (channel == nullptr) return;
  if (!payload.empty() || body.size() > kMaxRelayedBodySize)
    use_direct_path(*channel, "a large message");
  if (recent_receivers_.empty() || recent_receivers_.back() != peer)
    recent_receivers_.push_back(peer);
  const uint64_t sequence = channel->sent_count++;
  if (!channel->is_relayed) {
    count_direct_frame(peer);
    return get_network().send_frame(peer, type, body, payload);
  }
  channel->unacknowledged.push_back(
      {.sequence = sequence, .type = type, .body = {body.begin(), body.end()}});
  relay_frame(*channel, channel->unacknowledged.back());
}

void RelayTransport::send_frame_by_reference(NodeId peer, MessageType type, ByteView body,
                                             std::span<const ByteView> payload) {
  if (peer.role == peer_role_) return send_frame(peer, type, body, payload);
  get_network().send_frame_by_reference(peer, type, body, payload);
}

void RelayTransport::disconnect(NodeId peer) {
  close_channel(peer);
  get_network().disconnect(peer);
}

uint64_t RelayTransport::get_malformed_frame_count() const {
  return get_network().get_malformed_frame_count() + malformed_frame_count_;
}

Duration RelayTransport::get_message_cost() const {
  return from_seconds(to_seconds(get_network().get_message_cost()) /
                      std::max(merge_factor_.get_value(), 1.0));
}

void RelayTransport::handle_connect(NodeId peer, Time now) {
  if (peer.role == Role::kAggregator) {
    disconnected_aggregators_.erase(peer.index);
    return;
  }
  if (peer.role == peer_role_) {
    if (peer.index >= channels_.size()) channels_.resize(peer.index + 1);
    Channel& channel = channels_[peer.index].emplace(Channel{peer});
    if (settings_.own_aggregator) {
      channel.session = random_.draw_bits() | 1;
      channel.aggregator = *settings_.own_aggregator;
      get_network().send(peer, RelayOffer{channel.session, channel.aggregator});
    }
  }
  node_->handle_connect(peer, now);
}

void RelayTransport::handle_disconnect(NodeId peer, Time now) {
  if (peer.role != Role::kAggregator) {
    close_channel(peer);
    return node_->handle_disconnect(peer, now);
  }
  disconnected_aggregators_.insert(peer.index);
  for (std::optional<Channel>& channel : channels_) {
    if (channel && channel->aggregator == peer.index) use_direct_path(*channel, "a disconnect");
  }
}

PayloadTarget RelayTransport::get_payload_target(const Frame& frame, Time now) {
  return frame.peer.role == Role::kAggregator ? PayloadTarget{}
                                              : node_->get_payload_target(frame, now);
}

bool RelayTransport::handle_message(const Frame& frame, Time now) {
  if (frame.peer.role == Role::kAggregator) {
    return dispatch_message<RelayBatch>(
        frame, [&](const RelayBatch& batch) { handle_relayed_batch(batch, now); });
  }
  Channel* channel = find_channel(frame.peer);
  if (channel == nullptr) return node_->handle_message(frame, now);
  if (frame.type == RelayOffer::kType) {
    return dispatch_message<RelayOffer>(
        frame, [&](const RelayOffer& offer) { return handle_offer(*channel, offer); });
  }
  if (frame.type == RelayBatch::kType) {
    return dispatch_message<RelayBatch>(frame, [&](const RelayBatch& batch) {
      return handle_direct_batch(frame.peer, batch, now);
    });
  }
  // It needs no sequence number: each earlier frame was acknowledged, or precedes it on this path.
  ++channel->received_count;
  count_direct_frame(frame.peer);
  return node_->handle_message(frame, now);
}

// Calls `handler` for each due timer that `is_needed`, and returns the time of the next such timer.
Time RelayTransport::expire_timers(TimerQueue& timers, Time now, const auto& is_needed,
                                   const auto& handler) {
  for (; !timers.empty(); timers.pop()) {
    const Timer& timer = timers.top();
    Channel* channel = find_channel(timer.peer);
    if (channel == nullptr || channel->session != timer.session || !is_needed(*channel, timer))
      continue;
    if (now < timer.time) return timer.time;
    handler(*channel);
  }
  return kNever;
}

Time RelayTransport::advance(Time now) {
  Time deadline = node_->advance(now);
  for (const NodeId peer : recent_receivers_) {
    if (Channel* channel = find_channel(peer)) handle_sent_frames(*channel, now);
  }
  recent_receivers_.clear();
  last_direct_peer_.reset();
  const Time repeat_time = expire_timers(
      repeat_timers_, now,
      [](const Channel& channel, const Timer& timer) {
        return !channel.unacknowledged.empty() &&
               channel.unacknowledged.front().sequence < timer.sent_count;
      },
      [this](Channel& channel) { use_direct_path(channel, "a timeout"); });
  const Time acknowledgement_time = expire_timers(
      acknowledgement_timers_, now,
      [](const Channel& channel, const Timer& timer) {
        return channel.acknowledgement_time == timer.time;
      },
      [this](Channel& channel) { relay_frame(channel, {.kind = RelayFrame::kAcknowledgement}); });
  for (NodeId aggregator{Role::kAggregator}; aggregator.index < queues_.size();
       ++aggregator.index) {
    const auto send_batch = [&](const RelayBatch& batch) {
      count_batch(batch);
      get_network().send(aggregator, batch);
    };
    deadline = std::min(deadline, queues_[aggregator.index].flush(now, send_batch));
  }
  return std::min({deadline, repeat_time, acknowledgement_time});
}

RelayTransport::Channel* RelayTransport::find_channel(NodeId peer) {
  if (peer.role != peer_role_ || peer.index >= channels_.size()) return nullptr;
  std::optional<Channel>& channel = channels_[peer.index];
  return channel ? &*channel : nullptr;
}

void RelayTransport::close_channel(NodeId peer) {
  if (find_channel(peer) != nullptr) channels_[peer.index].reset();
}

bool RelayTransport::handle_offer(Channel& channel, const RelayOffer& offer) const {
  if (channel.session != 0 || offer.session == 0 || offer.aggregator >= queues_.size())
    return false;
  channel.session = offer.session;
  channel.aggregator = offer.aggregator;
  return true;
}

void RelayTransport::handle_relayed_batch(const RelayBatch& batch, Time now) {
  count_batch(batch);
  for (const RelayFrame& frame : batch.frames) {
    const NodeId peer{peer_role_, frame.peer};
    Channel* channel = find_channel(peer);
    if (channel == nullptr || channel->session != frame.session) continue;
    if (handle_frame(*channel, frame, now)) continue;
    // The sender is at fault, so the rest of its group keeps the aggregator.
    if (std::has_single_bit(++malformed_frame_count_)) {
      spdlog::warn("closed the connection to {} after a malformed relayed frame (count={})",
                   format_node_id(peer), malformed_frame_count_);
    }
    disconnect(peer);
  }
}

bool RelayTransport::handle_direct_batch(NodeId peer, const RelayBatch& batch, Time now) {
  for (const RelayFrame& frame : batch.frames) {
    Channel* channel = find_channel(peer);
    if (channel == nullptr) break;
    if (frame.kind == RelayFrame::kProbe) {
      get_network().send(peer,
                         RelayBatch{{{.kind = RelayFrame::kEcho, .sequence = frame.sequence}}});
    } else if (frame.kind == RelayFrame::kEcho) {
      if (frame.sequence == channel->probe_count)
        channel->echo_deadline = now + repeat_timeout_ / 2;
    } else {
      // Otherwise the answer to a repeated frame could wait for a second timeout.
      use_direct_path(*channel, "a repeated frame");
      if (!handle_frame(*channel, frame, now)) return false;
    }
  }
  return true;
}

// The role may close `channel` during the call.
bool RelayTransport::handle_frame(Channel& channel, const RelayFrame& frame, Time now) {
  if (frame.kind > RelayFrame::kEcho || frame.received_count > channel.sent_count) return false;
  while (!channel.unacknowledged.empty() &&
         channel.unacknowledged.front().sequence < frame.received_count) {
    channel.unacknowledged.pop_front();
  }
  if (frame.kind == RelayFrame::kProbe)
    relay_frame(channel, {.kind = RelayFrame::kEcho, .sequence = frame.sequence});
  if (frame.kind == RelayFrame::kEcho && frame.sequence == channel.probe_count &&
      now < channel.echo_deadline) {
    channel.is_relayed = true;
    channel.extra_timeout =
        std::clamp(2 * (now - channel.probe_time) - repeat_timeout_, 0ns, kProbeInterval);
  }
  if (frame.kind != RelayFrame::kData) return true;
  // A frame after a gap stays unacknowledged, so its sender repeats it.
  if (frame.sequence != channel.received_count) return true;
  ++channel.received_count;
  if (channel.acknowledgement_time == kNever) {
    channel.acknowledgement_time = now + repeat_timeout_ / 4;
    acknowledgement_timers_.push({channel.acknowledgement_time, channel.peer, channel.session});
  }
  return node_->handle_message({channel.peer, frame.type, frame.body}, now);
}

void RelayTransport::relay_frame(Channel& channel, RelayFrame frame) {
  frame.peer = channel.peer.index;
  frame.session = channel.session;
  frame.received_count = channel.received_count;
  channel.acknowledgement_time = kNever;
  queues_[channel.aggregator].add_frame(std::move(frame));
}

void RelayTransport::use_direct_path(Channel& channel, std::string_view cause) {
  if (!std::exchange(channel.is_relayed, false)) return;
  if (std::has_single_bit(++fallback_count_)) {
    spdlog::info("messages to {} bypass aggregator:{} after {} (count={})",
                 format_node_id(channel.peer), channel.aggregator, cause, fallback_count_);
  }
  for (RelayFrame& frame : channel.unacknowledged)
    get_network().send(channel.peer, RelayBatch{{std::move(frame)}});
  channel.unacknowledged.clear();
}

// Does the part of send_frame that needs the time.
void RelayTransport::handle_sent_frames(Channel& channel, Time now) {
  if (!channel.is_relayed) return send_probes(channel, now);
  if (now >= channel.probe_time + 2 * kProbeInterval) channel.extra_timeout = {};
  repeat_timers_.push({now + repeat_timeout_ + channel.extra_timeout, channel.peer, channel.session,
                       channel.sent_count});
  if (!settings_.own_aggregator || now < channel.keepalive_time) return;
  channel.keepalive_time = now + std::clamp<Duration>(kKeepaliveSpacing * settings_.filter_count,
                                                      kMinKeepalivePeriod, kMaxKeepalivePeriod);
  get_network().send_frame(channel.peer, MessageType::kKeepalive, {}, {});
}

void RelayTransport::send_probes(Channel& channel, Time now) {
  if (channel.session == 0 || now < channel.probe_time + kProbeInterval ||
      disconnected_aggregators_.contains(channel.aggregator)) {
    return;
  }
  channel.probe_time = now;
  channel.echo_deadline = kNever;
  const RelayFrame probe{.kind = RelayFrame::kProbe, .sequence = ++channel.probe_count};
  get_network().send(channel.peer, RelayBatch{{probe}});
  relay_frame(channel, probe);
}

// Consecutive messages of one peer would have shared a read or write.
void RelayTransport::count_batch(const RelayBatch& batch) {
  int operation_count = 0;
  std::optional<uint16_t> last_peer;
  for (const RelayFrame& frame : batch.frames) {
    if (frame.kind == RelayFrame::kData && std::exchange(last_peer, frame.peer) != frame.peer)
      ++operation_count;
  }
  merge_factor_.add_sample(operation_count);
}

void RelayTransport::count_direct_frame(NodeId peer) {
  if (std::exchange(last_direct_peer_, peer) != peer) merge_factor_.add_sample(1);
}

}  // namespace talvik
