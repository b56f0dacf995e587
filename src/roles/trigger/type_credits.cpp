#include "roles/trigger/type_credits.h"

#include <utility>

#include "roles/trigger/accounting/pause_classifier.h"

namespace talvik {
namespace {

// A plug-in that gives its readings this often has delivered each grant in between.
constexpr Duration kMaxReadingInterval = 10ms;

void add_event(std::deque<EventNumber>& events, EventNumber event, size_t max_in_flight) {
  if (events.size() > max_in_flight) events.pop_front();
  events.push_back(event);
}

uint32_t count_events_from(const std::deque<EventNumber>& events, EventNumber first_event) {
  return events.end() - std::ranges::lower_bound(events, first_event);
}

}  // namespace

TypeCredits::TypeCredits(std::span<const TriggerTypeConfig> types, EventNumber first_event) {
  for (const TriggerTypeConfig& type : types) {
    if (type.max_in_flight > 0) types_.push_back({type});
  }
  add_unknown_events(first_event);
}

void TypeCredits::add_span(const TriggerSpan& span) {
  add_unknown_events(span.times.empty() ? span.events.end : span.events.first);
  for (LimitedType& type : types_) {
    for (size_t index = end_event_ - span.events.first; index < span.types.size(); ++index) {
      const EventNumber event = span.events.first + index;
      const bool is_certain = span.types[index] == type.id;
      if (is_certain) add_event(type.certain_events, event, type.max_in_flight);
      if (!is_certain && span.types[index] != kUnknownTriggerType) continue;
      type.add_possible_event(event, span.get_time(event));
    }
  }
  end_event_ = std::max(end_event_, span.events.end);
}

void TypeCredits::LimitedType::add_possible_event(EventNumber event, Duration time) {
  add_event(possible_events, event, max_in_flight);
  if (possible_events.size() < max_in_flight) return;
  required_releases.push_back({time, possible_events[possible_events.size() - max_in_flight] + 1});
}

void TypeCredits::add_unknown_events(EventNumber end_event) {
  if (end_event <= end_event_) return;
  for (LimitedType& type : types_) {
    const uint64_t count = std::min<uint64_t>(end_event - end_event_, type.max_in_flight);
    for (EventNumber event = end_event - count; event < end_event; ++event) {
      type.add_possible_event(event, type.required_releases.back().time);
    }
  }
  end_event_ = end_event;
}

void TypeCredits::grant_credits(TriggerDevice& device, EventNumber released_below,
                                Duration run_time, Time now) {
  is_software_ = device.is_software();
  if (write_intervals_.empty() || run_time - write_intervals_.back().end > kCommandTimeout)
    write_intervals_.push_back({run_time, run_time});
  write_intervals_.back().end = std::max(write_intervals_.back().end, run_time);
  if (released_below != grants_.back().event)
    grants_.push_back({std::max(run_time, grants_.back().time), released_below});
  for (const LimitedType& type : types_) {
    const uint32_t held_count = count_events_from(type.possible_events, released_below);
    device.set_type_credit(type.id, end_event_,
                           type.max_in_flight - std::min(held_count, type.max_in_flight), now);
  }
}

void TypeCredits::add_reading(TimeInterval reading,
                              std::span<const TimeInterval> inactive_intervals) {
  while (grants_.size() > 1 && grants_[1].time <= reading.start - kCommandTimeout)
    grants_.pop_front();
  while (!write_intervals_.empty() && write_intervals_.front().end < reading.start)
    write_intervals_.pop_front();
  auto grant = std::prev(std::ranges::upper_bound(grants_, reading.start, {}, &TimedEvent::time));
  if (!is_software_ && reading.end - reading.start > kMaxReadingInterval)
    return add_reading_gap(reading, grant->event, inactive_intervals);
  for (Duration start_time = reading.start; grant != grants_.end() && grant->time <= reading.end;
       ++grant) {
    const auto next = std::next(grant);
    const Duration end_time =
        next == grants_.end() ? reading.end : std::clamp(next->time, start_time, reading.end);
    add_dead_times({std::exchange(start_time, end_time), end_time}, grant->event, false,
                   inactive_intervals);
  }
}

// Only a reading shows that hardware has got a grant. A later one than `released_below`, which was
// written before `reading`, may have arrived at any time from its write on.
void TypeCredits::add_reading_gap(TimeInterval reading, EventNumber released_below,
                                  std::span<const TimeInterval> inactive_intervals) {
  Duration write_time = reading.start;
  if (reading.end - reading.start > kCommandTimeout) {
    // The readings may end up to kCommandTimeout after the grants.
    released_below = grants_.front().event;
    write_time += kCommandTimeout;
    // A process that hangs or is down writes nothing.
    const auto writes =
        std::ranges::lower_bound(write_intervals_, write_time, {}, &TimeInterval::end);
    write_time = writes == write_intervals_.end()
                     ? reading.end
                     : std::clamp(writes->start, write_time, reading.end);
    add_dead_times({reading.start, write_time}, released_below, false, inactive_intervals);
  }
  add_dead_times({write_time, reading.end}, released_below, true, inactive_intervals);
}

// If one grant is in force throughout `interval`, a type had credit until its last trigger in it.
// With `may_get_grant`, a trigger beyond that grant shows credit only for its own instant.
void TypeCredits::add_dead_times(TimeInterval interval, EventNumber released_below,
                                 bool may_get_grant,
                                 std::span<const TimeInterval> inactive_intervals) {
  for (LimitedType& type : types_) {
    std::deque<TimedEvent>& releases = type.required_releases;
    while (releases.size() > 1 && releases[1].time < interval.end &&
           (!may_get_grant || releases.front().event <= released_below)) {
      releases.pop_front();
    }
    const TimeInterval limited{std::max(interval.start, releases.front().time), interval.end};
    const Duration duration =
        limited.end - limited.start - sum_overlap(inactive_intervals, limited);
    if (duration <= 0ns || released_below >= releases.front().event) continue;
    pending_intervals_.push_back(
        {limited, type.id, {inactive_intervals.begin(), inactive_intervals.end()}});
  }
}

const std::vector<TypeDeadTime>& TypeCredits::accumulate_dead_times(Duration end_time) {
  for (LimitedInterval& limited : pending_intervals_) {
    if (limited.start >= end_time) continue;
    const TimeInterval part{limited.start, std::min(limited.end, end_time)};
    limited.start = part.end;
    const Duration duration = part.end - part.start - sum_overlap(limited.inactive_intervals, part);
    if (duration <= 0ns) continue;
    auto total = std::ranges::find(dead_times_, limited.type, &TypeDeadTime::type);
    if (total == dead_times_.end()) total = dead_times_.insert(total, {limited.type});
    total->duration += duration;
  }
  std::erase_if(pending_intervals_,
                [end_time](const LimitedInterval& limited) { return limited.end <= end_time; });
  return dead_times_;
}

void TypeCredits::check_overruns(EventNumber decided_below, Time now) {
  for (const LimitedType& type : types_) {
    if (count_events_from(type.certain_events, decided_below) <= type.max_in_flight) continue;
    errors_.add_error(fmt::format("event={} of type={} exceeds max_in_flight={}",
                                  type.certain_events.back(), type.id, type.max_in_flight),
                      now);
  }
}

}  // namespace talvik
