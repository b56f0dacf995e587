#include "roles/filter/pull/fragment_puller.h"

#include <algorithm>
#include <numbers>
#include <numeric>
#include <utility>

#include "base/log.h"

namespace talvik {
namespace {

// Bounds the responses that an attempt requests outside the window.
constexpr size_t kMaxAwaitedCount = 16;
// For an awaited source that is disconnected, or could not hold the request.
constexpr Duration kRetryInterval = 10ms;
// A response may exceed its expected size by this part, and then needs no second request.
constexpr uint32_t kSizeMarginDivisor = 4;
// From this round trip on, TCP's slow start and acknowledgements cost more than copying does.
constexpr Duration kMinDatagramRoundTrip = 250us;
// A longer build leaves too little of the latency limit for the selection and the commit.
constexpr double kLateBuildShare = 0.4;
constexpr Duration kLogInterval = 1s;

bool is_unresolved(const Attempt& attempt, SourceId source) {
  return attempt.builder->get_unresolved_events(source).count > 0;
}

// Returns the lowest source of `pull` that has an unresolved event, if any.
std::optional<SourceId> find_unresolved_source(const Attempt& attempt, const SourcePull& pull) {
  for (SourceId source = pull.source; source <= pull.source + pull.appended_count; ++source) {
    if (attempt.builder->get_unresolved_events(source, pull.events).count > 0) return source;
  }
  return std::nullopt;
}

bool is_unresolved(const Attempt& attempt, const SourcePull& pull) {
  return find_unresolved_source(attempt, pull).has_value();
}

// Makes `pull` start at an unresolved source, unless its response has begun. Returns false if it
// has none.
[[nodiscard]] bool skip_resolved_sources(const Attempt& attempt, SourcePull& pull) {
  const std::optional<SourceId> source = find_unresolved_source(attempt, pull);
  if (source > pull.source && pull.response.size == 0) {
    pull = {*source, pull.events,
            static_cast<uint16_t>(pull.source + pull.appended_count - *source)};
  }
  return source.has_value();
}

// Leaves `pull` with `kept_count` appended sources, and gives the others a pull of their own.
void defer_appended_sources(Attempt& attempt, SourcePull& pull, uint16_t kept_count) {
  if (pull.appended_count <= kept_count) return;
  SourcePull rest{static_cast<SourceId>(pull.source + kept_count + 1), pull.events,
                  static_cast<uint16_t>(pull.appended_count - kept_count - 1)};
  pull.appended_count = kept_count;
  if (skip_resolved_sources(attempt, rest)) attempt.pull.deferred_pulls.push_back(std::move(rest));
}

bool is_awaited(const PullProgress& progress, SourceId source) {
  return std::ranges::count(progress.awaited_sources, source) > 0;
}

void add_unsent_pull(PullProgress& progress, SourcePull pull) {
  if (is_awaited(progress, pull.source)) progress.retry_time = {};
  progress.unsent_pulls.push_back(std::move(pull));
}

// Returns false if `pull` must end, because another one still receives a part of the response.
[[nodiscard]] bool discard_response(Attempt& attempt, SourcePull& pull) {
  if (SplitResponse* split = pull.response.split.get()) {
    split->is_discarded = true;
    if (--split->pull_count > 0) return false;
    pull.needs_connection = true;
  }
  attempt.builder->recycle_response(std::exchange(pull.response, {}).payload);
  return true;
}

// Returns a further pull, which takes over the missing bytes of `pull` from `offset` on.
SourcePull split_response(SourcePull& pull, uint32_t offset) {
  PartialResponse& response = pull.response;
  if (!response.split) response.split = std::make_shared<SplitResponse>();
  ++response.split->pull_count;
  SourcePull rest = pull;
  remove_range(rest.response.missing_ranges, {0, offset});
  remove_range(response.missing_ranges, {offset, response.size});
  return rest;
}

// Neighbouring sources share machines and racks. With steps of the golden ratio, the requests of
// any window are spread evenly over those.
uint16_t get_source_stride(uint16_t source_count) {
  auto stride = static_cast<uint16_t>(source_count / std::numbers::phi);
  while (std::gcd(stride, source_count) != 1) ++stride;
  return stride;
}

// Returns null if the attempt no longer needs an answer to `request`.
std::shared_ptr<Attempt> find_attempt(const PullRequest& request) {
  std::shared_ptr<Attempt> attempt = request.attempt.lock();
  if (attempt && attempt->is_building() && is_unresolved(*attempt, request.pull)) return attempt;
  return nullptr;
}

bool has_unsent_pulls(const PullProgress& progress) {
  return !progress.unsent_pulls.empty() || progress.unrequested_count > 0 ||
         !progress.deferred_pulls.empty();
}

// Returns the pull of the sources from `source` to before `end`, as far as the block has them.
SourcePull create_pull(const Attempt& attempt, SourceId source, SourceId end) {
  end = std::min(end, attempt.builder->get_source_count());
  return {source, attempt.assignment.events, static_cast<uint16_t>(end - source - 1)};
}

// The rotation takes each process at its first source.
std::optional<SourcePull> take_next_pull(Attempt& attempt, const ReadoutLayout& layout) {
  PullProgress& progress = attempt.pull;
  while (progress.unrequested_count > 0) {
    --progress.unrequested_count;
    const SourceId source = progress.next_source =
        (progress.next_source + progress.source_stride) % attempt.builder->get_source_count();
    if (layout.get_offset(source) > 0) continue;
    SourceId end = layout.get_end_source(source);
    const auto early = std::ranges::lower_bound(progress.early_sources, source);
    if (early != progress.early_sources.end()) end = std::min(end, *early);
    if (end > source) return create_pull(attempt, source, end);
  }
  if (progress.deferred_pulls.empty()) return std::nullopt;
  SourcePull pull = std::move(progress.deferred_pulls.front());
  progress.deferred_pulls.pop_front();
  return pull;
}

// Returns the size of the first of the fewest equal parts of `count` that do not exceed `max_size`.
uint32_t get_part_size(uint32_t count, size_t max_size) {
  const size_t part_count = (count + max_size - 1) / max_size;
  return static_cast<uint32_t>((count + part_count - 1) / part_count);
}

BuildWait find_wait(const Attempt& attempt, bool has_memory) {
  const PullProgress& progress = attempt.pull;
  if (!progress.awaited_sources.empty()) return BuildWait::kSlowSource;
  if (attempt.phase == Attempt::kProbing && !has_memory) return BuildWait::kMemory;
  return has_unsent_pulls(progress) ? BuildWait::kWindow : BuildWait::kResponses;
}

}  // namespace

FragmentPuller::FragmentPuller(const PullConfig& settings, Duration latency_limit,
                               ReadoutLayout layout, Transport& transport, EventMemory& memory,
                               const AttemptList& attempts, NodeCounters& counters, uint64_t seed)
    : layout_(std::move(layout)),
      max_datagram_response_(settings.max_datagram_response),
      late_build_time_(from_seconds(kLateBuildShare * to_seconds(latency_limit))),
      transport_(transport),
      memory_(memory),
      attempts_(attempts),
      counters_(counters),
      random_(seed),
      window_(settings.window),
      latency_(layout_.get_source_count()),
      tracker_(layout_, transport, window_, latency_, pull_counters_, *this, random_.draw_bits()),
      sources_(layout_.get_source_count()) {}

void FragmentPuller::handle_connect(SourceId first_source) {
  for (SourceId source = first_source; source < layout_.get_end_source(first_source); ++source) {
    prober_.end_test(source);
    tracker_.handle_connect(source);
  }
}

void FragmentPuller::handle_disconnect(SourceId first_source) {
  for (SourceId source = first_source; source < layout_.get_end_source(first_source); ++source)
    tracker_.handle_disconnect(source);
}

PayloadTarget FragmentPuller::get_payload_target(const Frame& frame) {
  const std::optional<Frame> resolved = layout_.resolve_sender(frame);
  return resolved ? tracker_.get_payload_target(*resolved) : PayloadTarget{};
}

bool FragmentPuller::handle_response(const Frame& frame, Time now) {
  const std::optional<Frame> resolved = layout_.resolve_sender(frame);
  if (!resolved) return false;
  prober_.handle_contact(resolved->peer.index);
  if (prober_.end_test(resolved->peer.index)) handle_reachability_change();
  return tracker_.handle_message(*resolved, now);
}

void FragmentPuller::handle_status(const ManagerStatus& status) {
  source_count_ = status.source_count;
  down_sources_.clear();
  std::ranges::set_difference(status.down_sources, status.serving_sources,
                              std::back_inserter(down_sources_));
  for (size_t source = 0; source < sources_.size(); ++source) {
    sources_[source].is_down = std::ranges::binary_search(down_sources_, source);
    sources_[source].is_unneeded = std::ranges::binary_search(status.unneeded_sources, source);
    sources_[source].serves_only_backlog =
        std::ranges::binary_search(status.serving_sources, source) &&
        std::ranges::binary_search(status.probed_sources, source);
    // A stalled connection stays open, and its response would hold memory that later blocks need.
    if ((sources_[source].is_down || sources_[source].is_unneeded) &&
        tracker_.is_receiving(source) && !tracker_.is_reachable(source)) {
      transport_.disconnect(layout_.get_peer(source));
    }
  }
  prober_.set_sources(status.probed_sources);
  handle_reachability_change();
  for (const std::shared_ptr<Attempt>& attempt : attempts_) {
    if (attempt->is_building()) abandon_down_sources(*attempt->builder);
  }
}

void FragmentPuller::abandon_down_sources(BlockBuilder& builder) const {
  for (const SourceId source : down_sources_) {
    if (source < builder.get_source_count()) builder.abandon_source(source, MissingReason::kDown);
  }
}

// A run may have more sources than this filter's cluster file.
bool FragmentPuller::is_connected(SourceId source) const {
  return source < sources_.size() && tracker_.is_connected(source);
}

bool FragmentPuller::is_straggler(SourceId source, Time now) {
  return latency_.is_slow(source, window_.get_path().has_recent_event(PathEvent::kOverflow, now));
}

void FragmentPuller::handle_reachability_change() {
  blocking_source_.reset();
  blocking_source_count_ = 0;
  for (size_t source = 0; source < sources_.size(); ++source) {
    if (!sources_[source].is_down && !sources_[source].is_unneeded &&
        (!tracker_.is_reachable(source) || prober_.is_missed(source))) {
      if (blocking_source_count_++ == 0) blocking_source_ = source;
    }
  }
}

void FragmentPuller::handle_answer(PullRequest request, const FragmentResponse& response,
                                   Time now) {
  const std::shared_ptr<Attempt> attempt = find_attempt(request);
  if (!attempt) return;
  PullProgress& progress = attempt->pull;
  SourcePull& pull = request.pull;
  pull.loss_count = 0;
  pull.needs_connection = false;
  SplitResponse* split = pull.response.split.get();
  if (pull.response.size == 0 || (split != nullptr && split->is_discarded)) {
    if (!discard_response(*attempt, pull)) return;
  } else if (pull.response.missing_ranges.empty()) {
    if (split != nullptr && --split->pull_count > 0) return;
    pull.needs_copy |= !add_fragments(*attempt, pull, response);
    defer_appended_sources(*attempt, pull, 0);
    if (!is_unresolved(*attempt, pull))
      return progress.trace.add_source(pull.source, pull.trace, now);
    pull.response = {};
  }
  // Sources are mostly pending together, so one of them waits for all.
  const bool is_pending = response.status == FragmentResponse::kNotYet;
  if ((is_pending || is_straggler(pull.source, now)) && progress.awaited_sources.empty())
    progress.awaited_sources = {pull.source};
  add_unsent_pull(progress, std::move(pull));
  if (is_pending && request.may_wait) progress.retry_time = now + kRetryInterval;
}

void FragmentPuller::add_size_sample(SourceId source, size_t size, uint32_t event_count) {
  const double fragment_bytes = static_cast<double>(size) / event_count;
  MovingAverage& mean_bytes = sources_[source].mean_fragment_bytes;
  if (!mean_bytes.has_samples()) first_fragment_bytes_.add_sample(fragment_bytes);
  mean_bytes.add_sample(fragment_bytes, event_count);
}

// Returns false if a fragment of `pull.source` was bad. An appended source stays unresolved then,
// and is the first one of a later request.
bool FragmentPuller::add_fragments(Attempt& attempt, const SourcePull& pull,
                                   const FragmentResponse& response) {
  if (response.gap_end > response.events.first) {
    attempt.gaps.push_back({response.run, pull.source, SourceChange::kGap, response.gap_end});
  }
  const MutableByteView payload = pull.response.payload;
  bool is_valid = true;
  for (size_t index = 0, offset = 0; index <= response.appended_count && offset < payload.size();
       ++index) {
    const auto source = static_cast<SourceId>(pull.source + index);
    size_t size = 0;
    const size_t bad_count = attempt.builder->add_response(
        source, response.events, payload.subspan(offset), index == 0 && pull.needs_copy,
        index == 0 && response.is_source_down ? MissingReason::kDown : MissingReason::kLost,
        std::max(pull.response.verified_size, offset) - offset, &size);
    if (bad_count == 0 || response.appended_count == 0)
      add_size_sample(source, size, response.events.count);
    counters_.discarded_fragments += bad_count;
    is_valid &= index > 0 || bad_count == 0;
    offset += size;
  }
  return is_valid;
}

void FragmentPuller::handle_lost_request(PullRequest request) {
  const std::shared_ptr<Attempt> attempt = find_attempt(request);
  if (!attempt) return;
  SourcePull& pull = request.pull;
  // No range says how much of a response its connection delivered before it closed.
  if (!request.is_datagram && !discard_response(*attempt, pull)) return;
  pull.needs_connection |= pull.loss_count >= kMaxDatagramLossCount;
  add_unsent_pull(attempt->pull, std::move(pull));
}

bool FragmentPuller::needs_only_appended_sources(const PullRequest& request) const {
  const std::shared_ptr<Attempt> attempt = find_attempt(request);
  return attempt && find_unresolved_source(*attempt, request.pull) > request.pull.source;
}

Time FragmentPuller::advance(Time now) {
  tracker_.check_timeouts(now);
  const Duration pause = tracker_.get_paused_time() - traced_pause_;
  traced_pause_ += pause;
  Time retry_time = kNever;
  bool has_capacity = true;
  bool has_memory = true;
  bool follows_exclusive = false;
  waiting_count_ = 0;
  for (const std::shared_ptr<Attempt>& attempt : attempts_) {
    if (attempt->phase == Attempt::kQueued && !follows_exclusive &&
        (!attempt->is_exclusive || std::ranges::none_of(attempts_, &Attempt::has_memory))) {
      start_attempt(*attempt, now);
    }
    follows_exclusive |= attempt->is_exclusive && attempt->phase < Attempt::kSelecting;
    if (attempt->phase == Attempt::kEnded && attempt->builder && !attempt->builder->is_complete()) {
      attempt->pull.trace.start_wait({}, pause, now);
      record_build(*attempt, now);
    }
    if (!attempt->is_building()) continue;
    if (!attempt->pull.awaits_shared_link)
      attempt->phase_time += attempt->pull.trace.get_elapsed_time(BuildWait::kSlowSource, now);
    if (!request_awaited_sources(attempt, now) && has_capacity) {
      if (attempt->phase == Attempt::kProbing) {
        // A younger block must not take the memory, but one that has it must finish to release it.
        has_memory = has_memory && reserve_memory(*attempt);
        if (has_memory) {
          attempt->phase = Attempt::kPulling;
          attempt->phase_time = attempt->pull.awaits_shared_link ? attempt->start_time : now;
        }
      }
      if (attempt->phase == Attempt::kPulling) has_capacity = request_other_sources(attempt, now);
    }
    attempt->pull.trace.start_wait(find_wait(*attempt, has_memory), pause, now);
    if (attempt->builder->is_complete()) record_build(*attempt, now);
    if (attempt->pull.awaited_sources.empty()) continue;
    ++waiting_count_;
    retry_time = std::min(retry_time, std::max(attempt->pull.retry_time, now));
  }
  return std::min(
      {retry_time, tracker_.get_deadline(), has_capacity ? kNever : window_.get_pacing_time(now)});
}

void FragmentPuller::record_build(Attempt& attempt, Time now) {
  BuildTrace& trace = attempt.pull.trace;
  if (trace.get_total_time() <= late_build_time_) return;
  if (const PullRequest* request = tracker_.find_oldest_request(attempt))
    trace.add_source(request->pull.source, request->pull.trace, now);
  const auto cause = static_cast<size_t>(trace.find_longest_wait());
  ++pull_counters_.late_builds[cause];
  if (now < next_log_time_) return;
  next_log_time_ = now + kLogInterval;
  spdlog::info(
      "late build: cause={} time_ms={} cancelled={} event={} event_count={} {} window={} "
      "round_trip_us={} "
      "median_us={} timeout_us={} (count={})",
      kBuildWaitNames[cause], trace.get_total_time() / 1ms, !attempt.builder->is_complete(),
      attempt.assignment.events.first, attempt.assignment.events.count, trace.format_details(),
      window_.get_size(), window_.get_round_trip() / 1us, latency_.get_typical_time() / 1us,
      latency_.get_timeout() / 1us, pull_counters_.late_builds[cause]);
}

void FragmentPuller::start_attempt(Attempt& attempt, Time now) {
  BlockBuilder& builder = attempt.builder.emplace(attempt.assignment, source_count_, memory_);
  attempt.phase = Attempt::kProbing;
  if (!builder.has_table() ||
      !builder.add_empty_fragments(attempt.assignment.trigger_types, answered_types_)) {
    attempt.failure = BlockReturn::kOversized;
    return;
  }
  abandon_down_sources(builder);
  PullProgress& progress = attempt.pull;
  progress.next_source = static_cast<SourceId>(random_.draw_below(source_count_));
  progress.source_stride = get_source_stride(source_count_);
  progress.unrequested_count = source_count_;
  for (SourceId source = 0; source < source_count_; ++source) {
    const bool is_slow =
        !is_connected(source) || !tracker_.is_reachable(source) || is_straggler(source, now);
    if (!is_slow || !is_unresolved(attempt, source)) continue;
    progress.awaited_sources.push_back(source);
    progress.early_sources.push_back(source);
    progress.unsent_pulls.push_back(create_pull(attempt, source, layout_.get_end_source(source)));
    source += progress.unsent_pulls.back().appended_count;
    if (progress.awaited_sources.size() == kMaxAwaitedCount) break;
  }
  progress.awaits_shared_link =
      progress.awaited_sources.size() > latency_.get_max_straggler_count();
}

// True if the estimated remainder of `attempt` fits beside those of the attempts being pulled, or
// if no other attempt or guest is going to release memory.
bool FragmentPuller::reserve_memory(const Attempt& attempt) const {
  size_t needed_bytes = memory_.get_used_bytes();
  bool is_alone = memory_.get_guest_bytes() == 0;
  for (const std::shared_ptr<Attempt>& other : attempts_) {
    if (other.get() == &attempt || other->phase == Attempt::kPulling) {
      const size_t estimate = other->assignment.estimated_bytes;
      needed_bytes += estimate - std::min(estimate, other->builder->get_allocated_bytes());
    }
    // A younger attempt may wait for fragments that need the room of this one's in a readout.
    is_alone &= other->phase < Attempt::kPulling ||
                (other->phase == Attempt::kPulling && !other->pull.awaited_sources.empty() &&
                 other->assignment.events.first > attempt.assignment.events.first);
  }
  return is_alone || needed_bytes <= memory_.get_capacity();
}

// Returns false if the attempt awaits no source.
bool FragmentPuller::request_awaited_sources(const std::shared_ptr<Attempt>& attempt, Time now) {
  PullProgress& progress = attempt->pull;
  std::erase_if(progress.awaited_sources,
                [&](SourceId source) { return !is_unresolved(*attempt, source); });
  if (progress.awaited_sources.empty()) return false;
  if (now < progress.retry_time) return true;
  progress.retry_time = kNever;
  const auto send_if_awaited = [&](SourcePull pull) {
    if (!is_awaited(progress, pull.source)) return false;
    if (!is_unresolved(*attempt, pull)) return true;  // The source answers none of these events.
    if (is_connected(pull.source)) return send_request(attempt, pull, true, now);
    progress.retry_time = now + kRetryInterval;
    return false;
  };
  std::erase_if(progress.unsent_pulls, send_if_awaited);
  std::erase_if(progress.deferred_pulls, send_if_awaited);
  return true;
}

// Returns false if the window is full.
bool FragmentPuller::request_other_sources(const std::shared_ptr<Attempt>& attempt, Time now) {
  PullProgress& progress = attempt->pull;
  while (has_unsent_pulls(progress)) {
    if (progress.unsent_pulls.empty()) {
      std::optional<SourcePull> next = take_next_pull(*attempt, layout_);
      if (!next) break;
      progress.unsent_pulls.push_back(std::move(*next));
    }
    SourcePull& pull = progress.unsent_pulls.back();
    if (skip_resolved_sources(*attempt, pull)) {
      if (!is_connected(pull.source)) {
        progress.awaited_sources = {pull.source};
        progress.retry_time = now + kRetryInterval;
        return true;
      }
      if (!send_request(attempt, pull, false, now)) return false;
    }
    progress.unsent_pulls.pop_back();
  }
  return true;
}

size_t FragmentPuller::estimate_fragment_bytes(const Attempt& attempt, SourceId source) const {
  const MovingAverage& mean_bytes = sources_[source].mean_fragment_bytes;
  if (mean_bytes.has_samples())
    return std::max<size_t>(static_cast<size_t>(mean_bytes.get_value()), 1);
  // The manager's estimate is 0 until a first block is built.
  const Assignment& assignment = attempt.assignment;
  const size_t bytes = std::max<size_t>(
      assignment.estimated_bytes / assignment.events.count / attempt.builder->get_source_count(),
      static_cast<size_t>(first_fragment_bytes_.get_value()));
  return std::clamp(bytes, sizeof(FragmentHeader), kMaxPayloadSize);
}

// Returns how many of the appended sources of `pull` its next request includes, and adds their
// fragments to `expected_bytes`. A request for the rest of a response must ask for the same ones.
uint16_t FragmentPuller::count_appended_sources(const Attempt& attempt, const SourcePull& pull,
                                                size_t max_bytes, size_t& expected_bytes) const {
  const bool is_begun = pull.response.size > 0;
  uint16_t count = 0;
  for (; count < (is_begun ? pull.response.appended_count : pull.appended_count); ++count) {
    const auto source = static_cast<SourceId>(pull.source + count + 1);
    const size_t bytes = pull.events.count * estimate_fragment_bytes(attempt, source);
    if (!is_begun && (expected_bytes + bytes > max_bytes ||
                      attempt.builder->get_unresolved_events(source) != pull.events)) {
      break;
    }
    expected_bytes += bytes;
  }
  return count;
}

// Of a datagram response outside the window. Together, those of one attempt are about a window.
uint32_t FragmentPuller::get_max_awaited_bytes() const {
  return std::clamp(std::max(max_datagram_response_, window_.get_size() / kMaxAwaitedCount),
                    kMaxDatagramPayloadSize, kMaxPayloadSize);
}

// Datagrams cost less for a small response, their losses show at once and are repaired in two round
// trips, and they need no round trips for TCP's slow start. The connection costs less for a large
// response, which it does not copy.
bool FragmentPuller::choose_datagram(const SourcePull& pull, size_t expected_bytes, bool is_awaited,
                                     Time now) {
  const Duration round_trip = std::min(
      window_.get_round_trip(),
      transport_.get_network_round_trip(layout_.get_peer(pull.source)).value_or(Duration::max()));
  const bool is_path_eligible =
      round_trip >= kMinDatagramRoundTrip || window_.has_recent_loss(now) || sample_bytes_ > 0;
  const bool prefers_datagram =
      pull.response.size > 0 || expected_bytes <= max_datagram_response_ ||
      tracker_.is_congested(pull.source) ||
      (is_path_eligible && (!is_awaited || expected_bytes <= get_max_awaited_bytes()));
  return prefers_datagram && max_datagram_response_ > 0 && !pull.needs_connection &&
         !pull.needs_copy && transport_.check_datagram_path(layout_.get_peer(pull.source), now);
}

// Moves from `pull`, or returns false if the window has no room.
bool FragmentPuller::send_request(const std::shared_ptr<Attempt>& attempt, SourcePull& pull,
                                  bool is_awaited, Time now) {
  const bool is_begun = pull.response.size > 0;
  EventRange events = is_begun ? pull.response.events
                               : attempt->builder->get_unresolved_events(pull.source, pull.events);
  const size_t fragment_bytes = estimate_fragment_bytes(*attempt, pull.source);
  uint32_t max_bytes = UINT32_MAX;
  if (!is_awaited) {
    max_bytes = window_.get_max_response_bytes(layout_.get_process_count(), now);
    if (!is_begun)
      events.count = get_part_size(events.count, std::max<size_t>(max_bytes / fragment_bytes, 1));
  }
  size_t expected_bytes = events.count * fragment_bytes;
  uint16_t appended_count = 0;
  if (events == pull.events && !pull.needs_copy)
    appended_count = count_appended_sources(*attempt, pull, max_bytes, expected_bytes);
  if (!is_awaited) max_bytes += max_bytes / kSizeMarginDivisor;
  const bool is_datagram = choose_datagram(pull, expected_bytes, is_awaited, now);
  PayloadRanges ranges;
  if (is_datagram) {
    if (is_awaited) max_bytes = get_max_awaited_bytes();
    ranges = is_begun ? get_first_ranges(pull.response.missing_ranges, max_bytes)
                      : PayloadRanges{{0, max_bytes}};
    expected_bytes = is_begun ? count_bytes(ranges) : std::min<size_t>(expected_bytes, max_bytes);
    if (is_begun) max_bytes = pull.response.size;
  } else if (!discard_response(*attempt, pull)) {
    return true;
  }

  const std::optional<PullWindow::Share> share =
      is_awaited ? PullWindow::Share{} : window_.acquire_share(expected_bytes, now);
  if (!share) return false;
  sample_bytes_ -= std::min(sample_bytes_, share->bytes);
  defer_appended_sources(*attempt, pull, appended_count);
  const auto rest_count = static_cast<uint32_t>(pull.events.get_end() - events.get_end());
  if (!is_awaited && rest_count > 0) {
    attempt->pull.deferred_pulls.push_back({pull.source, {events.get_end(), rest_count}});
    pull.events = events;
  }
  if (is_datagram && is_begun && !is_awaited &&
      ranges.back().end < pull.response.missing_ranges.back().end) {
    attempt->pull.deferred_pulls.push_back(split_response(pull, ranges.back().end));
  }
  const std::span<const Duration> trigger_times =
      pull.needs_copy ? attempt->builder->get_trigger_times(events) : std::span<const Duration>();
  tracker_.send_request(
      {attempt, std::move(pull), attempt->assignment.run, events, is_datagram, is_awaited, *share},
      max_bytes, std::move(ranges), trigger_times, now);
  return true;
}

}  // namespace talvik
