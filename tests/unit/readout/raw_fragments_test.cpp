#include <gtest/gtest.h>

#include <numeric>

#include "format/raw_fragments.h"
#include "roles/readout/fragment_buffer.h"
#include "talvik/counter.h"
#include "unit/readout/buffer_memory.h"
#include "unit/readout/queue_source.h"

namespace talvik {
namespace {

class RawFragmentsTest : public testing::Test {
 protected:
  static constexpr uint32_t kPayloadSize = (1 << 20) - sizeof(FragmentHeader);
  static constexpr size_t kSlotCount = 128;

  RawFragmentsTest() { source.max_payload_size = kPayloadSize; }

  void read_fragments() { buffer.read_fragments({}, Time()); }
  /// Empties `queue`, and appends the event numbers to `saved_events`.
  void save_batches(RawFragmentQueue& queue) {
    for (; !queue.is_empty(); queue.remove_oldest_batch()) {
      const Bytes batch = queue.close_oldest_batch();
      for (const FragmentHeader* header : split_raw_fragments(batch))
        saved_events.push_back(header->event);
    }
  }
  static std::vector<EventNumber> list_events(EventNumber first, EventNumber end) {
    std::vector<EventNumber> events(end - first);
    std::iota(events.begin(), events.end(), first);
    return events;
  }

