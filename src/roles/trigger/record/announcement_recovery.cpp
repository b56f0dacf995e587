#include "roles/trigger/record/announcement_recovery.h"

namespace talvik {

std::vector<TriggerSpan> AnnouncementRecovery::take_spans(const ReleaseState& released) {
  std::vector<TriggerSpan> spans;
  for (; !spans_.empty(); spans_.pop_front()) {
    TriggerSpan& span = spans_.front();
    const EventNumber end_event = span.events.end;
    if (span.times.empty() && !released.contains(span.events)) {
      if (awaits_readouts_ && accepted_end_ < end_event) {
        const EventInterval accepted{span.events.first, std::max(span.events.first, accepted_end_)};
        restore_span({accepted, span.luminosity_block, span.last_time}, spans);
        taken_end_ = span.events.first = accepted.end;
        break;
      }
      substitute_stamps(span, released);
      restore_span(span, spans);
    } else {
      spans.push_back(std::move(span));
    }
    taken_end_ = end_event;
    announcements_.erase(announcements_.begin(), announcements_.lower_bound(end_event));
  }
  return spans;
}

std::optional<EventNumber> AnnouncementRecovery::get_first_needed_event() const {
  return awaits_readouts_ ? std::optional(taken_end_) : std::nullopt;
}

EventNumber AnnouncementRecovery::accept_known_events(EventNumber first_requested_event,
                                                      const ReleaseState& released) {
  for (const TriggerSpan& span : spans_) {
    if (!span.times.empty()) continue;
    for (EventNumber event = std::max(span.events.first, first_requested_event);
         event < span.events.end; ++event) {
      if (!announcements_.contains(event) && !released.contains({event, event + 1}))
        return accepted_end_ = event;
    }
  }
  accepted_end_ = get_end_event();
  return UINT64_MAX;
}

bool AnnouncementRecovery::add_announcement(const TriggerBatch& batch) {
  const EventInterval events{batch.first_event, batch.first_event + batch.times.count};
  // Hundreds of readouts may send the same triggers.
  const bool is_known = std::ranges::any_of(announced_events_, [&](EventInterval known) {
    return known.first <= events.first && events.end <= known.end;
  });
  const bool has_substitutes =
      batch.types && std::ranges::count(batch.types->values, kUnknownTriggerType) > 0;
  if (!awaits_readouts_ || (is_known && !has_substitutes)) return true;
  TriggerSpan span{events};
  span.times = unpack_times(batch.times).value_or(std::vector<Duration>());
  const auto types =
      batch.types ? unpack_types(*batch.types, span.times.size()) : std::vector<TriggerType>();
  if (span.times.empty() || !types || !span.is_valid()) return false;
  for (size_t index = 0; index < span.times.size(); ++index) {
    const Announcement announcement{span.times[index], get_trigger_type(*types, index)};
    Announcement& known = announcements_.emplace(events.first + index, announcement).first->second;
    // Only a readout that was masked can still have the trigger that a substitute has replaced.
    if (announcement.type == kUnknownTriggerType) known = announcement;
  }
  add_intervals(announced_events_, std::array{events});
  return true;
}

// Stamps must rise, and the earlier ones may be released. So each gets the latest possible one.
// An event below a decided one has fired, and a copy of its record stays valid, so it gets none.
void AnnouncementRecovery::substitute_stamps(const TriggerSpan& lost,
                                             const ReleaseState& released) {
  Duration time = lost.last_time;
  for (EventNumber event = lost.events.end;
       event-- > std::max({lost.events.first, first_substitute_, released.below});) {
    time = std::max(time - 1ns, 0ns);
    time = announcements_.try_emplace(event, Announcement{time}).first->second.time;
  }
}

void AnnouncementRecovery::restore_span(const TriggerSpan& lost, std::vector<TriggerSpan>& spans) {
  auto next = announcements_.lower_bound(lost.events.first);
  for (EventNumber first = lost.events.first; first < lost.events.end;) {
    TriggerSpan span{{first, first}, lost.luminosity_block, lost.last_time};
    EventNumber& end = span.events.end;
    // Readouts that were down at different restarts may know different substitutes.
    for (; next != announcements_.end() && next->first == end && end < lost.events.end &&
           (span.times.empty() || next->second.time > span.times.back());
         ++next, ++end) {
      span.times.push_back(next->second.time);
      span.types.push_back(next->second.type);
    }
    if (span.times.empty()) {
      const bool has_next = next != announcements_.end() && next->first < lost.events.end;
      end = has_next ? next->first : lost.events.end;
      if (has_next) span.last_time = next->second.time;
    }
    first = end;
    spans.push_back(std::move(span));
  }
}

}  // namespace talvik
