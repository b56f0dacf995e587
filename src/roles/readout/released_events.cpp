#include "roles/readout/released_events.h"

#include <algorithm>
#include <utility>

namespace talvik {

std::span<const EventInterval> ReleasedEvents::add_state(const ReleaseState& state) {
  if (state.below > end_event_) {
    exceptions_.push_back({std::exchange(end_event_, state.below), state.below});
  }
  new_events_.clear();
  auto undecided = state.undecided.begin();
  for (EventInterval rest : std::exchange(exceptions_, {})) {
    while (rest.first < rest.end) {
      while (undecided != state.undecided.end() && undecided->end <= rest.first) ++undecided;
      const bool has_exception =
          undecided != state.undecided.end() && undecided->first < state.below;
      const EventInterval kept =
          has_exception ? *undecided : EventInterval{state.below, UINT64_MAX};
      const bool is_released = rest.first < kept.first;
      const EventNumber end = std::min(rest.end, is_released ? kept.first : kept.end);
      std::vector<EventInterval>& target = is_released ? new_events_ : exceptions_;
      if (target.empty() || target.back().end < rest.first) target.push_back({rest.first, end});
      target.back().end = rest.first = end;
    }
  }
  return new_events_;
}

EventNumber ReleasedEvents::find_released(EventNumber event) const {
  const auto exception = std::ranges::upper_bound(exceptions_, event, {}, &EventInterval::end);
  if (exception != exceptions_.end() && exception->first <= event) event = exception->end;
  return event < end_event_ ? event : UINT64_MAX;
}

EventNumber ReleasedEvents::find_exception(EventNumber event) const {
  const auto exception = std::ranges::upper_bound(exceptions_, event, {}, &EventInterval::end);
  return exception == exceptions_.end() ? end_event_ : std::max(event, exception->first);
}

}  // namespace talvik
