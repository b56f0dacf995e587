#include "roles/readout/evidence_server.h"

namespace talvik {
namespace {

int64_t find_stamp_ns(const FragmentBuffer& buffer, EventNumber event) {
  const FragmentLookup lookup = buffer.find_fragment(event);
  if (lookup.state != FragmentLookup::kHeld) return kNoStamp;
  return reinterpret_cast<const FragmentHeader*>(lookup.bytes.data())->trigger_time_ns;
}

// Returns no stamp unless `buffer` holds one of the kMaxBlockEvents events from `first_event` on.
FragmentStamp find_first_fragment(const FragmentBuffer& buffer, EventNumber first_event) {
  for (EventNumber event = first_event; event - first_event < kMaxBlockEvents; ++event) {
    if (const int64_t stamp_ns = find_stamp_ns(buffer, event); stamp_ns != kNoStamp)
      return {event, stamp_ns};
  }
  return {};
}

// Fragments that arrive late must not hide the last one that `buffer` holds below `end_event`. A
// later stamp on any of them shows that the number of that one is wrong.
std::array<FragmentStamp, 4> list_latest_fragments(const FragmentBuffer& buffer,
                                                   EventNumber end_event) {
  std::array<FragmentStamp, 4> latest = buffer.get_position().get_latest_fragments();
  FragmentStamp held{end_event};
  while (held.stamp_ns == kNoStamp && held.event > count_events(kMaxBlockEvents, end_event))
    held.stamp_ns = find_stamp_ns(buffer, --held.event);
  const auto [oldest, newest] = std::ranges::minmax_element(latest, {}, &FragmentStamp::stamp_ns);
  const bool has_arrival = newest->stamp_ns != kNoStamp;
  if (held.stamp_ns > newest->stamp_ns) *oldest = held;
  // After a restart, only the recovered fragments can show triggers beyond the requested ones.
  if (!has_arrival) *newest = find_first_fragment(buffer, end_event);
  return latest;
}

}  // namespace

void EvidenceServer::start_run(RunNumber run) {
  run_ = run;
  announced_ = {};
  known_end_ = 0;
  known_trigger_ = {};
}

void EvidenceServer::add_known_trigger(EventNumber event, Duration time) {
  if (event >= known_trigger_.event) known_trigger_ = {event, time.count()};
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
  if (!times.empty()) add_known_trigger(first_event + times.size() - 1, times.back());
}

void EvidenceServer::release_events(const ManagerStatus& status) {
  known_end_ = std::max(known_end_, status.fired_end);
  if (status.last_stamp && status.fired_end > 0)
    add_known_trigger(status.fired_end - 1, *status.last_stamp);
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
  if (request.run == run_) evidence.known_trigger = known_trigger_;
  if (buffer != nullptr) {
    evidence.receives_every_trigger = !is_partial && !buffer->expects_gaps(now);
    evidence.is_full = buffer->is_full();
    evidence.latest_fragments = list_latest_fragments(*buffer, request.events.first);
    for (EventNumber event = request.events.first; event < request.events.get_end(); ++event)
      evidence.stamps_ns.push_back(find_stamp_ns(*buffer, event));
  }
  transport_.send(kTriggerId, evidence);
}

}  // namespace talvik