  BufferMemory memory{kSlotCount << 20, 1 << 20};
  QueueSource source{{.needs_triggers = false}};
  ChunkPool pool{memory.bytes, memory.layout};
  ReleasedEvents released;
  RawFragmentQueue raw{pool.get_raw_area()};
  FragmentBuffer buffer{
      {0, kPayloadSize, UINT32_MAX, 5s, 100ms}, source, pool, released, raw, kRun, 0};
  std::vector<EventNumber> saved_events;
};

TEST_F(RawFragmentsTest, withhold_credit_of_missing_fragments_until_they_are_queued) {
  source.add_fragments(0, kSlotCount, kPayloadSize);
  read_fragments();
  const std::vector<EventInterval> missing{{4, 100}};
  EXPECT_EQ(buffer.release_events(released.add_state({100}), Time(), missing), 36);
  EXPECT_EQ(buffer.get_credit_limit(), kSlotCount + 36);
  for (const EventNumber first_kept : {68UL, UINT64_MAX}) {
    save_batches(raw);
    EXPECT_EQ(buffer.release_events({}, Time(), missing), first_kept);
  }
  save_batches(raw);
  EXPECT_EQ(saved_events, list_events(4, 100));
  EXPECT_EQ(buffer.get_held_count(), kSlotCount - 100);
}

TEST_F(RawFragmentsTest, keep_undecided_fragments_within_missing_events) {
  source.add_fragments(0, 10);
  read_fragments();
  buffer.release_events(released.add_state({8, {{3, 5}}}), Time(),
                        std::vector<EventInterval>{{2, 9}});
  save_batches(raw);
  EXPECT_EQ(saved_events, (std::vector<EventNumber>{2, 5, 6, 7}));
  EXPECT_EQ(buffer.get_held_count(), 4);
}

TEST_F(RawFragmentsTest, hold_back_source_of_late_fragments_while_queue_is_full) {
  buffer.release_events(released.add_state({200}), Time());
  source.add_fragments(0, 200, kPayloadSize);
  read_fragments();
  EXPECT_TRUE(buffer.is_full());
  EXPECT_FALSE(source.ready.empty());
  while (!raw.is_empty()) {
    save_batches(raw);
    read_fragments();
  }
  EXPECT_EQ(saved_events, list_events(0, 200));
}

TEST_F(RawFragmentsTest, read_and_discard_flood_of_masked_source_while_queue_is_full) {
  source.add_fragments(1000, 1200, kPayloadSize);
  read_fragments();
  ASSERT_TRUE(buffer.is_full());
  buffer.set_masked(true);
  read_fragments();
  EXPECT_TRUE(source.ready.empty());
  save_batches(raw);
  EXPECT_EQ(saved_events, list_events(1000, 1064));
}

TEST_F(RawFragmentsTest, queue_each_conflicting_fragment_once) {
  for (const int64_t stamp_ns : {1, 2, 3, 2}) source.add_fragment(0).trigger_time_ns = stamp_ns;
  read_fragments();
  buffer.release_events(released.add_state({1}), Time(), std::vector<EventInterval>{{0, 1}});
  save_batches(raw);
  EXPECT_EQ(saved_events.size(), 3);
}

TEST_F(RawFragmentsTest, recover_same_batches_in_later_process) {
  source.add_fragments(1000, 1010, 300'000);
  read_fragments();
  raw.remove_oldest_batch();
  const Bytes sent_batch = raw.close_oldest_batch();
  ChunkPool later_pool(memory.bytes, memory.layout);
  RawFragmentQueue later_queue(later_pool.get_raw_area());
  later_queue.recover_batches();
  EXPECT_EQ(later_queue.close_oldest_batch(), sent_batch);
  save_batches(later_queue);
  EXPECT_EQ(saved_events, list_events(1004, 1010));
}

// No manager confirms the triggers, so the gap at event 10 stays pending.
TEST(SourcePositionTest, follow_fragments_beyond_pending_gap) {
  SourcePosition position;
  position.add_trigger(5, get_stamp(5).count(), 0);
  for (EventNumber event = 11; event < 2000; ++event) {
    ASSERT_LT(event - position.begin_read(10), 128) << event;
    ASSERT_TRUE(
        position.add_fragment({.event = event, .trigger_time_ns = get_stamp(event).count()}));
  }
}

TEST(SourcePositionTest, estimate_stamps_of_fragments_that_have_waited) {
  SourcePosition position;
  EXPECT_EQ(position.estimate_next_stamp(5s), 5s);
  position.add_fragment({.event = 4999, .trigger_time_ns = get_stamp(4999).count()});
  position.mark_drained(5s);
  EXPECT_EQ(position.estimate_next_stamp(5050ms), 5050ms);
  // The readout is paused until 9 s, and the hardware fires until 8 s.
  for (EventNumber event = 5000; event < 8000;) {
    const Duration estimate = position.estimate_next_stamp(9s);
    for (size_t count = position.count_close_fragments(); count > 0; --count, ++event) {
      ASSERT_LT(std::chrono::abs(estimate - get_stamp(event)), 200ms) << event;
      position.add_fragment({.event = event, .trigger_time_ns = get_stamp(event).count()});
    }
  }
  position.mark_drained(9s);
  EXPECT_EQ(position.estimate_next_stamp(9s), 9s);
}

// A new process joins at event 1000, and an 8-bit counter has waited since event 800.
TEST_F(RawFragmentsTest, keep_backlog_of_narrow_counter_out_of_later_events) {
  FragmentBuffer joined{
      {0, kPayloadSize, UINT32_MAX, 5s, 100ms}, source, pool, released, raw, kRun, 1000};
  joined.set_previous_trigger({999, get_stamp(999).count()});
  for (EventNumber event = 800; event < 1010; ++event)
    source.add_fragment(event).event = talvik_extend_counter(event % 256, 8, 0, 1000);
  joined.read_fragments({}, Time());
  EXPECT_EQ(joined.get_held_count(), 10);
  EXPECT_EQ(joined.get_held_end(), 1010);
  save_batches(raw);
  EXPECT_EQ(saved_events.size(), 200);
}

TEST(SourcePositionTest, ignore_numbers_that_are_ahead_of_their_stamps) {
  SourcePosition position;
  position.add_trigger(30, get_stamp(30).count(), 0);
  for (EventNumber event = 11; event < 20; ++event)
    position.add_fragment({.event = event + 256, .trigger_time_ns = get_stamp(event).count()});
  EXPECT_LE(position.begin_read(10), 30);
}

// An 8-bit counter has lost the events from 0 to 996, and its link returns for the next three.
class WithheldFragmentsTest : public RawFragmentsTest {
 protected:
  void read_after_outage(EventNumber last_trigger) {
    buffer.expect_gaps(Time());
    buffer.mark_triggered(last_trigger + 1, Time());
    for (const EventNumber event : {EventNumber{990}, last_trigger})
      buffer.mark_last_trigger(event, get_stamp(event), false);
    for (EventNumber event = 997; event < 1000; ++event)
      source.add_fragment(event).event = event % 256;
    read_fragments();
  }
};

TEST_F(WithheldFragmentsTest, store_fragments_that_end_with_last_trigger) {
  read_after_outage(999);
  for (EventNumber event = 997; event < 1000; ++event)
    EXPECT_EQ(buffer.find_fragment(event, get_stamp(event)).state, FragmentLookup::kHeld);
}

TEST_F(WithheldFragmentsTest, save_fragments_raw_if_no_stamp_shows_their_numbers) {
  read_after_outage(1000);
  EXPECT_TRUE(buffer.move_raw_tail(1001, 0));
  save_batches(raw);
  EXPECT_EQ(saved_events, list_events(997 % 256, 1000 % 256));
}

}  // namespace
}  // namespace talvik
