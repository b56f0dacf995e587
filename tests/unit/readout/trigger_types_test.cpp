// A FragmentBuffer whose source answers only some trigger types, or has large fragments for one.
#include "roles/readout/fragment_buffer.h"
#include "support/check_property.h"
#include "unit/readout/buffer_memory.h"
#include "unit/readout/queue_source.h"

namespace talvik {
namespace {

constexpr TriggerType kRareType = 7;
constexpr EventNumber kRareInterval = 100;
constexpr Duration kSourceTimeout = 5s;
constexpr Duration kGapTimeout = 100ms;
constexpr uint32_t kSmallPayload = 8;

struct TypedBuffer {
  TypedBuffer(AnsweredTypes answered, LargeFragments large = {},
              size_t memory_size = 16 * kMaxFragment, bool needs_triggers = false,
              uint64_t max_unread_fragments = UINT64_MAX)
      : settings{0,           kMaxPayload,         UINT32_MAX, kSourceTimeout,
                 kGapTimeout, std::move(answered), large},
        memory(memory_size, kMaxFragment),
        source({.needs_triggers = needs_triggers, .max_unread_fragments = max_unread_fragments}) {}

  /// Returns the number of discarded fragments.
  size_t announce_triggers(EventNumber first, EventNumber end) {
    std::vector<talvik_trigger> triggers;
    for (EventNumber event = first; event < end; ++event) {
      triggers.push_back({event, get_stamp(event).count(), kRun,
                          event % kRareInterval == 1 ? kRareType : TriggerType{0}});
    }
    return buffer.add_triggers(triggers, now);
  }
  size_t read_fragments() { return buffer.read_fragments({}, now).discarded_count; }
  void run_for(Duration duration) {
    for (const Time end = now + duration; now <= end; now += 10ms) read_fragments();
  }
  FragmentLookup::State get_state(EventNumber event) const {
    return buffer.find_fragment(event).state;
  }

