#include "roles/readout/source_position.h"

#include <algorithm>
#include <utility>

namespace talvik {
namespace {

// Divides the period of every counter of 8 bits or more.
constexpr uint64_t kMinPeriod = 256;
// Exceeds the fragments that are read before the reference has moved.
constexpr size_t kMaxWithheldCount = 1024;

}  // namespace

void SourcePosition::add_trigger(EventNumber event, int64_t stamp_ns, EventNumber resolved_below) {
  while (!triggers_.empty() && triggers_.front().event < resolved_below) triggers_.pop_front();
  if (triggers_.empty() ||
      (event > triggers_.back().event && stamp_ns > triggers_.back().stamp_ns)) {
    triggers_.push_back({event, stamp_ns});
  }
}

EventNumber SourcePosition::begin_read(EventNumber resolved_below) {
  const int64_t stamp_ns = std::ranges::min(recent_, {}, &StampedEvent::stamp_ns).stamp_ns;
  const EventNumber reference = std::max(resolved_below, find_lowest_event(stamp_ns));
  const auto distant =
      std::ranges::upper_bound(triggers_, reference + kMinPeriod / 2, {}, &StampedEvent::event);
  distant_stamp_ns_ = distant != triggers_.end() ? distant->stamp_ns : INT64_MAX;
  return reference;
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
  const auto later = std::ranges::upper_bound(triggers_, stamp_ns, {}, &StampedEvent::stamp_ns);
  return later != triggers_.begin() ? std::prev(later)->event : 0;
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
