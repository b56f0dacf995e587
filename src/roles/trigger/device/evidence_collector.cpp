#include "roles/trigger/device/evidence_collector.h"

namespace talvik {
namespace {

// At most 10,000 requests a second, whatever the number of readouts.
constexpr Duration kIntervalPerReadout = 100us;
constexpr Duration kMinRequestInterval = 5ms;
constexpr Duration kAnswerTimeout = 500ms;
constexpr uint32_t kTailEventsPerRequest = 4096;

}  // namespace

EvidenceCollector::EvidenceCollector(uint16_t source_count, Transport& transport)
    : transport_(transport), links_(source_count) {}

void EvidenceCollector::open_run(RunNumber run) {
  run_ = run;
  trigger_state_ = {};
  request_time_.reset();
  has_contradiction_ = false;
  for (Link& link : links_) link = {.is_connected = link.is_connected};
}

void EvidenceCollector::exclude_sources(const ManagerStatus& status) {
  for (size_t source = 0; source < links_.size(); ++source) {
    links_[source].is_required = source < status.source_count &&
                                 !std::ranges::binary_search(status.down_sources, source) &&
                                 !std::ranges::binary_search(status.masked_sources, source);
  }
}

void EvidenceCollector::update_resync(const TriggerState& state) {
  if (std::exchange(trigger_state_, state).resync_count == state.resync_count) return;
  for (Link& link : links_) link.comparison = {};
}

void EvidenceCollector::handle_connect(SourceId source) {
  links_[source].is_connected = true;
  links_[source].pending_request.reset();
}

void EvidenceCollector::handle_disconnect(SourceId source) { links_[source].is_connected = false; }

void EvidenceCollector::handle_evidence(SourceId source, FragmentEvidence evidence) {
  Link& link = links_[source];
  if (evidence.run != run_ || !link.pending_request) return;
  link.answered_request = std::exchange(link.pending_request, std::nullopt);
  link.wait_start_time.reset();
  link.evidence = std::move(evidence);
  link.is_witness |= link.evidence.receives_every_trigger;
  if (const std::optional<UnrecordedCount>& count = link.answered_request->count;
      count && link.is_required && count->end_event >= trigger_state_.counter_origin) {
    compare_counters(link, *count);
  }
}

void EvidenceCollector::compare_counters(Link& link, const UnrecordedCount& count) {
  const auto get_stamp_ns = [&](EventNumber event) {
    return link.evidence.get_stamp_ns(event - link.answered_request->events.first);
  };
  const EventNumber end = count.end_event;
  const uint64_t count_since_reset = end - trigger_state_.counter_origin;
  CounterComparison::Stamps stamps_ns{count_since_reset > 1 ? get_stamp_ns(end - 2) : kNoStamp,
                                      count_since_reset > 0 ? get_stamp_ns(end - 1) : kNoStamp,
                                      get_stamp_ns(end), get_stamp_ns(end + 1)};
  // At a low rate, that event is released before the next one fires.
  for (const FragmentStamp& fragment : link.evidence.latest_fragments) {
    if (count_since_reset > 1 && stamps_ns[0] == kNoStamp && fragment.event == end - 2)
      stamps_ns[0] = fragment.stamp_ns;
  }
  using enum CounterComparison::Result;
  const auto result = link.comparison.add_reading(end, count.time_ns, stamps_ns);
  has_contradiction_ |= result == kMismatch || (result == kWithinSkew && !has_second_witness());
}

// The filters then compare the stamps of each event, which shows an offset of one trigger.
bool EvidenceCollector::has_second_witness() const {
  int witness_count = 0;
  return std::ranges::any_of(links_, [&](const Link& link) {
    return link.is_required && link.is_witness && ++witness_count == 2;
  });
}

bool EvidenceCollector::has_counter_mismatch() const {
  return !has_second_witness() && std::ranges::any_of(links_, [](const Link& link) {
    return link.is_required && link.comparison.has_lasting_mismatch();
  });
}

bool EvidenceCollector::needs_resync() const {
  return !has_second_witness() && std::ranges::any_of(links_, [](const Link& link) {
    return link.is_required && link.comparison.is_off_by_one();
  });
}

CountEvidence EvidenceCollector::check_count(const UnrecordedCount& count, Time now) {
  // The reading is unchecked.
  const EventNumber end_event = std::min(count.end_event, UINT64_MAX - 2);
  const int64_t time_ns = std::clamp<int64_t>(count.time_ns, 0, kMaxEncodedDuration.count());
  const EventNumber margin = has_counter_mismatch() ? 2 : 1;
  const EventNumber first_event = std::max(end_event, margin) - margin;
  send_requests(
      {{first_event, static_cast<uint32_t>(end_event + margin - first_event)},
       now,
       UnrecordedCount{
           .end_event = end_event, .time_ns = time_ns, .fired_event = count.fired_event}});
  return combine_answers(count.min_stamp_ns, now);
}

CountEvidence EvidenceCollector::check_start(EventNumber first_event, Time now) {
  send_requests({{first_event, 1}, now});
  return combine_answers(0, now);
}

CountEvidence EvidenceCollector::combine_answers(int64_t min_stamp_ns, Time now) const {
  CountEvidence result{.request_time = now};
  const auto add_fragment = [&](FragmentStamp fragment) {
    if (fragment.stamp_ns >= min_stamp_ns)
      result.supported_end = std::max(result.supported_end, fragment.event + 1);
  };
  for (const Link& link : links_) {
    const FragmentEvidence& evidence = link.evidence;
    const std::optional<Request>& request = link.answered_request;
    result.supported_end = std::max(result.supported_end, evidence.known_end);
    if (request) add_fragment({request->events.first, evidence.get_stamp_ns(0)});
    if (request && request->count && request->events.first + 2 == request->count->end_event)
      add_fragment({request->events.first + 1, evidence.get_stamp_ns(1)});
    std::ranges::for_each(evidence.latest_fragments, add_fragment);
    if (!link.is_required) continue;
    result.request_time =
        std::min(result.request_time, request ? std::optional(request->time) : std::nullopt);
    result.can_contradict |= evidence.receives_every_trigger && !evidence.is_full;
    result.has_full_readout |= evidence.is_full;
  }
  // A counter that lags never reaches the count from which the resync has to continue.
  if (trigger_state_.is_resync_requested && has_counter_mismatch()) result.can_contradict = false;
  return result;
}

std::optional<TailEvidence> EvidenceCollector::check_tail(CountedTriggers counted,
                                                          int64_t max_stamp_ns, Time min_time,
                                                          Time now) {
  if (now < min_time) return std::nullopt;
  const EventRange events{counted.end_event, kTailEventsPerRequest};
  send_requests({events, now});
  TailEvidence result;
  std::vector<const FragmentEvidence*> answers;
  for (const Link& link : links_) {
    result.known_end = std::max(result.known_end, link.evidence.known_end);
    if (const auto [event, stamp_ns] = link.evidence.known_trigger;
        stamp_ns != kNoStamp && event >= result.stamped.end_event &&
        event < link.evidence.known_end) {
      result.stamped = {event + 1, stamp_ns};
    }
    if (!link.is_required) continue;
    const std::optional<Request>& request = link.answered_request;
    if (!request || request->time < min_time || request->events != events) return std::nullopt;
    answers.push_back(&link.evidence);
    result.has_full_readout |= link.evidence.is_full;
  }
  result.agreed = find_agreed_end(answers, counted, max_stamp_ns);
  return result;
}

Agreement EvidenceCollector::find_uncounted_triggers(CountedTriggers counted,
                                                     int64_t max_stamp_ns) const {
  const auto is_uncounted = [&](FragmentStamp fragment) {
    return fragment.event >= counted.end_event && fragment.stamp_ns > counted.stamp_ns &&
           fragment.stamp_ns <= max_stamp_ns;
  };
  size_t witness_count = 0;
  bool has_dissent = false;
  for (const Link& link : links_) {
    if (!link.is_required) continue;
    const FragmentEvidence& evidence = link.evidence;
    const std::optional<Request>& request = link.answered_request;
    if (request && (is_uncounted({request->events.first, evidence.get_stamp_ns(0)}) ||
                    std::ranges::any_of(evidence.latest_fragments, is_uncounted))) {
      ++witness_count;
    } else if (!request || evidence.receives_every_trigger) {
      has_dissent = true;
    }
  }
  if (witness_count == 0) return Agreement::kNone;
  if (has_dissent) return Agreement::kSome;
  return witness_count == 1 ? Agreement::kSole : Agreement::kAll;
}

void EvidenceCollector::add_silent_sources(std::vector<SourceId>& sources, Time now) const {
  if (!request_time_ || now - *request_time_ > kAnswerTimeout) return;
  for (size_t source = 0; source < links_.size(); ++source) {
    const auto position = std::ranges::lower_bound(sources, source);
    if (now - links_[source].wait_start_time.value_or(now) > kAnswerTimeout &&
        (position == sources.end() || *position != source)) {
      sources.insert(position, source);
    }
  }
}

void EvidenceCollector::send_requests(const Request& request) {
  const Time now = request.time;
  const Duration interval =
      std::max<Duration>(kMinRequestInterval, kIntervalPerReadout * std::ssize(links_));
  if (request_time_ && now < *request_time_ + interval) return;
  // A readout that was disconnected during earlier requests owes no answer to them.
  const bool is_first = !request_time_ || now - *request_time_ > kAnswerTimeout;
  request_time_ = now;
  for (size_t source = 0; source < links_.size(); ++source) {
    Link& link = links_[source];
    if (is_first || !link.wait_start_time) link.wait_start_time = now;
    if (!link.is_connected || link.pending_request) continue;
    link.pending_request = request;
    transport_.send({Role::kReadout, static_cast<SourceId>(source)},
                    EvidenceRequest{run_, request.events,
                                    request.count ? request.count->fired_event : FragmentStamp{}});
  }
}

}  // namespace talvik
