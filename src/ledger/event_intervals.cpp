#include "ledger/event_intervals.h"

namespace talvik {

bool add_intervals(std::vector<EventInterval>& intervals, std::span<const EventInterval> added) {
  if (added.empty()) return true;
  const auto first = std::ranges::lower_bound(intervals, added[0].first, {}, &EventInterval::end);
  const auto end = std::ranges::upper_bound(intervals, added.back().end, {}, &EventInterval::first);
  std::vector<EventInterval> merged;
  merged.reserve(added.size() + std::max<ptrdiff_t>(end - first, 0));
  bool is_disjoint = true;
  const auto append_interval = [&](EventInterval next) {
    if (merged.empty() || merged.back().end < next.first) return merged.push_back(next);
    is_disjoint &= merged.back().end == next.first;
    merged.back().end = std::max(merged.back().end, next.end);
  };
  auto last = first;
  for (const EventInterval interval : added) {
    while (last != intervals.end() && last->first < interval.first) append_interval(*last++);
    append_interval(interval);
  }
  while (last != intervals.end() && last->first <= merged.back().end) append_interval(*last++);
  intervals.insert(intervals.erase(first, last), merged.begin(), merged.end());
  return is_disjoint;
}

void remove_events_below(std::vector<EventInterval>& intervals, EventNumber end_event) {
  intervals.erase(intervals.begin(),
                  std::ranges::upper_bound(intervals, end_event, {}, &EventInterval::end));
  if (!intervals.empty()) intervals.front().first = std::max(intervals.front().first, end_event);
}

bool intersects(std::span<const EventInterval> intervals, EventInterval events) {
  const auto next = std::ranges::upper_bound(intervals, events.first, {}, &EventInterval::end);
  return next != intervals.end() && next->first < events.end;
}

void ReleaseState::limit_gaps(size_t max_count) {
  if (undecided.size() <= max_count) return;
  std::vector<EventInterval> intervals(undecided.size());
  for (size_t index = 0; index < intervals.size(); ++index)
    intervals[index] = get_released_interval(index);
  std::ranges::nth_element(intervals, intervals.begin() + static_cast<ptrdiff_t>(max_count), {},
                           [](EventInterval events) {
                             return std::pair(UINT64_MAX - events.count_events(), events.first);
                           });
  intervals.resize(max_count);
  std::ranges::sort(intervals, {}, &EventInterval::first);
  *this = create_release_state(undecided.front().first, intervals);
}

ReleaseState create_release_state(EventNumber decided_below,
                                  std::span<const EventInterval> decided_above) {
  ReleaseState released{decided_below};
  for (const EventInterval decided : decided_above) {
    released.undecided.push_back({released.below, decided.first});
    released.below = decided.end;
  }
  return released;
}

}  // namespace talvik
