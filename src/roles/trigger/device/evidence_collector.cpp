#include "roles/trigger/device/evidence_collector.h"

#include <map>
#include <utility>

namespace talvik {
namespace {

// At most 10,000 requests a second, whatever the number of readouts.
constexpr Duration kIntervalPerReadout = 100us;
constexpr Duration kMinRequestInterval = 5ms;
constexpr Duration kAnswerTimeout = 500ms;

}  // namespace

EvidenceCollector::EvidenceCollector(uint16_t source_count, Transport& transport)
    : transport_(transport), links_(source_count) {}

void EvidenceCollector::open_run(RunNumber run) {
  run_ = run;
  request_time_.reset();
  search_end_ = UINT64_MAX;
  search_result_ = {};
  proven_stamp_ns_ = -1;
  for (Link& link : links_) link = {.is_connected = link.is_connected};
}

void EvidenceCollector::exclude_sources(const ManagerStatus& status) {
  for (size_t source = 0; source < links_.size(); ++source) {
    links_[source].is_required = source < status.source_count &&
                                 !std::ranges::binary_search(status.down_sources, source) &&
                                 !std::ranges::binary_search(status.masked_sources, source);
  }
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
}

CountEvidence EvidenceCollector::check_count(EventInterval events, int64_t min_stamp_ns, Time now) {
  send_requests({run_, events, 1}, now);
  CountEvidence result{.request_time = now};
  size_t receiving_count = 0;
  size_t witness_count = 0;
  size_t agreeing_count = 0;
  std::map<std::pair<EventNumber, int64_t>, size_t> counts_by_last_fragment;
  for (const Link& link : links_) {
    const FragmentEvidence& evidence = link.evidence;
    result.supported_end = std::max(result.supported_end, evidence.known_end);
    for (const auto* fragments : {&evidence.held_fragments, &evidence.latest_fragments}) {
      for (const FragmentStamp fragment : *fragments) {
        if (fragment.stamp_ns >= min_stamp_ns)
          result.supported_end = std::max(result.supported_end, fragment.event + 1);
      }
    }
    if (!link.is_required) continue;
    result.request_time =
        std::min(result.request_time,
                 link.answered_request ? std::optional(link.answered_request->time) : std::nullopt);
    if (!evidence.receives_every_trigger) continue;
    ++receiving_count;
    if (evidence.is_full) continue;
    ++witness_count;
    const FragmentStamp last =
        evidence.latest_fragments.empty()
            ? FragmentStamp{}
            : std::ranges::max(evidence.latest_fragments, {}, &FragmentStamp::stamp_ns);
    if (const size_t count = ++counts_by_last_fragment[{last.event, last.stamp_ns}];
        count > agreeing_count) {
      agreeing_count = count;
      result.last_fragment = last;
    }
  }
  const auto is_quorum = [&](size_t count) { return count >= 2 && 2 * count > receiving_count; };
  result.can_contradict = is_quorum(agreeing_count);
  if (result.can_contradict) {
    agreement_time_ = now;
  } else if (is_quorum(witness_count)) {
    result.agreement_time = agreement_time_;
  }
  return result;
}

CountEvidence EvidenceCollector::check_start(EventNumber first_event, Time now) {
  return check_count({first_event, UINT64_MAX}, 0, now);
}

// Each answer has only the highest fragments, so the search descends in steps.
std::optional<ProvenEnd> EvidenceCollector::find_proven_end(
    EventNumber first_event, int64_t min_stamp_ns, std::span<const talvik_trigger_record> records,
    Time min_time, Time now) {
  if (now < min_time) return std::nullopt;
  const EventInterval events{first_event, search_end_};
  send_requests({run_, events, kMaxEvidenceFragmentCount, min_stamp_ns}, now);
  EventNumber known_end = first_event;
  bool has_full_readout = false;
  std::vector<const FragmentEvidence*> answers;
  EventNumber listed_first = first_event;  // From it on, every answer lists all its fragments.
  for (const Link& link : links_) {
    known_end = std::max(known_end, link.evidence.known_end);
    if (!link.is_required) continue;
    const std::optional<Request>& request = link.answered_request;
    if (!request || request->time < min_time || request->message.events != events ||
        request->message.max_fragment_count != kMaxEvidenceFragmentCount) {
      return std::nullopt;
    }
    answers.push_back(&link.evidence);
    has_full_readout |= link.evidence.is_full;
    const std::vector<FragmentStamp>& fragments = link.evidence.held_fragments;
    if (fragments.size() >= kMaxEvidenceFragmentCount)
      listed_first = std::max(listed_first, std::min(fragments.back().event, search_end_ - 1));
  }
  const ProvenEnd majority_end =
      find_majority_end(answers, {first_event, min_stamp_ns, proven_stamp_ns_, records});
  search_result_ = std::ranges::max(search_result_, majority_end, {}, &ProvenEnd::end_event);
  if (search_result_.end_event <= listed_first && listed_first > first_event) {
    search_end_ = listed_first;
    return std::nullopt;
  }
  ProvenEnd end = std::exchange(search_result_, {});
  if (end.last_stamp_ns > 0) mark_counted(end.last_stamp_ns);
  end.end_event = std::max(end.end_event, known_end);
  end.has_full_readout = has_full_readout;
  search_end_ = UINT64_MAX;
  return end;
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

void EvidenceCollector::send_requests(const EvidenceRequest& request, Time now) {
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
    link.pending_request = {request, now};
    transport_.send({Role::kReadout, static_cast<SourceId>(source)}, link.pending_request->message);
  }
}

}  // namespace talvik
