#include "roles/filter/pull/request_tracker.h"

#include <algorithm>
#include <utility>

#include "base/assert.h"
#include "format/fragment_verifier.h"

namespace talvik {
namespace {

constexpr Duration kMaxProbeInterval = 100ms;
// All filters together send one readout at most one useless probe in this time.
constexpr Duration kFarmProbeInterval = 500us;
// Apart from that, a request of this age gets one probe, so the farm's limit on builds bounds
// those.
constexpr Duration kFirstProbeAge = 25ms;
// A channel is silent after this many unanswered probes, and this much longer than two responses
// would take.
constexpr uint32_t kSilenceProbeCount = 2;
constexpr Duration kSilenceTime = 60ms;
// A datagram path that stays silent for this many of the farm's probe intervals may be blocked.
constexpr int kConnectionProbeDelayCount = 4;
// A connection that receives nothing for this much longer than two echoes take is in its backoff.
constexpr Duration kMaxStallTime = 200ms;
// Random losses are rarer.
constexpr double kCongestedLostShare = 0.2;

Delivery get_delivery(bool is_datagram) {
  return is_datagram ? Delivery::kDatagram : Delivery::kCopy;
}

size_t get_payload_offset(const Frame& frame, const FragmentResponse& response) {
  return size_t{response.offset} + (frame.datagram ? frame.datagram->offset : 0);
}

bool is_valid_answer(const Frame& frame, const FragmentResponse& response,
                     const PullRequest& request) {
  const EventRange events = request.events;
  const uint16_t max_appended_count = response.events == events ? request.pull.appended_count : 0;
  return response.appended_count <= max_appended_count && response.events.is_valid() &&
         response.events.first == events.first && response.events.count <= events.count &&
         response.status <= FragmentResponse::kNotYet &&
         (response.status == FragmentResponse::kNotYet) == (frame.payload_size == 0) &&
         (response.total_size == frame.payload_size ||
          (frame.datagram && frame.payload_size > 0)) &&
         response.total_size <= kMaxPayloadSize &&
         get_payload_offset(frame, response) + frame.payload_size <= response.total_size;
}

// A readout composes a response anew for each request, and may have released a fragment meanwhile.
bool has_changed(const PartialResponse& partial, const FragmentResponse& response) {
  return partial.size != response.total_size || partial.events != response.events ||
         partial.appended_count != response.appended_count;
}

}  // namespace

RequestTracker::RequestTracker(const ReadoutLayout& layout, Transport& transport,
                               PullWindow& window, SourceLatency& latency, PullCounters& counters,
                               Listener& listener, uint64_t seed)
    : layout_(layout),
      transport_(transport),
      window_(window),
      latency_(latency),
      counters_(counters),
      listener_(listener),
      budget_(layout.get_source_count()),
      links_(layout.get_source_count()),
      next_id_(seed / 2) {}

void RequestTracker::set_filter_count(uint16_t count) {
  min_probe_interval_ = count * kFarmProbeInterval;
}

void RequestTracker::handle_connect(SourceId source) {
  links_[source].is_connected = true;
  listener_.handle_reachability_change();
}

void RequestTracker::handle_disconnect(SourceId source) {
  Link& link = links_[source];
  while (!link.entries.empty()) {
    listener_.handle_lost_request(remove_entry(link, link.entries.size() - 1));
  }
  link = {};
  listener_.handle_reachability_change();
}

bool RequestTracker::is_reachable(SourceId source) const {
  const Link& link = links_[source];
  return link.is_connected && std::ranges::none_of(link.channels, &Channel::is_silent);
}

bool RequestTracker::is_congested(SourceId source) const {
  return links_[source].lost_share.get_value() > kCongestedLostShare;
}

const PullRequest* RequestTracker::find_oldest_request_if(const auto& predicate) const {
  const Entry* oldest = nullptr;
  for (const Link& link : links_) {
    for (const Entry& entry : link.entries) {
      if ((oldest == nullptr || entry.id < oldest->id) && predicate(entry.request)) oldest = &entry;
    }
  }
  return oldest != nullptr ? &oldest->request : nullptr;
}

const PullRequest* RequestTracker::find_oldest_request(const Attempt& attempt) const {
  return find_oldest_request_if(
      [&](const PullRequest& request) { return request.attempt.lock().get() == &attempt; });
}

void RequestTracker::set_deadline(Entry& entry, Time deadline) {
  entry.deadline = deadline;
  deadline_ = std::min(deadline_, deadline);
}

void RequestTracker::send_request(PullRequest request, uint32_t max_bytes, PayloadRanges ranges,
                                  std::span<const Duration> trigger_times, Time now) {
  const SourceId source = request.pull.source;
  TALVIK_ASSERT(is_connected(source), "source={}", source);
  const uint32_t requested_end = ranges.empty() ? 0 : ranges.back().end;
  transport_.send(layout_.get_peer(source),
                  FragmentRequest{request.run,
                                  request.events,
                                  max_bytes,
                                  next_id_,
                                  request.may_wait,
                                  request.pull.needs_copy,
                                  {trigger_times.begin(), trigger_times.end()},
                                  std::move(ranges),
                                  layout_.get_offset(source),
                                  request.pull.appended_count,
                                  listener_.is_source_down(source)},
                  {}, get_delivery(request.is_datagram));
  ++counters_.requests;
  SourceTrace& trace = request.pull.trace;
  if (trace.request_count++ == 0) trace.start_time = now;
  trace.has_used_connection |= !request.is_datagram;
  Duration timeout = latency_.get_timeout(source) + kTimerResolution;
  if (!request.may_wait) {
    // While nothing arrives, each window of requests waits twice as long as the previous one.
    stall_time_ = stall_time_.value_or(now);
    timeout += std::min(now - *stall_time_, kMaxProbeInterval);
  }
  if (request_count_++ == 0) deadline_ = kNever;
  Entry& entry = links_[source].entries.emplace_back(Entry{.id = next_id_++,
                                                           .request = std::move(request),
                                                           .send_time = now,
                                                           .paused_time = paused_time_,
                                                           .requested_end = requested_end});
  set_deadline(entry, now + timeout);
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
  return &*entry;
}

PayloadTarget RequestTracker::get_payload_target(const Frame& frame) {
  const std::optional<FragmentResponse> response = decode<FragmentResponse>(frame.body);
  if (frame.type != FragmentResponse::kType || !response) return {};
  Entry* entry = find_entry(frame, *response);
  if (entry == nullptr) return {PayloadTarget::kDiscard};
  PullRequest& request = entry->request;
  if (!is_valid_answer(frame, *response, request)) return {};
  PartialResponse& partial = request.pull.response;
  if (partial.size == 0) {
    partial = {.events = response->events,
               .size = response->total_size,
               .appended_count = response->appended_count};
    if (frame.datagram) partial.missing_ranges = {{0, partial.size}};
  }
  std::shared_ptr<Attempt> attempt = request.attempt.lock();
  if (!attempt || !attempt->is_building() || has_changed(partial, *response))
    return {PayloadTarget::kDiscard};
  if (partial.payload.empty()) {
    uint8_t* buffer = attempt->builder->allocate_response(partial.size);
    if (buffer == nullptr) {
      attempt->failure = BlockReturn::kOversized;
      return {PayloadTarget::kDiscard};
    }
    partial.payload = {buffer, partial.size};
  }
  if (!frame.datagram) links_[frame.peer.index].receiver = std::move(attempt);
  return {PayloadTarget::kReceive, &partial.payload[get_payload_offset(frame, *response)],
          frame.datagram ? nullptr : verify_fragments};
}

bool RequestTracker::handle_message(const Frame& frame, Time now) {
  detect_pause(now);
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
  if (!frame.datagram) {
    link.receiver.reset();
    links_[layout_.get_peer(frame.peer.index).index].stall.reset();
  }
  Entry* entry = find_entry(frame, response);
  if (entry == nullptr) return true;
  if (!is_valid_answer(frame, response, entry->request)) return false;
  stall_time_.reset();
  if (frame.datagram) {
    link.part_size = std::max(link.part_size, frame.payload_size);
    link.black_hole.handle_datagram(frame);
  }
  if (entry->received_size == 0) entry->first_byte_time = now;
  entry->received_size += frame.payload_size;
  window_.handle_arrival(entry->request.share, frame.payload_size);
  SourcePull& pull = entry->request.pull;
  pull.trace.has_waited |= response.has_waited || response.status == FragmentResponse::kNotYet;
  if (response.status == FragmentResponse::kNotYet || has_changed(pull.response, response)) {
    pull.response.size = 0;
  } else if (!frame.datagram) {
    pull.response.verified_size = frame.verified_size;
    if (pull.loss_count >= kMaxDatagramLossCount) record_fallback(*entry, frame.payload_size);
    record_response_time(*entry, response, now);
  } else if (!add_datagram(*entry, frame, response, now)) {
    return true;
  }
  link.lost_share.add_sample(0);
  listener_.handle_answer(remove_entry(link, entry - link.entries.data()), response, now);
  return true;
}

// The connection has delivered the `size` bytes of `entry`, which datagrams did not.
void RequestTracker::record_fallback(const Entry& entry, size_t size) {
  Link& link = links_[entry.request.pull.source];
  const NodeId readout = layout_.get_peer(entry.request.pull.source);
  const Duration round_trip =
      std::max(window_.get_round_trip(), transport_.get_network_round_trip(readout).value_or(0ns));
  const bool has_queue = entry.is_overtaken || link.echo_time > 2 * (round_trip + kTimerResolution);
  if (link.black_hole.handle_fallback(size, has_queue)) transport_.reset_datagram_path(readout);
}

// Returns true if all the requested ranges have arrived. Otherwise it may remove `entry`.
bool RequestTracker::add_datagram(Entry& entry, const Frame& frame,
                                  const FragmentResponse& response, Time now) {
  PayloadRanges& missing_ranges = entry.request.pull.response.missing_ranges;
  const auto begin = static_cast<uint32_t>(get_payload_offset(frame, response));
  const auto end = static_cast<uint32_t>(begin + frame.payload_size);
  const size_t missing_size = count_bytes(missing_ranges, entry.requested_end);
  remove_range(missing_ranges, {begin, end});
  const size_t remaining_size = count_bytes(missing_ranges, entry.requested_end);
  if (remaining_size == missing_size) return remaining_size == 0;
  PathEstimator& path = window_.get_path();
  if (end < entry.received_end) path.record_event(PathEvent::kReordering, now);
  entry.received_end = std::max(entry.received_end, end);
  if (end != std::min(entry.requested_end, response.total_size)) return remaining_size == 0;
  record_response_time(entry, response, now);
  if (remaining_size == 0) return true;
  // The last datagram has left a hole. An echo would confirm the loss, but takes a round trip.
  if (path.is_long() && !path.has_recent_event(PathEvent::kReordering, now)) {
    Link& link = links_[frame.peer.index];
    record_loss(link, entry, now);
    listener_.handle_lost_request(remove_entry(link, &entry - link.entries.data()));
  } else {
    mark_late(entry);
    set_deadline(entry, now);
  }
  return false;
}

void RequestTracker::record_response_time(Entry& entry, const FragmentResponse& response,
                                          Time now) {
  window_.handle_response(entry.request.share, entry.received_size, entry.first_byte_time, now);
  const SourceId source = entry.request.pull.source;
  const bool overlaps = entry.send_time < links_[source].sample_time;
  if (!overlaps) links_[source].sample_time = now;
  latency_.add_sample(source,
                      std::max(now - entry.send_time - (paused_time_ - entry.paused_time), 0ns),
                      response.has_waited, overlaps);
}

void RequestTracker::handle_echo(const Frame& frame, const PullEcho& echo, Time now) {
  Link& link = links_[frame.peer.index];
  const NodeId readout = layout_.get_peer(frame.peer.index);
  // The connection carries what the datagram path does not.
  const bool is_path_broken = link.channels[1].is_silent;
  if (is_path_broken) {
    transport_.reset_datagram_path(readout);
    link.channels[1] = {};
    listener_.handle_reachability_change();
  }
  if (const auto probe = std::exchange(link.timed_probe, {}); probe && probe->id == echo.id)
    link.echo_time = now - probe->send_time;
  const uint64_t lost_count = counters_.lost_requests;
  for (size_t index = link.entries.size(); index-- > 0;) {
    Entry& entry = link.entries[index];
    PullRequest& request = entry.request;
    if (entry.id > echo.id) continue;
    const bool is_waiting = request.may_wait && std::pair(request.run, request.events.get_end()) >
                                                    std::pair(echo.awaited_run, echo.awaited_event);
    // A response that has begun may be arriving in the attempt's memory.
    const bool should_repeat = is_waiting && listener_.needs_only_appended_sources(request) &&
                               request.pull.response.size == 0;
    const bool is_overtaken = frame.datagram && !is_waiting;
    if (is_overtaken && request.is_datagram) {
      record_loss(link, entry, now);
    } else if (is_overtaken && check_stall(entry, echo, now)) {
      ++counters_.lost_requests;
      ++request.pull.trace.loss_count;
      link.lost_share.add_sample(1, 2);
      link.black_hole = {};
      request.pull.loss_count = 0;
      request.pull.needs_connection = false;
      request.pull.response = {};  // The connection may still write to its memory.
    } else if (!should_repeat && !(request.is_datagram && is_path_broken) &&
               !request.attempt.expired()) {
      continue;
    }
    listener_.handle_lost_request(remove_entry(link, index));
  }
  bool has_gained_probe = false;
  if (counters_.lost_requests > lost_count) {
    budget_.handle_useful_probe();
    link.black_hole.handle_loss();
    has_gained_probe = std::exchange(link.next_probe_time, {}) > now;
  }
  for (Entry& entry : link.entries) {
    if (entry.is_late && (has_gained_probe || !entry.is_probed)) set_deadline(entry, now);
  }
}

// `echo` has overtaken the response to `entry` on the connection. Returns true if datagrams should
// replace that response.
bool RequestTracker::check_stall(Entry& entry, const PullEcho& echo, Time now) {
  const PullRequest& request = entry.request;
  const NodeId readout = layout_.get_peer(request.pull.source);
  entry.is_overtaken = true;
  std::optional<Stall>& stall = links_[readout.index].stall;
  if (!stall) stall = {next_id_, now};
  if (echo.id < stall->end_id) return false;
  window_.get_path().record_event(PathEvent::kOverflow, now);
  listener_.handle_stalled_connection();
  const Time progress_time = std::max(
      {stall->start_time, entry.send_time, transport_.get_payload_progress_time(readout, now)});
  // An exclusive attempt may have no memory for a second response.
  const std::shared_ptr<Attempt> attempt = request.attempt.lock();
  return now - progress_time > kMaxStallTime + 2 * links_[request.pull.source].echo_time &&
         attempt && !attempt->is_exclusive && !request.pull.needs_copy &&
         transport_.check_datagram_path(readout, now);
}

void RequestTracker::record_loss(Link& link, Entry& entry, Time now) {
  SourcePull& pull = entry.request.pull;
  const PullWindow::Share& share = entry.request.share;
  ++pull.trace.loss_count;
  ++counters_.lost_requests;
  if (entry.received_size == 0) {
    pull.loss_count = std::max(pull.loss_count, link.black_hole.get_loss_count()) + 1;
    link.lost_share.add_sample(1);
    return window_.handle_loss(share, share.bytes, false, now);
  }
  pull.loss_count = 0;
  const PayloadRanges& ranges = pull.response.missing_ranges;
  const bool is_burst = std::ranges::any_of(ranges, [&](PayloadRange range) {
    return std::min(range.end, entry.requested_end) > range.begin + 2 * link.part_size;
  });
  if (is_burst) window_.get_path().record_event(PathEvent::kOverflow, now);
  const size_t lost_size = count_bytes(ranges, entry.requested_end);
  link.lost_share.add_sample(static_cast<double>(lost_size) /
                             static_cast<double>(lost_size + entry.received_size));
  window_.handle_loss(share, lost_size, is_burst, now);
}

PullRequest RequestTracker::remove_entry(Link& link, size_t index) {
  PullRequest request = std::move(link.entries[index].request);
  link.entries.erase(link.entries.begin() + static_cast<ptrdiff_t>(index));
  window_.release_share(request.share);
  --request_count_;
  // An unanswered probe says nothing about the requests of a later time.
  if (link.entries.empty() && std::exchange(link.channels[1], {}).is_silent)
    listener_.handle_reachability_change();
  return request;
}

void RequestTracker::mark_late(Entry& entry) {
  entry.is_late = true;
  window_.release_share(entry.request.share);
}

// After a pause, the responses may be unread, or held up by whatever stopped the filter. They get
// more time, but only once, so that a filter that is always late still repairs its losses.
void RequestTracker::detect_pause(Time now) {
  if (!has_requests() || now - deadline_ <= 2 * kTimerResolution) return;
  const Duration pause = now - std::exchange(deadline_, now);
  paused_time_ += pause;
  if (!std::exchange(is_check_deferred_, true))
    deadline_ += std::min(pause, latency_.get_timeout() + kTimerResolution);
}

void RequestTracker::check_timeouts(Time now) {
  detect_pause(now);
  if (now < get_deadline()) return;
  is_check_deferred_ = false;
  std::vector<DueSource> due_sources = list_due_sources(now);
  std::ranges::stable_sort(due_sources, {}, &DueSource::deadline);
  const PullRequest* oldest =
      due_sources.empty() ? nullptr : find_oldest_request_if([](const PullRequest& request) {
        return !request.attempt.expired();
      });
  for (const auto [deadline, source] : due_sources) {
    if ((oldest != nullptr && source == oldest->pull.source) || budget_.acquire_token(now))
      probe_source(source, now);
  }
  deadline_ = kNever;
  for (const Link& link : links_) {
    for (const Entry& entry : link.entries) deadline_ = std::min(deadline_, entry.deadline);
  }
  deadline_ = std::max(deadline_, now + kTimerResolution);
}

// Also marks the requests that have become late.
std::vector<RequestTracker::DueSource> RequestTracker::list_due_sources(Time now) {
  std::vector<DueSource> due_sources;
  for (Link& link : links_) {
    Time deadline = kNever;
    for (Entry& entry : link.entries) {
      if (!entry.is_late && entry.deadline <= now) {
        // The timeout has grown since the request if all responses have become slower.
        const Duration timeout = latency_.get_timeout(entry.request.pull.source);
        entry.deadline = std::max(entry.deadline, entry.send_time + timeout);
        if (entry.deadline <= now) mark_late(entry);
      }
      const Time probe_time =
          entry.is_probed || link.timed_probe ? kNever : entry.send_time + kFirstProbeAge;
      if (entry.is_late)
        entry.deadline = std::max(entry.deadline, std::min(probe_time, link.next_probe_time));
      deadline = std::min(deadline, entry.deadline);
    }
    if (deadline <= now) due_sources.push_back({deadline, link.entries[0].request.pull.source});
  }
  return due_sources;
}

void RequestTracker::probe_source(SourceId source, Time now) {
  Link& link = links_[source];
  // On a congested link a connection stalls for long, so datagrams tell whether the source lives.
  const bool uses_datagram =
      std::ranges::any_of(
          link.entries,
          [](const Entry& entry) { return entry.is_late && entry.request.is_datagram; }) ||
      transport_.check_datagram_path(layout_.get_peer(source), now);
  if (!link.timed_probe) link.timed_probe = {next_id_, now};
  probe_channel(source, uses_datagram, now);
  const Channel& channel = link.channels[uses_datagram ? 1 : 0];
  // Where packets are lost, so are probes. The source's own answers then pace them, and a second
  // one need not wait.
  const bool is_repairing = window_.has_recent_loss(now) && !channel.is_silent;
  const Duration interval =
      std::min(min_probe_interval_,
               is_repairing ? std::max(kFirstProbeAge, 2 * link.echo_time) : Duration::max());
  link.next_probe_time =
      is_repairing && link.next_probe_time + interval <= now ? now : now + interval;
  // On the connection, a probe reveals a readout that has restarted or closed it. A readout serves
  // its connections ahead of a backlog of datagrams, which grows with the farm.
  if (uses_datagram && channel.is_silent &&
      now >= channel.silence_time + kConnectionProbeDelayCount * min_probe_interval_) {
    send_probe(source, false);
  }
  const Duration max_interval = channel.is_silent
                                    ? kMaxProbeInterval
                                    : std::min(kMaxProbeInterval, channel.silence_time - now);
  for (Entry& entry : link.entries) {
    if (!entry.is_late) continue;  // One probe serves all the late requests.
    ++entry.request.pull.trace.probe_count;
    entry.is_probed = true;
    entry.deadline = now + std::max(std::min(now - entry.send_time, max_interval),
                                    latency_.get_timeout(source) + kTimerResolution);
  }
}

void RequestTracker::send_contact_probe(SourceId source, bool prefers_datagram, Time now) {
  if (source >= links_.size() || !is_connected(source)) return;
  send_probe(source,
             prefers_datagram && transport_.check_datagram_path(layout_.get_peer(source), now));
}

void RequestTracker::send_probe(SourceId source, bool is_datagram) {
  transport_.send(
      layout_.get_peer(source),
      PullProbe{next_id_++, layout_.get_offset(source), listener_.is_source_down(source)}, {},
      get_delivery(is_datagram));
}

void RequestTracker::probe_channel(SourceId source, bool is_datagram, Time now) {
  send_probe(source, is_datagram);
  Channel& channel = links_[source].channels[is_datagram ? 1 : 0];
  ++counters_.probes;
  if (channel.probe_count == 0) {
    channel.silence_time =
        now + kSilenceTime + 2 * std::max(latency_.get_path_time(source), latency_.get_timeout());
  }
  if (channel.probe_count++ >= kSilenceProbeCount && now >= channel.silence_time &&
      !std::exchange(channel.is_silent, true)) {
    listener_.handle_reachability_change();
  }
}

}  // namespace talvik
