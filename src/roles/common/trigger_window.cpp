#include "roles/common/trigger_window.h"

namespace talvik {

TriggerSpan slice_span(const TriggerSpan& span, EventInterval events) {
  events = {std::max(events.first, span.events.first), std::min(events.end, span.events.end)};
  const auto slice_values = [&]<class T>(const std::vector<T>& values) {
    if (values.empty()) return values;
    return std::vector<T>(&values[events.first - span.events.first],
                          values.data() + (events.end - span.events.first));
  };
  return {events, span.luminosity_block, span.last_time, slice_values(span.times),
          slice_values(span.types)};
}

void TriggerWindow::add_span(TriggerSpan span) {
  if (span.events.end <= events_.end) return;
  if (span.events.first > events_.end) {
    spans_.clear();
    events_.first = span.events.first;
  } else if (span.events.first < events_.end) {
    span = slice_span(span, {events_.end, span.events.end});
  }
  events_.end = span.events.end;
  spans_.push_back(std::move(span));
}

void TriggerWindow::release_below(EventNumber event) {
  events_.first = std::clamp(event, events_.first, events_.end);
  while (!spans_.empty() && spans_.front().events.end <= event) spans_.pop_front();
}

void TriggerWindow::release_overtaking_events(const ReleaseState& released) {
  EventInterval events;
  for (size_t index = 0; index < released.undecided.size(); ++index) {
    events = std::ranges::max(events, released.get_released_interval(index), {},
                              &EventInterval::count_events);
  }
  const auto first = std::ranges::partition_point(
      spans_, [&](const TriggerSpan& span) { return span.events.first < events.first; });
  auto target = first;
  auto span = first;
  // The time of the last trigger is still needed.
  for (; span != spans_.end() && span->events.end < std::min(events.end, events_.end); ++span) {
    TriggerSpan summary{span->events, span->luminosity_block, span->get_time(span->events.end - 1)};
    if (target != first && std::prev(target)->luminosity_block == summary.luminosity_block)
      summary.events.first = (--target)->events.first;
    *target++ = std::move(summary);
  }
  spans_.erase(target, span);
}

const TriggerSpan* TriggerWindow::search_span(EventNumber event) const {
  const auto found = std::ranges::partition_point(
      spans_, [event](const TriggerSpan& span) { return span.events.end <= event; });
  found_index_ = found - spans_.begin();
  return &*found;
}

EventNumber TriggerWindow::find_unfired_event(Duration run_time) const {
  const auto span = std::ranges::partition_point(spans_, [run_time](const TriggerSpan& other) {
    return other.get_time(other.events.end - 1) <= run_time;
  });
  if (span == spans_.end()) return events_.end;
  const auto fired_count = std::ranges::upper_bound(span->times, run_time) - span->times.begin();
  return std::max(events_.first, span->events.first + fired_count);
}

std::optional<EventNumber> TriggerWindow::find_first_event(uint32_t luminosity_block) const {
  const auto span =
      std::ranges::lower_bound(spans_, luminosity_block, {}, &TriggerSpan::luminosity_block);
  if (span == spans_.end()) return std::nullopt;
  return std::max(events_.first, span->events.first);
}

std::vector<Duration> TriggerWindow::get_times(EventRange events) const {
  std::vector<Duration> times(events.count, -1ns);
  const TriggerSpan* span = nullptr;
  for (EventNumber event = events.first; event < events.get_end(); ++event) {
    if (span == nullptr || event == span->events.end) span = find_span(event);
    if (span != nullptr && !span->times.empty())
      times[event - events.first] = span->get_time(event);
  }
  return times;
}

std::vector<Duration> TriggerWindow::get_recorded_times(EventInterval events) const {
  constexpr EventNumber kMaxCount = 65536;
  events.end = std::min(events.end, events.first + kMaxCount);
  std::vector<Duration> times;
  while (events.first < events.end) {
    const TriggerSpan span = slice_span(*find_span(events.first), events);
    // A substitute's stamp can exceed that of a later trigger which a masked readout has returned.
    if (span.times.empty() || (!times.empty() && span.times.front() < times.back())) break;
    times.insert(times.end(), span.times.begin(), span.times.end());
    events.first = span.events.end;
  }
  return times;
}

std::vector<TriggerType> TriggerWindow::get_types(EventRange events) const {
  std::vector<TriggerType> types;
  for (EventNumber event = events.first; event < events.get_end();) {
    const TriggerSpan* span = find_span(event);
    const bool is_known = span != nullptr && !span->times.empty();
    const EventNumber end =
        span != nullptr ? std::min(span->events.end, events.get_end()) : event + 1;
    if (is_known && span->types.empty()) event = end;
    for (; event < end; ++event) {
      types.resize(events.count);
      types[event - events.first] =
          is_known ? span->types[event - span->events.first] : kUnknownTriggerType;
    }
  }
  return types;
}

}  // namespace talvik
