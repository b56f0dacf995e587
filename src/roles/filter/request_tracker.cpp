#include "roles/filter/request_tracker.h"

#include <algorithm>
#include <utility>

#include "base/assert.h"

namespace talvik {
namespace {

constexpr int kTimeoutFactor = 3;
// Probes add to the load of a readout that is behind, so they come early only where a loss is
// likely.
constexpr Duration kCongestedTimeoutMargin = 2ms;
constexpr Duration kTimeoutMargin = 20ms;
constexpr Duration kMaxProbeInterval = 100ms;
constexpr Duration kMaxLagAllowance = 1s;
// A channel is silent after this many unanswered probes, and this much longer than twice the
// source's last response time. The count keeps a pause of the filter itself from counting.
constexpr uint32_t kSilenceProbeCount = 2;
constexpr Duration kSilenceTime = 40ms;

Delivery get_delivery(bool is_datagram) {
  return is_datagram ? Delivery::kDatagram : Delivery::kCopy;
}

bool is_valid_answer(const Frame& frame, const FragmentResponse& response, EventRange events) {
  return response.events.is_valid() && response.events.first == events.first &&
         response.events.count <= events.count && response.status <= FragmentResponse::kTruncated &&
         (response.status == FragmentResponse::kNotYet) == (frame.payload_size == 0) &&
         (response.status != FragmentResponse::kTruncated || frame.datagram);
}

}  // namespace

RequestTracker::RequestTracker(size_t source_count, Transport& transport, PullWindow& window,
                               SourceLatency& latency, Listener& listener, uint64_t seed)
    : transport_(transport),
      window_(window),
      latency_(latency),
      listener_(listener),
      links_(source_count),
      next_id_(seed / 2) {}

void RequestTracker::handle_connect(SourceId source) {
  links_[source].is_connected = true;
  listener_.handle_reachability_change();
}

void RequestTracker::handle_disconnect(SourceId source) {
  Link& link = links_[source];
  while (!link.entries.empty()) {
    listener_.handle_lost_request(remove_entry(link, link.entries.size() - 1).request);
  }
  link = {};
  listener_.handle_reachability_change();
}

bool RequestTracker::is_reachable(SourceId source) const {
  const Link& link = links_[source];
  return link.is_connected && std::ranges::none_of(link.channels, &Channel::is_silent);
}

void RequestTracker::set_deadline(Entry& entry, Time deadline) {
  entry.deadline = deadline;
  deadline_ = std::min(deadline_, deadline);
}

void RequestTracker::send_request(PullRequest request, uint32_t max_bytes,
                                  std::span<const Duration> trigger_times, Time now) {
  const SourceId source = request.pull.source;
  TALVIK_ASSERT(is_connected(source), "source={}", source);
  transport_.send({Role::kReadout, source},
                  FragmentRequest{request.run,
                                  request.events,
                                  max_bytes,
                                  next_id_,
                                  request.may_wait,
                                  request.pull.needs_copy,
                                  {trigger_times.begin(), trigger_times.end()}},
                  {}, get_delivery(request.is_datagram));
  const bool expects_loss = request.share.fills_window || window_.is_congested(now);
  Duration timeout = kTimeoutFactor * latency_.get_typical_time() +
                     (expects_loss ? kCongestedTimeoutMargin : kTimeoutMargin);
  if (request.may_wait || !window_.is_congested(now)) {
    timeout += std::min(2 * latency_.get_last_time(source), kMaxLagAllowance);
  }
  if (!request.may_wait) {
    // While nothing arrives, each window of requests waits twice as long as the previous one.
    stall_time_ = stall_time_.value_or(now);
    timeout += std::min(now - *stall_time_, kMaxProbeInterval);
  }
  if (request_count_++ == 0) deadline_ = kNever;
  set_deadline(links_[source].entries.emplace_back(Entry{next_id_++, std::move(request), now}),
               now + timeout);
}

// Returns null for a duplicate, and for the answer to a request that was taken for lost.
RequestTracker::Entry* RequestTracker::find_entry(const Frame& frame,
                                                  const FragmentResponse& response) {
  std::vector<Entry>& entries = links_[frame.peer.index].entries;
  const auto entry = std::ranges::lower_bound(entries, response.id, {}, &Entry::id);
  if (entry == entries.end() || entry->id != response.id ||
      entry->request.is_datagram != frame.datagram.has_value()) {
    return nullptr;
  }
  // A request that the network duplicates has two responses, which may differ.
  if (frame.datagram && entry->received_size > 0 &&
      (frame.datagram->total_size != entry->response_size ||
       entry->received_parts.test(frame.datagram->offset / kMinPayloadPartSize))) {
    return nullptr;
  }
  return &*entry;
}

PayloadTarget RequestTracker::get_payload_target(const Frame& frame) {
  const std::optional<FragmentResponse> response = decode<FragmentResponse>(frame.body);
  if (frame.type != FragmentResponse::kType || !response) return {};
  Entry* entry = find_entry(frame, *response);
  if (entry == nullptr) return {PayloadTarget::kDiscard};
  PullRequest& request = entry->request;
  if (!is_valid_answer(frame, *response, request.events)) return {};
  std::shared_ptr<Attempt> attempt = request.attempt.lock();
  if (!attempt || !attempt->is_building() || response->status != FragmentResponse::kData) {
    return {PayloadTarget::kDiscard};
  }
  if (request.payload.empty()) {
    const size_t size = frame.datagram ? frame.datagram->total_size : frame.payload_size;
    uint8_t* buffer = attempt->builder->allocate_response(size);
    if (buffer == nullptr) {
      attempt->failure = BlockReturn::kOversized;
      return {PayloadTarget::kDiscard};
    }
    request.payload = {buffer, size};
  }
  if (frame.datagram) return {PayloadTarget::kReceive, &request.payload[frame.datagram->offset]};
  links_[frame.peer.index].receiver = std::move(attempt);
  return {PayloadTarget::kReceive, request.payload.data()};
}

bool RequestTracker::handle_message(const Frame& frame, Time now) {
  Channel& channel = links_[frame.peer.index].channels[frame.datagram ? 1 : 0];
  if (channel.probe_count > 0 && std::exchange(channel, {}).is_silent)
    listener_.handle_reachability_change();
  return dispatch_message<FragmentResponse>(
             frame, [&](const auto& response) { return handle_response(frame, response, now); }) ||
         dispatch_message<PullEcho>(frame,
                                    [&](const auto& echo) { handle_echo(frame, echo, now); });
}

bool RequestTracker::handle_response(const Frame& frame, const FragmentResponse& response,
                                     Time now) {
  Link& link = links_[frame.peer.index];
  if (!frame.datagram) link.receiver.reset();
  Entry* entry = find_entry(frame, response);
  if (entry == nullptr) return true;
  if (!is_valid_answer(frame, response, entry->request.events)) return false;
  stall_time_.reset();
  if (const std::optional<DatagramPart> part = frame.datagram) {
    entry->response_size = part->total_size;
    entry->received_size += frame.payload_size;
    entry->received_parts.set(part->offset / kMinPayloadPartSize);
    if (entry->received_size < part->total_size) {
      if (part->offset + frame.payload_size == part->total_size) set_deadline(*entry, now);
      return true;
    }
  }
  const Duration response_time = now - entry->send_time;
  if (response.status != FragmentResponse::kNotYet) {
    window_.handle_response(entry->request.share,
                            frame.datagram ? entry->received_size : frame.payload_size,
                            response_time, now);
    latency_.add_sample(frame.peer.index, response_time, response.has_waited);
  }
  listener_.handle_answer(remove_entry(link, entry - link.entries.data()).request, response, now);
  return true;
}

void RequestTracker::handle_echo(const Frame& frame, const PullEcho& echo, Time now) {
  Link& link = links_[frame.peer.index];
  // The connection carries what the datagram path does not.
  const bool is_path_broken = link.channels[1].is_silent;
  if (is_path_broken) {
    transport_.reset_datagram_path(frame.peer);
    link.channels[1] = {};
    listener_.handle_reachability_change();
  }
  for (size_t index = link.entries.size(); index-- > 0;) {
    const Entry& entry = link.entries[index];
    const PullRequest& request = entry.request;
    if (entry.id > echo.id) continue;
    const bool is_waiting = request.may_wait && std::pair(request.run, request.events.get_end()) >
                                                    std::pair(echo.awaited_run, echo.awaited_event);
    if (request.is_datagram && frame.datagram && !is_waiting) {
      const size_t lost_bytes =
          entry.received_size > 0 ? entry.response_size - entry.received_size : request.share.bytes;
      window_.handle_loss(request.share, lost_bytes + request.sampled_bytes, now);
    } else if (!(request.is_datagram && is_path_broken) && !request.attempt.expired()) {
      continue;
    }
    listener_.handle_lost_request(remove_entry(link, index).request);
  }
}

RequestTracker::Entry RequestTracker::remove_entry(Link& link, size_t index) {
  Entry entry = std::move(link.entries[index]);
  link.entries.erase(link.entries.begin() + static_cast<ptrdiff_t>(index));
  window_.release_share(entry.request.share);
  --request_count_;
  // An unanswered probe says nothing about the requests of a later time.
  if (link.entries.empty() && !link.channels[1].is_silent) link.channels[1] = {};
  return entry;
}

void RequestTracker::check_timeouts(Time now) {
  if (now < get_deadline()) return;
  deadline_ = kNever;
  for (size_t source = 0; source < links_.size(); ++source) {
    if (!links_[source].entries.empty()) check_link(source, now);
  }
}

void RequestTracker::check_link(SourceId source, Time now) {
  Link& link = links_[source];
  std::array<bool, 2> needs_probe{};
  for (Entry& entry : link.entries) {
    if (entry.deadline > now) continue;
    needs_probe[entry.request.is_datagram ? 1 : 0] = true;
    window_.release_share(entry.request.share);
  }
  // On a congested link a connection stalls for long, so datagrams tell whether the source lives.
  const bool uses_datagram =
      needs_probe[1] ||
      (needs_probe[0] && transport_.check_datagram_path({Role::kReadout, source}, now));
  if (needs_probe[0] || needs_probe[1]) probe_channel(source, uses_datagram, now);
  // On the connection, a probe reveals a readout that has restarted or closed it.
  if (uses_datagram && link.channels[1].is_silent)
    transport_.send({Role::kReadout, source}, PullProbe{next_id_++});
  for (Entry& entry : link.entries) {
    const size_t index = entry.request.is_datagram ? 1 : 0;
    Time deadline = entry.deadline;
    // One probe serves all the late requests of its channel.
    if (needs_probe[index] && !entry.request.share.is_held) {
      const Channel& channel = link.channels[uses_datagram ? 1 : 0];
      const Duration interval =
          std::min(now - entry.send_time,
                   channel.is_silent ? kMaxProbeInterval : channel.silence_time - now);
      deadline = std::max(deadline,
                          now + std::clamp(interval, kCongestedTimeoutMargin, kMaxProbeInterval));
    }
    set_deadline(entry, deadline);
  }
}

void RequestTracker::probe_channel(SourceId source, bool is_datagram, Time now) {
  transport_.send({Role::kReadout, source}, PullProbe{next_id_++}, {}, get_delivery(is_datagram));
  Channel& channel = links_[source].channels[is_datagram ? 1 : 0];
  if (channel.probe_count == 0)
    channel.silence_time = now + kSilenceTime + 2 * latency_.get_path_time(source);
  if (channel.probe_count++ >= kSilenceProbeCount && now >= channel.silence_time &&
      !std::exchange(channel.is_silent, true)) {
    listener_.handle_reachability_change();
  }
}

}  // namespace talvik
