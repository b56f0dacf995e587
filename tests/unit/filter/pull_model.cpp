#include "unit/filter/pull_model.h"

#include <gtest/gtest.h>

#include <utility>

namespace talvik {
namespace {

constexpr RunNumber kRun = 1;
constexpr NodeId kFilter{Role::kFilter, 0};
constexpr size_t kPacketOverhead = 100;

}  // namespace

FragmentLookup PullModel::Source::find_fragment(RunNumber run, EventNumber event,
                                                std::optional<Duration> /*stamp*/) const {
  if (event >= pending_from) return {FragmentLookup::kPending};
  const uint32_t payload_size = model_.settings.payload_size;
  if (fragments_.size() > model_.settings.block_events) fragments_.pop_front();
  Bytes& bytes = fragments_.emplace_back(get_fragment_size(payload_size));
  auto* header = new (bytes.data()) FragmentHeader{0, payload_size, event, 0, run, id_, 0};
  header->checksum = compute_fragment_checksum(*header);
  return {FragmentLookup::kHeld, bytes};
}

Bytes PullModel::Source::join_parts(std::span<const ByteView> payload) {
  Bytes bytes;
  for (const ByteView part : payload) Encoder(bytes).write_bytes(part);
  sent_bytes += bytes.size();
  ++sent_message_count;
  return bytes;
}

void PullModel::Source::send_frame(NodeId /*peer*/, MessageType type, ByteView body,
                                   std::span<const ByteView> payload) {
  send_packet({.type = type, .body = body}, join_parts(payload));
}

void PullModel::Source::send_frame_by_reference(NodeId /*peer*/, MessageType type, ByteView body,
                                                std::span<const ByteView> payload) {
  Bytes bytes = join_parts(payload);
  if (overwrites_references) std::ranges::fill(std::span(bytes).subspan(bytes.size() / 3), 0xee);
  send_packet({.type = type, .body = body}, bytes);
}

void PullModel::Source::send_datagrams(NodeId /*peer*/, MessageType type, ByteView body,
                                       std::span<const ByteView> payload) {
  const Bytes bytes = join_parts(payload);
  DatagramPart part{0, static_cast<uint32_t>(bytes.size())};
  do {
    const size_t size = std::min(model_.settings.part_size, bytes.size() - part.offset);
    send_packet({.type = type, .body = body, .datagram = part},
                ByteView(bytes).subspan(part.offset, size));
    part.offset += size;
  } while (part.offset < part.total_size);
}

void PullModel::Source::send_packet(Frame frame, ByteView payload) {
  frame.peer = {Role::kReadout, id_};
  frame.payload_size = payload.size();
  if (frame.datagram && !payload.empty() && payload_drop_count > 0) {
    --payload_drop_count;
    return;
  }
  const Settings& path = model_.settings;
  const Time end_time = std::max(model_.port_idle_time_, model_.now_) +
                        from_seconds(static_cast<double>(payload.size() + kPacketOverhead) /
                                     path.link_bytes_per_second);
  ++model_.packet_count;
  if (frame.datagram &&
      to_seconds(end_time - model_.now_) * path.link_bytes_per_second > path.queue_bytes) {
    ++model_.drop_count;
    return;
  }
  model_.port_idle_time_ = end_time;
  model_.schedule_delivery(
      *this, frame.datagram.has_value(), end_time + path.round_trip / 2 + response_delay,
      [&model = model_, frame, body = Bytes(frame.body.begin(), frame.body.end()),
       bytes = Bytes(payload.begin(), payload.end())]() mutable {
        frame.body = body;
        const PayloadTarget target = bytes.empty() ? PayloadTarget{PayloadTarget::kDiscard}
                                                   : model.puller_.get_payload_target(frame);
        ASSERT_NE(target.action, PayloadTarget::kReject);
        if (!frame.datagram && !bytes.empty() && std::exchange(model.breaks_next_frame, false)) {
          model.puller_.handle_disconnect(frame.peer.index);
          return model.puller_.handle_connect(frame.peer.index);
        }
        if (target.action == PayloadTarget::kReceive) std::ranges::copy(bytes, target.buffer);
        ASSERT_TRUE(model.puller_.handle_response(frame, model.now_));
      });
}

void PullModel::FilterTransport::send_frame(NodeId peer, MessageType type, ByteView body,
                                            std::span<const ByteView> /*payload*/) {
  send_packet(peer.index, {kFilter, type, body});
}

bool PullModel::FilterTransport::check_datagram_path(NodeId peer, Time /*now*/) {
  if (!model_.get_source(peer.index).drops_datagrams) untested_paths_.erase(peer.index);
  return !untested_paths_.contains(peer.index);
}

void PullModel::FilterTransport::send_datagrams(NodeId peer, MessageType type, ByteView body,
                                                std::span<const ByteView> /*payload*/) {
  send_packet(peer.index, {kFilter, type, body, 0, DatagramPart{}});
}

void PullModel::FilterTransport::send_packet(SourceId source, Frame frame) {
  model_.schedule_delivery(
      model_.get_source(source), frame.datagram.has_value(),
      model_.now_ + model_.settings.round_trip / 2,
      [&model = model_, source, frame,
       body = Bytes(frame.body.begin(), frame.body.end())]() mutable {
        frame.body = body;
        ASSERT_TRUE(model.get_source(source).server.handle_message(frame, model.now_));
        model.get_source(source).server.answer_deferred_messages(model.now_);
      });
}

PullModel::PullModel(const Settings& initial_settings) : settings(initial_settings) {
  for (SourceId source = 0; source < settings.source_count; ++source) {
    sources_.push_back(std::make_unique<Source>(*this, source));
    puller_.handle_connect(source);
  }
  puller_.handle_status({.run = kRun, .source_count = settings.source_count});
}

void PullModel::serve_only_backlog(SourceId source) {
  ManagerStatus status{.run = kRun, .source_count = settings.source_count};
  status.down_sources = status.serving_sources = status.probed_sources = {source};
  puller_.handle_status(status);
  missing_fragment_count = 0;
}

size_t PullModel::get_block_bytes() const {
  return get_fragment_size(settings.payload_size) * settings.block_events * settings.source_count;
}

void PullModel::schedule_delivery(const Source& source, bool is_datagram, Time time,
                                  const std::function<void()>& deliver) {
  if (!is_datagram) {
    if (!source.drops_frames) deliveries_.emplace(time + source.frame_delay, deliver);
    return;
  }
  if (source.drops_datagrams || random_.draw_uniform() < settings.loss_probability) return;
  do {
    deliveries_.emplace(
        time + from_seconds(random_.draw_uniform() * to_seconds(settings.max_jitter)), deliver);
  } while (random_.draw_uniform() < settings.duplication_probability);
}

void PullModel::assign_block() {
  attempts_.emplace_back(std::make_shared<Attempt>())->assignment = {
      .run = kRun,
      .events = {next_event_, settings.block_events},
      .estimated_bytes = get_block_bytes()};
  next_event_ += settings.block_events;
  deadline_ = now_;
}

void PullModel::run_step(Time end_time) {
  now_ = std::min({deadline_, deliveries_.empty() ? kNever : deliveries_.begin()->first, end_time});
  while (!deliveries_.empty() && deliveries_.begin()->first <= now_) {
    deliveries_.extract(deliveries_.begin()).mapped()();
  }
  deadline_ = puller_.advance(now_);
  built_count += std::erase_if(attempts_, [this](const std::shared_ptr<Attempt>& attempt) {
    EXPECT_FALSE(attempt->failure);
    if (!attempt->builder->is_complete()) return attempt->failure.has_value();
    deadline_ = now_;  // Another block may wait for the memory.
    SelectionJob job;
    const BlockOutcome outcome = attempt->builder->finish(job);
    EXPECT_TRUE(outcome.missing.empty() || missing_fragment_count);
    for (const MissingRange& range : outcome.missing)
      missing_fragment_count = missing_fragment_count.value_or(0) + range.count;
    return true;
  });
}

double PullModel::run_for(Duration duration, size_t block_count) {
  built_count = packet_count = drop_count = 0;
  for (const Time end_time = now_ + duration; now_ < end_time; run_step(end_time)) {
    while (attempts_.size() < block_count) assign_block();
  }
  return static_cast<double>(built_count * get_block_bytes()) / settings.link_bytes_per_second /
         to_seconds(duration);
}

void PullModel::pause_filter(Duration duration) {
  now_ += duration;
  for (auto& [time, deliver] : std::exchange(deliveries_, {}))
    deliveries_.emplace(time + duration, std::move(deliver));
  deadline_ = puller_.advance(now_);
}

Duration PullModel::build_block() {
  const Time start_time = now_;
  assign_block();
  while (!attempts_.empty() && now_ < start_time + 10s) run_step(start_time + 10s);
  EXPECT_TRUE(attempts_.empty());
  return now_ - start_time;
}

}  // namespace talvik
