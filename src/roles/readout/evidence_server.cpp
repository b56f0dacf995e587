#include "roles/readout/evidence_server.h"

namespace talvik {
namespace {

void add_held_fragments(const FragmentBuffer& buffer, const EvidenceRequest& request,
                        FragmentEvidence& evidence) {
  const size_t max_count = std::min(request.max_fragment_count, kMaxEvidenceFragmentCount);
  const EventNumber end_event = std::min(request.events.end, buffer.get_credit_limit());
  std::vector<FragmentStamp>& fragments = evidence.held_fragments;
  for (EventNumber event = end_event;
       event-- > request.events.first && (request.min_stamp_ns || fragments.size() < max_count);) {
    const auto [state, bytes] = buffer.find_fragment(event);
    // Its outcome is committed, so the trigger has counted it and every lower event.
    if (state == FragmentLookup::kReleased) break;
    if (state != FragmentLookup::kHeld) continue;
    const int64_t stamp_ns = reinterpret_cast<const FragmentHeader*>(bytes.data())->trigger_time_ns;
    if (fragments.size() < max_count) fragments.push_back({event, stamp_ns});
    if (request.min_stamp_ns && stamp_ns >= *request.min_stamp_ns)
      ++evidence.counted_fragment_count;
  }
}

}  // namespace

void EvidenceServer::start_run(RunNumber run) {
  run_ = run;
  announced_ = {};
  known_end_ = 0;
}

void EvidenceServer::add_announcement(EventNumber first_event, std::span<const Duration> times,
                                      std::span<const TriggerType> types) {
  // A span without times keeps the triggers before a gap in the window.
  const EventInterval known = announced_.get_events();
  if (known.first < known.end) announced_.add_span({{known.end, first_event}});
  announced_.add_span({.events = {first_event, first_event + times.size()},
                       .times = {times.begin(), times.end()},
                       .types = {types.begin(), types.end()}});
  known_end_ = std::max(known_end_, announced_.get_events().end);
}

void EvidenceServer::release_events(const ManagerStatus& status) {
  known_end_ = std::max(known_end_, status.fired_end);
  announced_.release_below(status.decided_below);
  announced_.release_overtaking_events(status.released);
}

void EvidenceServer::send_announcements(const AnnouncementRequest& request) {
  if (request.run != run_) return;
  const EventInterval events = announced_.get_events();
  for (EventNumber first = std::max(events.first, request.first_event); first < events.end;) {
    const std::vector<Duration> times = announced_.get_recorded_times({first, events.end});
    if (times.empty()) {
      first = announced_.find_span(first)->events.end;
      continue;
    }
    const std::vector<TriggerType> types =
        announced_.get_types({first, static_cast<uint32_t>(times.size())});
    transport_.send(
        kTriggerId,
        TriggerBatch{.run = run_,
                     .first_event = first,
                     .times = pack_times(times),
                     .types = types.empty() ? std::nullopt : std::optional(pack_types(types))});
    first += times.size();
  }
}

void EvidenceServer::send_evidence(const EvidenceRequest& request, const FragmentBuffer* buffer,
                                   bool is_partial, Time now) {
  FragmentEvidence evidence{.run = request.run, .known_end = request.run == run_ ? known_end_ : 0};
  if (buffer != nullptr) {
    evidence.receives_every_trigger = !is_partial && !buffer->expects_gaps(now);
    evidence.is_full = buffer->is_full();
    add_held_fragments(*buffer, request, evidence);
    evidence.latest_fragments =
        buffer->get_position().list_latest_fragments(request.max_fragment_count);
  }
  transport_.send(kTriggerId, evidence);
}

}  // namespace talvik
