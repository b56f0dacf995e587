#include "roles/readout/fragment_buffer.h"

#include <set>

#include "support/check_property.h"
#include "unit/readout/buffer_memory.h"
#include "unit/readout/queue_source.h"

namespace talvik {
namespace {

constexpr Duration kSourceTimeout = 5s;
constexpr Duration kGapTimeout = 100ms;
constexpr Duration kStep = 10ms;
const SourceProperties kHardwareFed{.needs_triggers = false};
const SourceProperties kFlowControlled{.needs_triggers = false, .has_flow_control = true};

struct BufferFixture {
  explicit BufferFixture(const SourceProperties& properties,
                         size_t memory_size = 128 * kMaxFragment,
                         uint64_t max_held_events = UINT32_MAX)
      : memory(memory_size, kMaxFragment),
        source(properties),
        buffer({0, kMaxPayload, max_held_events, kSourceTimeout, kGapTimeout}, source, pool,
               released, raw, kRun, 0) {}

  /// Returns the number of discarded fragments.
  size_t read_fragments() { return buffer.read_fragments({}, now).discarded_count; }
  void run_for(Duration duration) {
    read_fragments();
    for (const Time end = now + duration; now < end; read_fragments()) now += kStep;
  }
  void add_triggers(EventNumber first, EventNumber end) {
    std::vector<talvik_trigger> triggers;
    for (EventNumber event = first; event < end; ++event) {
      triggers.push_back({event, get_stamp(event).count(), kRun});
    }
    buffer.add_triggers(triggers, now);
  }
  void release_events(const ReleaseState& state) {
    buffer.release_events(released.add_state(state), now);
  }
  FragmentLookup::State get_state(EventNumber event) const {
    return buffer.find_fragment(event).state;
  }
  bool holds_fragment(EventNumber event, size_t size = 8) const {
    const ByteView fragment = buffer.find_fragment(event, get_stamp(event)).bytes;
    if (fragment.size() != get_fragment_size(size)) return false;
    const auto& header = *reinterpret_cast<const FragmentHeader*>(fragment.data());
    return header.event == event && header.trigger_time_ns == get_stamp(event).count() &&
           std::ranges::equal(fragment.subspan(sizeof header, size),
                              Bytes(size, static_cast<uint8_t>(event)));
  }