  Time now;
  BufferSettings settings;
  BufferMemory memory;
  QueueSource source;
  ChunkPool pool{memory.bytes, memory.layout, settings.get_slot_size()};
  ReleasedEvents released;
  RawFragmentQueue raw{pool.get_raw_area()};
  FragmentBuffer buffer{settings, source, pool, released, raw, kRun, 0};
};

TEST(PartialSource, is_not_silent_without_a_trigger_of_its_type) {
  TypedBuffer fixture({{kRareType + 1}});
  fixture.announce_triggers(0, 1000);
  EXPECT_EQ(fixture.buffer.get_resolved_below(), 1000);
  EXPECT_EQ(fixture.buffer.get_credit_limit(), 1016);
  fixture.run_for(2 * kSourceTimeout);
  EXPECT_FALSE(fixture.buffer.is_source_silent());
  EXPECT_EQ(fixture.buffer.get_gap_end(), 0);
}

TEST(PartialSource, counts_unanswered_triggers_against_max_unread_fragments) {
  TypedBuffer fixture({{kRareType}}, {}, 1024 * kMaxFragment, false, 200);
  fixture.announce_triggers(0, 200);
  EXPECT_EQ(fixture.buffer.get_credit_limit(), 1 + 200);
  fixture.source.add_fragment(1);
  fixture.read_fragments();
  EXPECT_EQ(fixture.buffer.get_credit_limit(), 1 + kRareInterval + 200);
}

TEST(PartialSource, is_not_silent_after_missed_triggers) {
  TypedBuffer fixture({{kRareType}}, {}, 16 * kMaxFragment, true);
  fixture.announce_triggers(0, 2);
  fixture.source.add_fragment(1);  // It stays in the buffer, because its event is undecided.
  fixture.read_fragments();
  fixture.buffer.skip_to(20);
  fixture.announce_triggers(20, 30);
  fixture.run_for(2 * kSourceTimeout);
  EXPECT_FALSE(fixture.buffer.is_source_silent());
}

TEST(PartialSource, is_silent_if_it_skips_its_own_triggers) {
  TypedBuffer fixture({{kRareType}});
  for (EventNumber event = 0; event < 1000; ++event) fixture.announce_triggers(event, event + 1);
  EXPECT_EQ(fixture.buffer.get_credit_limit(), 1006);  // The 10 pending events keep their slots.
  fixture.run_for(kSourceTimeout - 100ms);
  EXPECT_EQ(fixture.get_state(1), FragmentLookup::kPending);
  fixture.run_for(1s);
  EXPECT_EQ(fixture.get_state(1), FragmentLookup::kLost);
  EXPECT_TRUE(fixture.buffer.is_source_silent());
}

TEST(PartialSource, gets_only_the_triggers_that_it_answers) {
  TypedBuffer fixture({{kRareType}}, {}, 16 * kMaxFragment, true);
  fixture.announce_triggers(0, 150);
  EXPECT_EQ(fixture.source.triggered_events, (std::vector<EventNumber>{1, 101}));
}

TEST(PartialSource, discard_fragments_of_other_types) {
  TypedBuffer fixture({{kRareType}});
  fixture.source.add_fragments(0, 3);
  fixture.read_fragments();
  EXPECT_EQ(fixture.announce_triggers(0, 5), 2);
  fixture.source.add_fragments(3, 5);
  EXPECT_EQ(fixture.read_fragments(), 2);
  EXPECT_EQ(fixture.get_state(1), FragmentLookup::kHeld);
  EXPECT_EQ(fixture.buffer.get_verification_result(), SampleResult::kValid);
}

TEST(PartialSource, is_not_silent_while_it_is_desynchronized) {
  TypedBuffer fixture({{kRareType}});
  fixture.announce_triggers(0, 1000);
  for (EventNumber event = 1; event < 1000; event += kRareInterval)
    ++fixture.source.add_fragment(event).trigger_time_ns;
  fixture.run_for(2 * kSourceTimeout);
  EXPECT_EQ(fixture.buffer.get_verification_result(), SampleResult::kInvalid);
  EXPECT_EQ(fixture.buffer.get_resolved_below(), 1000);
  EXPECT_FALSE(fixture.buffer.is_source_silent());
}

TEST(PartialSource, keep_pushed_fragments_of_missed_triggers) {
  TypedBuffer fixture({{kRareType}});
  fixture.source.add_fragment(1);
  fixture.read_fragments();
  fixture.buffer.skip_to(10);
  fixture.source.add_fragment(5);
  fixture.run_for(2 * kGapTimeout);
  EXPECT_EQ(fixture.get_state(1), FragmentLookup::kHeld);
  EXPECT_EQ(fixture.get_state(5), FragmentLookup::kHeld);
  EXPECT_EQ(fixture.buffer.get_resolved_below(), 10);
  EXPECT_EQ(fixture.buffer.get_gap_end(), 10);
}

TEST(LargeFragments, do_not_set_the_credit_of_other_events) {
  constexpr size_t kMemorySize = 1 << 20;
  const TypedBuffer fixture({}, {kSmallPayload, 4}, kMemorySize);
  EXPECT_GT(fixture.buffer.get_credit_limit(),
            0.99 * kMemorySize / get_fragment_size(kSmallPayload));
}

TEST(LargeFragments, leave_room_for_every_event_with_credit) {
  check_property([] {
    const auto max_count = static_cast<uint32_t>(draw_between(1, 5));
    const bool exceeds_limit = draw_between(0, 3) == 0;
    TypedBuffer fixture({}, {kSmallPayload, max_count},
                        (4 + 2 * max_count) * kMaxFragment + draw_between(0, 4000));
    std::map<EventNumber, size_t> held_sizes;
    EventNumber next_event = 0;
    for (int step = 0; step < 30; ++step) {
      const EventNumber limit = fixture.buffer.get_credit_limit();
      RC_ASSERT(!held_sizes.empty() || limit > next_event);
      for (const EventNumber end = draw_between(0, 1) == 0 ? limit
                                                           : draw_between(next_event, limit);
           next_event < end; ++next_event) {
        const auto large_count = std::ranges::count_if(
            held_sizes, [](const auto& entry) { return entry.second > kSmallPayload; });
        const bool is_large = (exceeds_limit || large_count < max_count) && draw_between(0, 3) == 0;
        held_sizes[next_event] = is_large ? kMaxPayload - 8 * draw_between(0, 4) : kSmallPayload;
        fixture.source.add_fragment(next_event, held_sizes[next_event]);
      }
      RC_ASSERT(fixture.read_fragments() == 0U);
      RC_ASSERT(fixture.source.ready.empty());
      RC_ASSERT(exceeds_limit || fixture.pool.get_spilled_slot_count() == 0U);
      ReleaseState state{draw_between(0, next_event)};
      for (const auto& [event, size] : held_sizes) {
        RC_ASSERT(fixture.buffer.find_fragment(event).bytes.size() == get_fragment_size(size));
        if (event < state.below && event % 2 == 0 && draw_between(0, 4) == 0)
          state.undecided.push_back({event, event + 1});
      }
      fixture.buffer.release_events(fixture.released.add_state(state), fixture.now);
      std::erase_if(held_sizes,
                    [&](const auto& entry) { return fixture.released.contains(entry.first); });
    }
  });
}

}  // namespace
}  // namespace talvik
