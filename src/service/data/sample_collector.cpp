#include "service/data/sample_collector.h"

#include <cmath>
#include <utility>

namespace talvik {
namespace {

constexpr double kMaxBytesPerSecond = 20e6;
constexpr double kSizeWindow = 20;
constexpr double kInitialSampleSize = 1e6;
// A request reaches this far ahead, and the next is sent while a third of that is left.
constexpr double kLookaheadSeconds = 1.5;
constexpr Duration kMinRequestInterval = 200ms;
// A request may wait for the next burst for longer than a filter keeps it.
constexpr Duration kRepetitionInterval = 5s;
constexpr size_t kMaxRecentEventCount = 4096;

bool is_sample(const Frame& frame) {
  return frame.peer.role == Role::kFilter && frame.type == EventSample::kType;
}

EventNumber get_end_event(const SampleRequest& request) {
  return request.first_event + uint64_t{request.stride} * request.count;
}

}  // namespace

SampleCollector::SampleCollector(Node& storage, Transport& transport, SampleBuffer& buffer)
    : storage_(storage),
      transport_(transport),
      buffer_(buffer),
      fetcher_(transport),
      sample_size_(kSizeWindow, kInitialSampleSize) {}

void SampleCollector::handle_connect(NodeId peer, Time now) {
  if (peer.role == Role::kFilter) payloads_.try_emplace(peer.index);
  storage_.handle_connect(peer, now);
}

void SampleCollector::handle_disconnect(NodeId peer, Time now) {
  if (peer.role == Role::kFilter) {
    payloads_.erase(peer.index);
    fetcher_.handle_disconnect(peer.index);
  }
  storage_.handle_disconnect(peer, now);
}

PayloadTarget SampleCollector::get_payload_target(const Frame& frame, Time now) {
  if (!is_sample(frame)) return storage_.get_payload_target(frame, now);
  if (frame.payload_size > kMaxSampleSize) return {PayloadTarget::kReject};
  Bytes& payload = payloads_[frame.peer.index];
  payload.resize(frame.payload_size);
  return {PayloadTarget::kReceive, payload.data()};
}

bool SampleCollector::handle_message(const Frame& frame, Time now) {
  if (is_sample(frame)) {
    return dispatch_message<EventSample>(frame, [&](const EventSample& sample) {
      fetcher_.handle_sample(frame.peer.index, sample.event, now);
      add_sample(sample, std::exchange(payloads_[frame.peer.index], {}), now);
    });
  }
  if (frame.peer.role == Role::kFilter && frame.type == SampleOffer::kType) {
    return dispatch_message<SampleOffer>(frame, [&](const SampleOffer& offer) {
      fetcher_.handle_offer(frame.peer.index, offer, now);
    });
  }
  if (frame.peer.role == Role::kManager &&
      dispatch_message<ManagerStatus>(frame,
                                      [&](const auto& status) { track_progress(status, now); })) {
    request_samples(now);
  }
  return storage_.handle_message(frame, now);
}

void SampleCollector::track_progress(const ManagerStatus& status, Time now) {
  if (status.run < run_) return;
  if (std::exchange(run_, status.run) != status.run) {
    position_ = fired_end_ = 0;
    requests_.clear();
    event_rate_ = {};
    recent_events_.clear();
  }
  // A request for events that are already assigned would get only those whose selection is slow.
  position_ = std::max(position_, status.assigned_end.value_or(0));
  fired_end_ = std::max({fired_end_, position_, status.fired_end});
  event_rate_.add_reading(fired_end_, now);
  while (!requests_.empty() && get_end_event(requests_.front()) <= position_) requests_.pop_front();
}

// The stride follows the peak rate, so that it is the same before, in and after a burst.
void SampleCollector::request_samples(Time now) {
  const double rate_hz = std::min<double>(buffer_.get_requested_rate(now),
                                          kMaxBytesPerSecond / sample_size_.get_value());
  if (rate_hz == 0) return;
  const double lookahead =
      std::min<double>(event_rate_.get_rate_hz() * kLookaheadSeconds, UINT32_MAX);
  // After a drop of the event rate, the last request would yield few samples for a long time.
  if (!requests_.empty() &&
      get_end_event(requests_.back()) > position_ + static_cast<uint64_t>(4 * lookahead) + 1)
    requests_.clear();
  if (now >= repetition_time_) {
    repetition_time_ = now + kRepetitionInterval;
    for (const SampleRequest& request : requests_) send_request(request);
  }
  const EventNumber first_event = requests_.empty() ? position_ : get_end_event(requests_.back());
  const auto covered_count = static_cast<double>(first_event - position_);
  if (covered_count >= lookahead / 3 || now < request_time_ + kMinRequestInterval) return;
  request_budget_ = std::min(request_budget_ + rate_hz * to_seconds(now - request_time_),
                             rate_hz * kLookaheadSeconds);
  request_time_ = now;
  if (request_budget_ < 1) return;
  const double event_count = std::ceil(lookahead - covered_count);
  const double stride = std::max(std::round(lookahead / kLookaheadSeconds / rate_hz),
                                 std::ceil(event_count / std::floor(request_budget_)));
  const SampleRequest request{run_, first_event, static_cast<uint32_t>(stride),
                              static_cast<uint32_t>(std::ceil(event_count / stride))};
  request_budget_ -= request.count;
  send_request(requests_.emplace_back(request));
  repetition_time_ = now + kRepetitionInterval;
}

void SampleCollector::send_request(const SampleRequest& request) {
  for (const auto& [filter, payload] : payloads_) transport_.send({Role::kFilter, filter}, request);
}

void SampleCollector::add_sample(const EventSample& sample, const Bytes& fragments, Time now) {
  if (sample.run != run_ || !recent_events_.insert(sample.event).second) return;
  if (recent_events_.size() > kMaxRecentEventCount) recent_events_.erase(recent_events_.begin());
  Bytes encoded;
  const auto write_fields = [&](const auto&... fields) { (Encoder(encoded).write(fields), ...); };
  write_fields(sample.run, sample.event, sample.source_count, sample.flags, sample.paths,
               fragments);
  write_fields(sample.luminosity_block, sample.trigger_type);
  static_assert(sizeof sample.luminosity_block + sizeof sample.trigger_type ==
                SampleBuffer::kContextSize);
  sample_size_.add_sample(static_cast<double>(encoded.size()));
  buffer_.add_sample(std::move(encoded), now);
}

}  // namespace talvik
