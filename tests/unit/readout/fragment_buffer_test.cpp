#include "roles/readout/fragment_buffer.h"

#include "support/check_property.h"

namespace talvik {
namespace {

constexpr RunNumber kRun = 3;
constexpr uint32_t kMaxPayload = 96;
constexpr size_t kMaxFragment = get_fragment_size(kMaxPayload);

/// Delivers the fragments in `ready`. Every payload byte is the low byte of the event number.
struct QueueSource final : FragmentSource {
  void add_triggers(std::span<const talvik_trigger> /*triggers*/, Time /*now*/) override {}
  bool read_fragment(FragmentHeader* fragment, Time /*now*/) override {
    if (ready.empty()) return false;
    *fragment = ready.front();
    ready.pop_front();
    std::memset(fragment + 1, static_cast<uint8_t>(fragment->event), fragment->payload_size);
    return true;
  }
  void add_fragment(EventNumber event, size_t size = 8) {
    ready.push_back({.payload_size = static_cast<uint32_t>(size), .event = event, .run = kRun});
  }
  std::deque<FragmentHeader> ready;
};

struct BufferFixture {
  explicit BufferFixture(size_t memory_size) : memory(memory_size) {}
  static Config create_config() {
    Config config;
    config.nodes[{Role::kReadout, 0}].max_payload_size = kMaxPayload;
    return config;
  }
  void add_triggers(size_t count) {
    buffer.add_triggers(std::vector<Duration>(count), source, Time());
  }

  Config config = create_config();
  Bytes memory;
  QueueSource source;
  FragmentBuffer buffer{config, 0, memory, kRun, 0};
};

TEST(ChunkPoolTest, lose_at_most_one_slot_per_commit_and_regain_all) {
  check_property([] {
    Bytes memory(draw_between(2 * kMaxFragment, 200 * kMaxFragment));
    ChunkPool pool(memory, kMaxFragment);
    const size_t initial_count = pool.get_free_slot_count();
    EventNumber event = 0;
    for (size_t count = initial_count; count > 0; ++event) {
      const uint8_t* slot = pool.prepare_slot();
      RC_ASSERT(static_cast<size_t>(slot - memory.data()) + kMaxFragment <= memory.size());
      pool.commit_slot(event, get_fragment_size(draw_between(0, kMaxPayload)));
      RC_ASSERT(pool.get_free_slot_count() + 1 >= count);
      count = pool.get_free_slot_count();
    }
    pool.release_below(event);
    RC_ASSERT(pool.get_free_slot_count() == initial_count);
    RC_ASSERT(pool.get_held_bytes() == 0U);
  });
}

TEST(FragmentBufferTest, limit_credit_to_max_held_events) {
  BufferFixture fixture(64 * kMaxFragment);
  fixture.config.nodes[{Role::kReadout, 0}].max_held_events = 10;
  FragmentBuffer buffer(fixture.config, 0, fixture.memory, kRun, 5);
  EXPECT_EQ(buffer.get_credit_limit(), 15);
  buffer.release_below(8);
  EXPECT_EQ(buffer.get_credit_limit(), 18);
}

TEST(FragmentBufferTest, never_lower_credit_or_overwrite_held_fragment) {
  check_property([] {
    BufferFixture fixture(draw_between(4 * kMaxFragment, 64 * kMaxFragment));
    FragmentBuffer& buffer = fixture.buffer;
    std::map<EventNumber, size_t> held_sizes;
    for (int step = 0; step < 40; ++step) {
      const EventNumber limit = buffer.get_credit_limit();
      const EventNumber first = buffer.get_next_event();
      if (draw_between(0, 2) == 0) {
        const EventNumber event = draw_between(0, first + 2);
        buffer.release_below(event);
        held_sizes.erase(held_sizes.begin(), held_sizes.lower_bound(event));
      } else {
        fixture.add_triggers(draw_between(0, limit - first));
        for (EventNumber event = buffer.get_next_event(); event-- > first;) {
          if (draw_between(0, 9) == 0) continue;
          fixture.source.add_fragment(event, held_sizes[event] = draw_between(0, kMaxPayload));
        }
        RC_ASSERT(buffer.read_fragments(fixture.source, Time()) == 0U);
      }
      RC_ASSERT(buffer.get_credit_limit() >= limit);
      for (const auto& [event, size] : held_sizes) {
        const ByteView fragment = buffer.find_fragment(event);
        RC_ASSERT(fragment.size() == get_fragment_size(size));
        RC_ASSERT(std::ranges::equal(fragment.subspan(sizeof(FragmentHeader), size),
                                     Bytes(size, static_cast<uint8_t>(event))));
      }
    }
  });
}

TEST(FragmentBufferTest, discard_duplicate_and_wrong_stamps) {
  BufferFixture fixture(4096);
  fixture.add_triggers(2);
  for (const EventNumber event : {0, 0, 5, 1, 1, 1}) fixture.source.add_fragment(event);
  fixture.source.ready[3].run = kRun + 1;
  fixture.source.ready[4].trigger_time_ns = 1;
  EXPECT_EQ(fixture.buffer.read_fragments(fixture.source, Time()), 4);
  EXPECT_EQ(fixture.buffer.get_resolved_below(), 2);
}

TEST(FragmentBufferTest, mark_event_lost_only_after_its_timeout) {
  BufferFixture fixture(4096);
  fixture.add_triggers(3);
  fixture.source.add_fragment(1);
  const auto read_at = [&](Duration time) {
    fixture.buffer.read_fragments(fixture.source, Time(time));
    return fixture.buffer.get_resolved_below();
  };
  EXPECT_EQ(read_at(0s), 0);
  EXPECT_EQ(read_at(fixture.config.readout.gap_timeout - 1ns), 0);
  EXPECT_EQ(read_at(fixture.config.readout.gap_timeout), 2);
  EXPECT_EQ(read_at(fixture.config.manager.source_timeout - 1ns), 2);
  EXPECT_EQ(read_at(fixture.config.manager.source_timeout), 3);
  EXPECT_TRUE(fixture.buffer.find_fragment(0).empty());
  EXPECT_FALSE(fixture.buffer.find_fragment(1).empty());
}

}  // namespace
}  // namespace talvik