  Time now;
  BufferMemory memory;
  QueueSource source;
  ChunkPool pool{memory.bytes, memory.layout};
  ReleasedEvents released;
  RawFragmentQueue raw{pool.get_raw_area()};
  FragmentBuffer buffer;
};

ReleaseState draw_release_state(EventNumber end_event) {
  ReleaseState state{draw_between(0, end_event)};
  for (EventNumber event = draw_between(0, 20); event < state.below; event += draw_between(1, 40)) {
    const EventNumber end = std::min<EventNumber>(event + draw_between(1, 5), state.below);
    state.undecided.push_back({std::exchange(event, end), end});
  }
  return state;
}

TEST(ReleasedEventsTest, report_each_event_of_the_union_once) {
  check_property([] {
    ReleasedEvents released;
    std::set<EventNumber> expected;
    std::set<EventNumber> reported;
    for (int step = 0; step < 6; ++step) {
      const ReleaseState state = draw_release_state(100);
      for (const EventInterval events : released.add_state(state)) {
        for (EventNumber event = events.first; event < events.end; ++event) {
          RC_ASSERT(reported.insert(event).second);
        }
      }
      for (EventNumber event = 0; event <= 100; ++event) {
        if (state.contains({event, event + 1})) expected.insert(event);
        RC_ASSERT(released.contains(event) == expected.contains(event));
      }
      RC_ASSERT(reported == expected);
    }
  });
}

TEST(FragmentBufferTest, store_every_fragment_within_credit_until_its_release) {
  check_property([] {
    BufferFixture fixture(kHardwareFed, draw_between(4 * kMaxFragment, 64 * kMaxFragment));
    std::map<EventNumber, size_t> held_sizes;
    EventNumber next_event = 0;
    for (int step = 0; step < 40; ++step) {
      const EventNumber limit = fixture.buffer.get_credit_limit();
      if (draw_between(0, 1) == 0) {
        fixture.release_events(draw_release_state(next_event));
        std::erase_if(held_sizes,
                      [&](const auto& held) { return fixture.released.contains(held.first); });
      } else {
        const EventNumber first = std::exchange(next_event, draw_between(next_event, limit));
        for (EventNumber event = next_event; event-- > first;) {
          if (draw_between(0, 9) == 0) continue;
          fixture.source.add_fragment(event, held_sizes[event] = draw_between(0, kMaxPayload));
        }
        RC_ASSERT(fixture.read_fragments() == 0U);
      }
      RC_ASSERT(fixture.buffer.get_credit_limit() >= limit);
      for (const auto& held : held_sizes)
        RC_ASSERT(fixture.holds_fragment(held.first, held.second));
    }
    fixture.release_events({next_event});
    RC_ASSERT(fixture.pool.get_held_bytes() == 0U);
    RC_ASSERT(fixture.buffer.get_credit_limit() > next_event);
  });
}

TEST(FragmentBufferTest, keep_credit_while_slow_events_stay_undecided) {
  constexpr size_t kSlotCount = 1024;
  BufferFixture fixture(kHardwareFed, kSlotCount * kMaxFragment, kSlotCount);
  ReleaseState state;
  // The 100 slow events are in three times as many chunks as the pool has.
  while (state.below < 10'000) {
    fixture.source.add_fragments(state.below, state.below + 100, kMaxPayload);
    ASSERT_EQ(fixture.read_fragments(), 0);
    state.undecided.push_back({state.below + 7, state.below + 8});
    state.below += 100;
    fixture.release_events(state);
    ASSERT_GT(fixture.buffer.get_credit_limit(), state.below + kSlotCount / 2);
  }
  for (const EventInterval slow : state.undecided) {
    EXPECT_TRUE(fixture.holds_fragment(slow.first, kMaxPayload));
    EXPECT_EQ(fixture.get_state(slow.end), FragmentLookup::kReleased);
  }
  EXPECT_EQ(fixture.pool.get_held_bytes(), 100 * kMaxFragment);
}

TEST(FragmentBufferTest, find_every_fragment_in_more_than_32_gibibytes) {
  constexpr uint32_t kPayloadSize = 32 << 20;
  // Only the pages of the headers are touched.
  const BufferMemory memory(size_t{40} << 30, get_fragment_size(kPayloadSize));
  QueueSource source(kHardwareFed);
  ChunkPool pool(memory.bytes, memory.layout);
  const ReleasedEvents released;
  RawFragmentQueue raw{pool.get_raw_area()};
  FragmentBuffer buffer({.max_payload_size = kPayloadSize}, source, pool, released, raw, kRun, 0);
  const EventNumber end_event = buffer.get_credit_limit();
  source.add_fragments(0, end_event, kPayloadSize);
  buffer.read_fragments({}, Time());
  ASSERT_GT(pool.get_held_bytes(), size_t{39} << 30);
  for (EventNumber event = 0; event < end_event; ++event) {
    const ByteView fragment = buffer.find_fragment(event).bytes;
    ASSERT_EQ(reinterpret_cast<const FragmentHeader*>(fragment.data())->event, event);
  }
}

TEST(FragmentBufferTest, limit_credit_to_max_held_events) {
  BufferFixture fixture(kHardwareFed, 64 * kMaxFragment, 10);
  fixture.source.add_fragments(0, 10);
  fixture.read_fragments();
  EXPECT_EQ(fixture.buffer.get_credit_limit(), 10);
  fixture.release_events({8, {{0, 2}}});
  EXPECT_EQ(fixture.buffer.get_credit_limit(), 16);
}

TEST(FragmentBufferTest, limit_credit_to_fragments_that_survive_a_pause) {
  BufferFixture fixture({.needs_triggers = false, .max_unread_fragments = 10});
  EXPECT_EQ(fixture.buffer.get_credit_limit(), 10);
  fixture.source.add_fragments(0, 4);
  fixture.source.add_fragment(100);
  fixture.read_fragments();
  EXPECT_EQ(fixture.buffer.get_credit_limit(), 15);
}

TEST(FragmentBufferTest, grant_credit_by_mean_size_and_stop_timeouts_while_full) {
  BufferFixture fixture(kFlowControlled);
  fixture.source.add_fragments(0, 10, 0);
  fixture.read_fragments();
  const EventNumber limit = fixture.buffer.get_credit_limit();
  ASSERT_GT(limit, 3 * fixture.buffer.get_capacity_end());
  fixture.source.add_fragments(10, limit, kMaxPayload);
  fixture.buffer.mark_requested(limit, fixture.now);
  for (EventNumber event = 10; event < limit; fixture.release_events({event})) {
    fixture.run_for(2 * kSourceTimeout);
    ASSERT_GT(fixture.buffer.get_resolved_below(), event);
    for (; event < fixture.buffer.get_resolved_below(); ++event) {
      ASSERT_TRUE(fixture.holds_fragment(event, kMaxPayload));
    }
  }
}

TEST(FragmentBufferTest, count_neither_a_full_buffer_nor_a_pause_toward_the_timeout) {
  BufferFixture fixture({.has_flow_control = true});
  fixture.source.add_fragments(0, 128, kMaxPayload);
  fixture.add_triggers(0, 200);
  fixture.run_for(2 * kSourceTimeout);
  ASSERT_TRUE(fixture.buffer.is_full());
  fixture.release_events({128});
  fixture.now += 2 * kSourceTimeout;
  fixture.run_for(kSourceTimeout / 2);
  EXPECT_EQ(fixture.get_state(128), FragmentLookup::kPending);
  EXPECT_FALSE(fixture.buffer.is_source_silent());
}

TEST(FragmentBufferTest, continue_reading_when_later_fragments_fill_the_buffer) {
  BufferFixture fixture(kFlowControlled);
  fixture.source.add_fragments(0, 10, 0);
  fixture.read_fragments();
  const EventNumber limit = fixture.buffer.get_credit_limit();
  fixture.source.add_fragments(11, 200, kMaxPayload);
  fixture.source.add_fragment(10, kMaxPayload);
  fixture.buffer.mark_requested(20, fixture.now);
  fixture.read_fragments();
  for (EventNumber event = 10; event < 200; ++event)
    ASSERT_TRUE(fixture.holds_fragment(event, kMaxPayload));
  EXPECT_EQ(fixture.buffer.get_credit_limit(), limit);
  fixture.release_events({200});
  EXPECT_EQ(fixture.pool.get_held_bytes(), 0);
}

TEST(FragmentBufferTest, serve_a_request_beyond_the_capacity_and_credit_of_this_process) {
  BufferFixture fixture(kFlowControlled);
  fixture.buffer.expect_gaps(fixture.now);
  fixture.source.add_fragments(150, 300, kMaxPayload);
  fixture.buffer.mark_requested(300, fixture.now);
  fixture.run_for(2 * kGapTimeout);
  EXPECT_EQ(fixture.buffer.get_gap_end(), 150);
  for (EventNumber event = 150; event < 300; ++event)
    ASSERT_TRUE(fixture.holds_fragment(event, kMaxPayload));
}

TEST(FragmentBufferTest, grant_credit_for_requested_triggers_beyond_the_capacity) {
  BufferFixture fixture({});
  const EventNumber requested_end = fixture.buffer.get_capacity_end() + 3;
  fixture.buffer.mark_requested(requested_end, fixture.now);
  for (EventNumber event = 0; event < requested_end; ++event) {
    ASSERT_GT(fixture.buffer.get_credit_limit(), event);
    fixture.add_triggers(event, event + 1);
    fixture.source.add_fragment(event, kMaxPayload);
    fixture.read_fragments();
    ASSERT_TRUE(fixture.holds_fragment(event, kMaxPayload));
  }
  EXPECT_EQ(fixture.buffer.get_credit_limit(), requested_end);
}

TEST(FragmentBufferTest, continue_reading_when_a_misnumbered_fragment_fills_the_buffer) {
  BufferFixture fixture(kHardwareFed);
  fixture.source.add_fragment(127, kMaxPayload).trigger_time_ns = 1;
  fixture.source.add_fragments(0, 128, kMaxPayload);
  fixture.buffer.mark_requested(128, fixture.now);
  fixture.run_for(2 * kSourceTimeout);
  ASSERT_EQ(fixture.buffer.find_fragment(127, get_stamp(127)).state, FragmentLookup::kPending);
  fixture.buffer.mark_stamp_requested(127);
  fixture.read_fragments();
  EXPECT_TRUE(fixture.holds_fragment(127, kMaxPayload));
  EXPECT_EQ(fixture.buffer.get_credit_limit(), 128);
}

TEST(FragmentBufferTest, time_out_request_for_another_stamp_if_no_memory_can_be_freed) {
  constexpr uint32_t kPayloadSize = 32 << 20;  // Two fragments exhaust the spill area.
  const BufferMemory memory(4 * get_fragment_size(kPayloadSize), get_fragment_size(kPayloadSize));
  QueueSource source(kHardwareFed);
  ChunkPool pool(memory.bytes, memory.layout);
  const ReleasedEvents released;
  RawFragmentQueue raw{pool.get_raw_area()};
  FragmentBuffer buffer({.max_payload_size = kPayloadSize, .source_timeout = kSourceTimeout},
                        source, pool, released, raw, kRun, 0);
  buffer.expect_gaps(Time());
  source.add_fragments(0, 8, kPayloadSize);
  buffer.mark_stamp_requested(0);
  for (const Duration time : {0ns, kSourceTimeout - kStep, kSourceTimeout}) {
    buffer.read_fragments({}, Time(time));
    ASSERT_TRUE(buffer.is_full());
    EXPECT_EQ(buffer.find_fragment(0, 1ns).state,
              time < kSourceTimeout ? FragmentLookup::kPending : FragmentLookup::kHeld);
  }
}

TEST(FragmentBufferTest, lose_only_the_missed_triggers_of_a_skip) {
  BufferFixture fixture({});
  fixture.add_triggers(0, 3);
  ASSERT_TRUE(fixture.buffer.skip_to(30));
  fixture.source.add_fragments(0, 3);
  fixture.read_fragments();
  EXPECT_TRUE(fixture.holds_fragment(0) && fixture.holds_fragment(2));
  EXPECT_EQ(fixture.get_state(29), FragmentLookup::kLost);
  fixture.run_for(2 * kSourceTimeout);
  EXPECT_FALSE(fixture.buffer.is_source_silent());
}

TEST(FragmentBufferTest, discard_invalid_and_repeated_fragments) {
  BufferFixture fixture({});
  fixture.add_triggers(0, 2);
  for (const EventNumber event : {0, 0, 1 << 24}) fixture.source.add_fragment(event);
  fixture.source.add_fragment(1).run = kRun + 1;
  fixture.source.add_fragment(1).run = kRun - 1;
  fixture.source.add_fragment(1).trigger_time_ns = 1;
  fixture.source.add_fragment(1).source = 1;
  fixture.source.add_fragment(1).flags = kFragmentReleased;
  fixture.source.add_fragment(1, UINT32_MAX);
  fixture.source.add_fragment(1);
  EXPECT_EQ(fixture.read_fragments(), 8);
  EXPECT_TRUE(fixture.holds_fragment(0) && fixture.holds_fragment(1));
}

TEST(FragmentBufferTest, honour_credit_although_repeated_fragments_fill_the_memory) {
  BufferFixture fixture(kHardwareFed);
  const EventNumber limit = fixture.buffer.get_credit_limit();
  for (EventNumber event = 0; event < 2 * limit; ++event)
    fixture.source.add_fragment(event / 2, kMaxPayload);
  fixture.read_fragments();
  for (EventNumber event = 0; event < limit; ++event)
    ASSERT_TRUE(fixture.holds_fragment(event, kMaxPayload));
}

TEST(FragmentBufferTest, compare_early_fragment_with_its_announced_trigger) {
  BufferFixture fixture({});
  fixture.source.add_fragment(0);
  fixture.source.add_fragment(1).trigger_time_ns = 5;
  fixture.read_fragments();
  EXPECT_EQ(fixture.get_state(1), FragmentLookup::kPending);
  fixture.add_triggers(0, 2);
  EXPECT_TRUE(fixture.holds_fragment(0));
  EXPECT_EQ(fixture.get_state(1), FragmentLookup::kPending);
  fixture.source.add_fragment(1);
  fixture.read_fragments();
  EXPECT_TRUE(fixture.holds_fragment(1));
}

TEST(FragmentBufferTest, mark_event_lost_only_after_its_timeout) {
  for (const bool needs_triggers : {false, true}) {
    BufferFixture fixture({.needs_triggers = needs_triggers});
    if (needs_triggers) fixture.add_triggers(0, 5);
    fixture.buffer.mark_requested(5, fixture.now);
    fixture.source.add_fragments(1, 4);
    fixture.run_for(kGapTimeout - kStep);
    EXPECT_EQ(fixture.get_state(0), FragmentLookup::kPending);
    fixture.run_for(2 * kStep);
    EXPECT_EQ(fixture.get_state(0), FragmentLookup::kLost);
    fixture.run_for(kSourceTimeout - kGapTimeout - 2 * kStep);
    EXPECT_EQ(fixture.get_state(4), FragmentLookup::kPending);
    fixture.run_for(2 * kStep);
    EXPECT_EQ(fixture.get_state(4), FragmentLookup::kLost);
    EXPECT_TRUE(fixture.holds_fragment(3));
    EXPECT_FALSE(fixture.buffer.is_source_silent());
  }
}

TEST(FragmentBufferTest, lose_no_event_to_out_of_range_or_stale_fragments) {
  BufferFixture fixture(kHardwareFed);
  for (const EventNumber event : {50, 51, 52, 53, 7})
    fixture.source.add_fragment(event).trigger_time_ns = 1;
  fixture.read_fragments();
  fixture.source.add_fragment(0);
  fixture.source.add_fragment(8).trigger_time_ns = 1;
  fixture.buffer.mark_requested(10, fixture.now);
  fixture.run_for(kSourceTimeout / 2);
  EXPECT_EQ(fixture.get_state(1), FragmentLookup::kPending);
  EXPECT_EQ(fixture.buffer.find_fragment(7, get_stamp(7)).state, FragmentLookup::kPending);
  fixture.source.add_fragments(1, 60);
  fixture.source.add_fragment(3).trigger_time_ns = 1;
  fixture.run_for(kSourceTimeout);
  for (EventNumber event = 0; event < 60; ++event) EXPECT_TRUE(fixture.holds_fragment(event));
}

TEST(FragmentBufferTest, report_silent_source_until_it_delivers_in_time) {
  BufferFixture fixture({});
  fixture.add_triggers(0, 20);
  fixture.run_for(kSourceTimeout + kStep);
  EXPECT_EQ(fixture.get_state(19), FragmentLookup::kLost);
  EXPECT_FALSE(fixture.buffer.is_source_silent());
  fixture.run_for(500ms);
  EXPECT_TRUE(fixture.buffer.is_source_silent());
  fixture.add_triggers(20, 30);
  fixture.release_events({30});
  fixture.source.add_fragments(0, 20);
  fixture.source.add_fragment(20).trigger_time_ns = 1;
  fixture.read_fragments();
  EXPECT_TRUE(fixture.buffer.is_source_silent());
  fixture.source.add_fragments(21, 30);
  EXPECT_EQ(fixture.read_fragments(), 0);
  EXPECT_FALSE(fixture.buffer.is_source_silent());
}

TEST(ChunkPoolTest, keep_buffers_posted_and_refuse_other_addresses) {
  const BufferMemory memory(128 * kMaxFragment, kMaxFragment);
  ChunkPool pool(memory.bytes, memory.layout);
  const std::span<const talvik_buffer> posted = pool.assign_buffers(3);
  const std::vector<talvik_buffer> buffers(posted.begin(), posted.end());
  const auto* second = static_cast<const uint8_t*>(buffers.at(1).data);
  EXPECT_FALSE(pool.reclaim_bytes({second + 4, 32}));
  EXPECT_FALSE(pool.reclaim_bytes({second + buffers[1].size - 8, 32}));
  EXPECT_FALSE(pool.reclaim_bytes(memory.bytes.first(128 * kMaxFragment).last(32)));
  ASSERT_TRUE(pool.reclaim_bytes({second + 64, 32}));
  EXPECT_FALSE(pool.reclaim_bytes({second, 32}));
  EXPECT_EQ(pool.assign_buffers(3)[0].data, second + 96);
  EXPECT_EQ(pool.assign_buffers(3)[1].data, buffers.at(2).data);
}

}  // namespace
}  // namespace talvik
