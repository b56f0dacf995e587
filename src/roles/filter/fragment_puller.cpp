#include "roles/filter/fragment_puller.h"

#include <algorithm>
#include <utility>
#include "wire/filter_messages.h"

namespace talvik {
namespace {

constexpr Duration kCheckInterval = 10ms;
constexpr int kOverdueFactor = 8;
// Across a network, one path can stall while another filter would get an answer at once. The last
// responses of a block take about twice the typical time.
constexpr int kNetworkOverdueFactor = 4;
constexpr unsigned kOverlapDivisor = 4;
constexpr uint32_t kMaxWaitingAttempts = 16;
// An unanswered request stops counting against the window after this time.
constexpr Duration kShareTimeout = 15ms;
// The readout may have closed the connection during a partition, without the filter's knowledge.
constexpr Duration kReconnectTimeout = 1500ms;

bool is_unresolved(const Attempt& attempt, SourceId source) {
  return attempt.builder->get_unresolved_events(source).count > 0;
}

// True if at most one in `divisor` of the sources is unresolved, or only one.
bool is_nearly_complete(const Attempt& attempt, unsigned divisor) {
  const BlockBuilder& builder = *attempt.builder;
  return builder.get_unresolved_source_count() <=
         std::max(builder.get_source_count() / divisor, 1U);
}

bool is_prefix(EventRange prefix, EventRange events) {
  return prefix.is_valid() && prefix.first == events.first && prefix.count <= events.count;
}

}  // namespace

FragmentPuller::FragmentPuller(const Config& config, Transport& transport, EventMemory& memory,
                               const AttemptList& attempts, NodeCounters& counters, uint64_t seed)
    : config_(config),
      transport_(transport),
      memory_(memory),
      attempts_(attempts),
      counters_(counters),
      random_(seed),
      window_(config),
      latency_(config),
      links_(config.cluster.readouts) {}

void FragmentPuller::handle_connect(SourceId source) {
  Link& link = links_[source];
  link.connected = true;
  // Packets that were lost in the burst of handshakes say nothing about the window.
  if (window_.is_adaptive()) {
    const LossCounts losses = transport_.count_lost_packets({Role::kReadout, source});
    link.suspected_losses = losses.suspected;
    link.request_losses = {losses.confirmed, losses.confirmed};
    link.response_losses = {};
  }
}

void FragmentPuller::handle_disconnect(SourceId source) {
  Link& link = links_[source];
  link.connected = link.overdue = false;
  link.receiver.reset();
  for (Request& request : std::exchange(link.requests, {})) {
    --request_count_;
    window_.release_share(request.share);
    const std::shared_ptr<Attempt> attempt = request.attempt.lock();
    if (attempt && attempt->is_building()) attempt->parked_sources.push_back(source);
  }
}

void FragmentPuller::handle_status(const ManagerStatus& status) {
  source_count_ = status.source_count;
  links_.resize(std::max<size_t>(links_.size(), source_count_));
  for (size_t source = 0; source < links_.size(); ++source) {
    links_[source].down = std::ranges::binary_search(status.down_sources, source);
    links_[source].masked = std::ranges::binary_search(status.masked_sources, source);
  }
  for (const std::shared_ptr<Attempt>& attempt : attempts_) {
    for (const SourceId source : status.down_sources) {
      if (!attempt->is_building() || source >= attempt->builder->get_source_count()) continue;
      attempt->builder->abandon_source(source, MissingReason::kDown);
    }
  }
}

// Returns the response if it answers the oldest request to its sender.
std::optional<FragmentResponse> FragmentPuller::decode_response(const Frame& frame) const {
  const std::vector<Request>& requests = links_[frame.peer.index].requests;
  std::optional<FragmentResponse> response = decode<FragmentResponse>(frame.body);
  if (frame.type != FragmentResponse::kType || !response || requests.empty() ||
      !is_prefix(response->events, requests.front().events) ||
      (response->status == FragmentResponse::kData) != (frame.payload_size > 0)) {
    return std::nullopt;
  }
  return response;
}

PayloadTarget FragmentPuller::get_payload_target(const Frame& frame) {
  if (!decode_response(frame)) return {};
  Link& link = links_[frame.peer.index];
  std::shared_ptr<Attempt> attempt = link.requests.front().attempt.lock();
  if (!attempt || !attempt->is_building()) return {PayloadTarget::kDiscard};
  link.buffer = attempt->builder->allocate_response(frame.payload_size);
  if (link.buffer == nullptr) {
    attempt->failure = BlockReturn::kOversized;
    return {PayloadTarget::kDiscard};
  }
  link.receiver = std::move(attempt);
  return {PayloadTarget::kReceive, link.buffer};
}

bool FragmentPuller::handle_response(const Frame& frame, Time now) {
  const std::optional<FragmentResponse> response = decode_response(frame);
  if (!response) return false;
  const SourceId source = frame.peer.index;
  Link& link = links_[source];
  Request request = link.requests.front();
  link.requests.erase(link.requests.begin());
  link.overdue = false;
  link.receiver.reset();
  --request_count_;
  adapt_window(source, request, *response, now);
  window_.release_share(request.share);
  latency_.add_sample(source, now - request.time);

  const std::shared_ptr<Attempt> attempt = request.attempt.lock();
  if (!attempt || !attempt->is_building() || !is_unresolved(*attempt, source)) return true;
  attempt->transfer_time = now;
  if (response->status == FragmentResponse::kNotYet) {
    attempt->parked_sources.push_back(source);
  } else {
    add_response(*attempt, source, *response, {link.buffer, frame.payload_size});
    if (is_unresolved(*attempt, source)) continue_source(*attempt, source);
  }
  return true;
}

void FragmentPuller::add_response(Attempt& attempt, SourceId source,
                                  const FragmentResponse& response, MutableByteView payload) {
  links_[source].mean_fragment_bytes = static_cast<double>(payload.size()) / response.events.count;
  if (response.gap_end > response.events.first) {
    attempt.gaps.push_back({response.run, source, SourceChange::kGap, response.gap_end});
  }
  counters_.discarded_fragments += attempt.builder->add_response(source, response.events, payload);
}

// A retransmission that proves to be a duplicate is in one report, but not in the next.
bool FragmentPuller::LossCounter::add_report(uint32_t count) {
  const uint32_t stable_count = std::min(std::exchange(reported_count, count), count);
  return stable_count > std::exchange(confirmed_count, stable_count);
}

void FragmentPuller::adapt_window(SourceId source, const Request& request,
                                  const FragmentResponse& response, Time now) {
  if (window_.is_adaptive()) {
    Link& link = links_[source];
    const LossCounts losses = transport_.count_lost_packets({Role::kReadout, source});
    if (link.response_losses.add_report(response.lost_packet_count)) window_.confirm_loss();
    if (link.request_losses.add_report(losses.confirmed)) {
      window_.confirm_request_loss(losses.received_per_sent);
    }
    if (losses.suspected > std::exchange(link.suspected_losses, losses.suspected)) {
      window_.handle_loss(request.time, now);
    }
  }
  window_.handle_response(request.share, now - request.time, now);
}

void FragmentPuller::continue_source(Attempt& attempt, SourceId source) {
  std::erase(attempt.probed_sources, source);
  attempt.unrequested_sources.push_front(source);
}

void FragmentPuller::send_requests(Time now) {
  bool is_window_open = true;
  bool has_memory = true;
  for (const std::shared_ptr<Attempt>& attempt : attempts_) {
    if (attempt->phase == Attempt::kQueued) start_attempt(attempt, now);
    if (!attempt->is_building() || !is_window_open) continue;
    if (attempt->phase == Attempt::kProbing) {
      std::erase_if(attempt->probed_sources,
                    [&](SourceId source) { return !is_unresolved(*attempt, source); });
      if (!attempt->probed_sources.empty()) continue;
      // A younger block must not take the memory, but one that has it must finish to release it.
      has_memory = has_memory && has_credit(*attempt) && reserve_memory(*attempt);
      if (!has_memory) continue;
      attempt->phase = Attempt::kPulling;
      attempt->phase_time = now;
    }
    std::deque<SourceId>& sources = attempt->unrequested_sources;
    while (!sources.empty() && request_source(attempt, sources.front(), false, now)) {
      sources.pop_front();
    }
    is_window_open = sources.empty();
  }
}

// Asks the slow sources at once. The other fragments wait in the readouts until those have
// answered.
void FragmentPuller::start_attempt(const std::shared_ptr<Attempt>& attempt, Time now) {
  BlockBuilder& builder = attempt->builder.emplace(attempt->assignment, source_count_, memory_);
  attempt->phase = Attempt::kProbing;
  if (!builder.has_table()) {
    attempt->failure = BlockReturn::kOversized;
    return;
  }
  const uint64_t rotation = config_.pull.rotation ? random_.draw_below(source_count_) : 0;
  for (size_t index = 0; index < source_count_; ++index) {
    const auto source = static_cast<SourceId>((rotation + index) % source_count_);
    const Link& link = links_[source];
    if (link.down) {
      builder.abandon_source(source, MissingReason::kDown);
    } else if (config_.filter.straggler_mitigation &&
               (!link.connected || link.overdue || latency_.is_slow(source))) {
      attempt->probed_sources.push_back(source);
      request_source(attempt, source, true, now);
    } else {
      attempt->unrequested_sources.push_back(source);
    }
  }
}

// Waiting attempts let the manager assign more blocks than `filter.blocks`, but no more than that
// many may hold their fragments. Across a network, the responses of a younger block would delay
// those of an older one, so it starts only when that is nearly complete.
bool FragmentPuller::has_credit(const Attempt& attempt) const {
  uint32_t older_count = 0;
  for (const std::shared_ptr<Attempt>& other : attempts_) {
    if (other.get() == &attempt) break;
    if (window_.is_adaptive() && other->phase == Attempt::kPulling &&
        !is_nearly_complete(*other, kOverlapDivisor))
      return false;
    older_count += other->phase >= Attempt::kPulling && other->phase != Attempt::kEnded ? 1 : 0;
  }
  return older_count < config_.filter.blocks;
}

// True if the estimated remainder of `attempt` fits beside those of the attempts being pulled, or
// if no other attempt is going to release memory.
bool FragmentPuller::reserve_memory(const Attempt& attempt) const {
  size_t needed_bytes = memory_.get_used_bytes();
  bool is_alone = true;
  for (const std::shared_ptr<Attempt>& other : attempts_) {
    if (other.get() == &attempt || other->phase == Attempt::kPulling) {
      const size_t estimate = other->assignment.estimated_bytes;
      needed_bytes += estimate - std::min(estimate, other->builder->get_allocated_bytes());
    }
    is_alone &= other->phase < Attempt::kPulling;
  }
  return is_alone || needed_bytes <= memory_.get_capacity();
}

// Returns false if the window has no room.
bool FragmentPuller::request_source(const std::shared_ptr<Attempt>& attempt, SourceId source,
                                    bool is_probe, Time now) {
  const EventRange events = attempt->builder->get_unresolved_events(source);
  Link& link = links_[source];
  if (events.count == 0) return true;
  if (!link.connected) {
    attempt->parked_sources.push_back(source);
    return true;
  }
  const size_t expected_bytes = estimate_response_bytes(*attempt, source, events);
  const uint32_t max_bytes = is_probe ? UINT32_MAX : window_.get_max_response_bytes();
  // A response holds at least one fragment, whatever its size.
  const size_t window_bytes =
      std::min(expected_bytes, std::max<size_t>(max_bytes, expected_bytes / events.count));
  const std::optional<PullWindow::Share> share =
      is_probe ? PullWindow::Share{} : window_.acquire_share(window_bytes, now);
  if (!share) return false;
  ++request_count_;
  attempt->transfer_time = now;
  link.requests.push_back({attempt, events, *share, now});
  transport_.send({Role::kReadout, source}, FragmentRequest{attempt->assignment.run, events,
                                                            max_bytes, window_.is_adaptive()});
  return true;
}

size_t FragmentPuller::estimate_response_bytes(const Attempt& attempt, SourceId source,
                                               EventRange events) const {
  const double fragment_bytes = links_[source].mean_fragment_bytes;
  return fragment_bytes > 0 ? static_cast<size_t>(fragment_bytes * events.count)
                            : attempt.assignment.estimated_bytes / source_count_;
}

Time FragmentPuller::advance(Time now) {
  const Time check_time = check_timeouts(now);
  send_requests(now);
  return std::min(check_time, window_.get_pacing_time(now));
}

Time FragmentPuller::check_timeouts(Time now) {
  if (request_count_ == 0 && attempts_.empty()) return kNever;
  if (now < check_time_) return check_time_;
  // After a late check, the answers may be waiting in this process's own sockets.
  const bool is_on_time = now < check_time_ + 2 * kCheckInterval;
  check_time_ = now + kCheckInterval;
  for (size_t source = 0; is_on_time && source < links_.size(); ++source) check_link(source, now);
  for (const std::shared_ptr<Attempt>& attempt : attempts_) {
    if (!attempt->is_building()) continue;
    for (const SourceId source : std::exchange(attempt->parked_sources, {})) {
      if (!request_source(attempt, source, attempt->phase == Attempt::kProbing, now)) {
        attempt->unrequested_sources.push_front(source);
      }
    }
  }
  return check_time_;
}

void FragmentPuller::check_link(SourceId source, Time now) {
  Link& link = links_[source];
  if (link.requests.empty()) return;
  const Duration wait_time = now - link.requests.front().time;
  const Duration typical_time = kOverdueFactor * latency_.get_typical_time();
  const Duration overdue_time =
      window_.is_adaptive() ? kNetworkOverdueFactor * latency_.get_typical_time() : typical_time;
  link.overdue |= wait_time >= std::max(config_.manager.hedge_timeout, overdue_time);
  if (wait_time < std::max(kShareTimeout, typical_time)) return;
  for (Request& request : link.requests) window_.release_share(request.share);
  if (wait_time > std::max(kReconnectTimeout, typical_time)) {
    transport_.disconnect({Role::kReadout, source});
  }
}

uint32_t FragmentPuller::count_waiting_attempts() const {
  const auto count = std::ranges::count_if(attempts_, [](const std::shared_ptr<Attempt>& attempt) {
    return attempt->phase == Attempt::kProbing && !attempt->probed_sources.empty();
  });
  return std::min<uint32_t>(count, kMaxWaitingAttempts);
}

std::optional<SourceId> FragmentPuller::find_blocking_source() const {
  const auto link = std::ranges::find_if(links_, [](const Link& candidate) {
    return !candidate.down && !candidate.masked && (!candidate.connected || candidate.overdue);
  });
  if (link - links_.begin() >= config_.cluster.readouts) return std::nullopt;
  return link - links_.begin();
}

}  // namespace talvik
