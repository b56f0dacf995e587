#include "roles/readout/source_position.h"

#include <algorithm>
#include <utility>

namespace talvik {
namespace {

// Divides the period of every counter of 8 bits or more.
constexpr uint64_t kMinPeriod = 256;
// Exceeds the fragments that are read before the reference has moved.
constexpr size_t kMaxWithheldCount = 1024;
// Both are well below 200 ms, which is half of the shortest period of a narrow stamp.
constexpr Duration kStampLead = 100ms;
constexpr Duration kMaxReadSpan = 20ms;

using StampedEvents = std::deque<FragmentStamp>;

void append_event(StampedEvents& events, FragmentStamp next, EventNumber resolved_below) {
  while (!events.empty() && events.front().event < resolved_below) events.pop_front();
  if (events.empty() ||
      (next.event > events.back().event && next.stamp_ns > events.back().stamp_ns)) {
    events.push_back(next);
  }
}

EventNumber find_last_event(const StampedEvents& events, int64_t max_stamp_ns) {
  const auto later = std::ranges::upper_bound(events, max_stamp_ns, {}, &FragmentStamp::stamp_ns);
  return later != events.begin() ? std::prev(later)->event : 0;
}

int64_t find_stamp_after(const StampedEvents& events, EventNumber event) {
  const auto later = std::ranges::upper_bound(events, event, {}, &FragmentStamp::event);
  return later != events.end() ? later->stamp_ns : INT64_MAX;
}

}  // namespace

void SourcePosition::add_trigger(EventNumber event, int64_t stamp_ns, EventNumber resolved_below) {
  append_event(triggers_, {event, stamp_ns}, resolved_below);
}

void SourcePosition::add_fired_event(StampedEvent fired, EventNumber resolved_below) {
  if (fired.stamp_ns != kNoStamp) append_event(fired_events_, fired, resolved_below);
}

EventNumber SourcePosition::begin_read(EventNumber resolved_below) {
  const int64_t stamp_ns = std::ranges::min(recent_, {}, &StampedEvent::stamp_ns).stamp_ns;
  // `resolved_below` stays at a gap, and `triggers_` ends, while the trigger or the managers are
  // out.
  EventNumber recent_event = std::ranges::min(recent_, {}, &StampedEvent::event).event;
  // Numbers that have run ahead of their stamps must not draw the reference after them.
  const auto later = std::ranges::lower_bound(triggers_, stamp_ns, {}, &StampedEvent::stamp_ns);
  if (later != triggers_.end()) recent_event = std::min(recent_event, later->event);
  const EventNumber reference =
      std::max({resolved_below, find_lowest_event(stamp_ns), recent_event});
  const EventNumber near_event = reference + kMinPeriod / 2;
  distant_stamp_ns_ = std::min(find_stamp_after(triggers_, near_event),
                               find_stamp_after(fired_events_, near_event));
  return reference;
}

// The known triggers cannot say whether a silent front end has kept its fragments or lost them.
Duration SourcePosition::estimate_next_stamp(Duration run_time) const {
  if (!drained_time_) return run_time;
  const Duration last_stamp(recent_[(next_index_ - 1) % recent_.size()].stamp_ns);
  return std::min(std::max(*drained_time_, last_stamp), run_time - kStampLead) + kStampLead;
}

size_t SourcePosition::count_close_fragments() const {
  if (next_index_ < recent_.size()) return 1;
  const auto [low, high] = std::ranges::minmax(recent_, {}, &StampedEvent::stamp_ns);
  const uint64_t span_ns =
      static_cast<uint64_t>(high.stamp_ns) - static_cast<uint64_t>(low.stamp_ns);
  return std::max<size_t>(
      (recent_.size() - 1) * kMaxReadSpan.count() / std::max<uint64_t>(span_ns, 1), 1);
}

std::optional<EventNumber> SourcePosition::find_withheld_end() const {
  if (withheld_.empty()) return std::nullopt;
  const int64_t stamp_ns =
      reinterpret_cast<const FragmentHeader*>(withheld_.back().data())->trigger_time_ns;
  const auto match = std::ranges::lower_bound(triggers_, stamp_ns, {}, &StampedEvent::stamp_ns);
  if (match == triggers_.end() || match->stamp_ns != stamp_ns) return std::nullopt;
  return match->event + 1;
}

// The filter compares each stamp with the trigger's, so a wrong result enters no event.
std::vector<Bytes> SourcePosition::take_withheld_fragments(EventNumber next_event) {
  EventNumber expected_event = next_event - withheld_.size();
  for (Bytes& fragment : withheld_) {
    auto& header = *reinterpret_cast<FragmentHeader*>(fragment.data());
    // A checksum that was wrong stays wrong.
    const uint32_t checksum_error = header.checksum ^ compute_fragment_checksum(header);
    header.event += (expected_event++ - header.event + kMinPeriod / 2) / kMinPeriod * kMinPeriod;
    header.checksum = compute_fragment_checksum(header) ^ checksum_error;
  }
  return take_withheld_fragments();
}

std::optional<EventNumber> SourcePosition::find_delivered_number(EventNumber event) const {
  if (triggers_.empty() || triggers_.back().event != event) return std::nullopt;
  const auto* match =
      std::ranges::find(recent_, triggers_.back().stamp_ns, &StampedEvent::stamp_ns);
  return match != recent_.end() ? std::optional(match->event) : std::nullopt;
}

EventNumber SourcePosition::find_lowest_event(int64_t stamp_ns) const {
  return std::max(find_last_event(triggers_, stamp_ns), find_last_event(fired_events_, stamp_ns));
}

bool SourcePosition::withhold_fragment(const FragmentHeader& header) {
  const EventNumber lowest_event = find_lowest_event(header.trigger_time_ns);
  if (lowest_event - std::min(lowest_event, header.event) <= kMinPeriod / 2 ||
      withheld_.size() >= kMaxWithheldCount) {
    return false;
  }
  const auto* start = reinterpret_cast<const uint8_t*>(&header);
  withheld_.emplace_back(start, start + get_fragment_size(header.payload_size));
  return true;
}

}  // namespace talvik
