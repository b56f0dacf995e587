#pragma once

#include <cstring>
#include <deque>

#include "plugin/interface/fragment_source.h"

namespace talvik {

inline constexpr RunNumber kRun = 3;
inline constexpr uint32_t kMaxPayload = 96;
inline constexpr size_t kMaxFragment = get_fragment_size(kMaxPayload);

/// Event i is triggered at i milliseconds.
inline Duration get_stamp(EventNumber event) { return static_cast<int64_t>(event) * 1ms; }

/// Delivers the fragments in `ready`. Every payload byte is the low byte of the event number.
struct QueueSource final : FragmentSource {
  explicit QueueSource(SourceProperties initial) : properties(std::move(initial)) {}

  SourceProperties get_properties() const override { return properties; }
  TransitionResult apply_transition(const talvik_transition& transition, Time /*now*/) override {
    if (result.status == TransitionResult::kDone) transitions.push_back(transition.kind);
    return result;
  }
  SourceHealth get_health() override { return health; }
  void add_triggers(std::span<const talvik_trigger> triggers, Time /*now*/) override {
    for (const talvik_trigger& trigger : triggers) triggered_events.push_back(trigger.event);
  }
  bool read_fragment(FragmentHeader* fragment, Time /*now*/) override {
    if (ready.empty()) return false;
    *fragment = ready.front();
    ready.pop_front();
    std::memset(fragment + 1, static_cast<uint8_t>(fragment->event), max_payload_size);
    if (fragment->payload_size <= max_payload_size)
      fragment->checksum = compute_fragment_checksum(*fragment);
    return true;
  }

  FragmentHeader& add_fragment(EventNumber event, size_t size = 8) {
    return ready.emplace_back(FragmentHeader{.payload_size = static_cast<uint32_t>(size),
                                             .event = event,
                                             .trigger_time_ns = get_stamp(event).count(),
                                             .run = kRun});
  }
  void add_fragments(EventNumber first, EventNumber end, size_t size = 8) {
    for (EventNumber event = first; event < end; ++event) add_fragment(event, size);
  }

  SourceProperties properties;
  uint32_t max_payload_size = kMaxPayload;
  TransitionResult result;
  SourceHealth health;
  std::deque<FragmentHeader> ready;
  std::vector<uint32_t> transitions;
  std::vector<EventNumber> triggered_events;
};

}  // namespace talvik
