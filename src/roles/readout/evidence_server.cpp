#include "roles/readout/evidence_server.h"

namespace talvik {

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
    evidence.latest_fragments = buffer->get_position().get_latest_fragments();
    for (EventNumber event = request.events.first; event < request.events.get_end(); ++event) {
      const auto [state, bytes] = buffer->find_fragment(event);
      const auto* header = reinterpret_cast<const FragmentHeader*>(bytes.data());
      evidence.stamps_ns.push_back(state == FragmentLookup::kHeld ? header->trigger_time_ns
                                                                  : kNoStamp);
    }
  }
  transport_.send(kTriggerId, evidence);
}

}  // namespace talvik
