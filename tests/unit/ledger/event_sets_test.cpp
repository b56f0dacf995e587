#include <set>

#include "base/random.h"
#include "ledger/entry_validation.h"
#include "support/check_property.h"

namespace talvik {
namespace {

std::vector<RejectedRange> draw_ranges(uint64_t max_gap) {
  std::vector<RejectedRange> ranges(draw_between(1, 12));
  EventNumber end = 0;
  for (RejectedRange& range : ranges) {
    const EventNumber first = end + draw_between(0, max_gap);
    end = first + draw_between(1, 5);
    range = {{first, end},
             static_cast<uint16_t>(draw_between(0, UINT16_MAX)),
             static_cast<uint16_t>(draw_between(1, UINT16_MAX))};
  }
  return ranges;
}

TEST(EventSetsTest, unpack_the_packed_ranges_and_refuse_a_truncated_record) {
  check_property([] {
    const std::vector<RejectedRange> ranges = draw_ranges(uint64_t{1} << draw_between(0, 58));
    RejectedEvents record;
    record.pack_ranges(ranges);
    RC_ASSERT(decode<RejectedEvents>(encode(record))->unpack_ranges() == ranges);
    record.packed_ranges.pop_back();
    RC_ASSERT(record.unpack_ranges().empty());
  });
}

TEST(EventSetsTest, merge_intervals_and_detect_each_repeated_event) {
  check_property([] {
    std::vector<EventInterval> intervals;
    std::set<EventNumber> expected;
    for (int step = 0; step < 3; ++step) {
      std::vector<EventInterval> added;
      bool is_disjoint = true;
      for (const RejectedRange& range : draw_ranges(40)) {
        added.push_back(range.events);
        for (EventNumber event = range.events.first; event < range.events.end; ++event) {
          is_disjoint &= expected.insert(event).second;
        }
      }
      RC_ASSERT(add_intervals(intervals, added) == is_disjoint);
    }
    for (EventNumber event = 0; event < 600; ++event) {
      RC_ASSERT(intersects(intervals, {event, event + 1}) == expected.contains(event));
    }
    for (const EventInterval interval : intervals) RC_ASSERT(!expected.contains(interval.end));
  });
}

// One entry of a farm of 1,500 filters at 100 kHz decides about 1 in 15 of the events in flight.
TEST(EventSetsTest, pack_a_scattered_rejected_event_into_about_two_bytes) {
  Random random(1);
  std::vector<RejectedRange> ranges;
  for (EventNumber event = 0; event < 12'000; ++event) {
    if (random.draw_below(15) != 0) continue;
    ranges.push_back({{event, event + 1}, static_cast<uint16_t>(random.draw_below(1500))});
  }
  RejectedEvents record;
  record.pack_ranges(ranges);
  EXPECT_LT(encode(record).size(), 2.5 * ranges.size());
}

TEST(EventSetsTest, expand_a_record_to_outcomes_with_its_masks_and_bytes) {
  RejectedEvents record{.run = 3, .payload_bytes = 100, .masked_sources = {2}};
  record.pack_ranges(std::array<RejectedRange, 2>{{{{5, 7}, 1, 1}, {{9, 10}, 4, 2}}});
  std::vector<BlockOutcome> outcomes;
  for_each_outcome(LedgerRecord(record), [&](const auto& outcome) { outcomes.push_back(outcome); });
  ASSERT_EQ(outcomes.size(), 2);
  EXPECT_EQ(outcomes[0].payload_bytes, 66);
  EXPECT_EQ(
      encode(outcomes[1]),
      encode(BlockOutcome{3, 9, 1, 4, 2, 34, 0, {}, {}, {{2, MissingReason::kMasked, 0, 1}}}));
}

TEST(EventSetsTest, release_the_events_behind_slow_ones_and_no_undecided_event) {
  LedgerState state;
  state.apply_entry({.records = {RunStart{.run = 1}}}, {});
  for (EventNumber slow_event = 0; slow_event < 100'000; slow_event += 1000) {
    state.apply_entry({.records = {BlockOutcome{1, slow_event + 1, 999}}}, {});
  }
  for (EventNumber event = 100'001; event < 110'000; event += 2) {
    state.apply_entry({.records = {BlockOutcome{1, event, 1}}}, {});
  }
  const ReleaseState released = state.get_release_state();
  EXPECT_EQ(released.undecided.size(), 100);
  for (EventNumber event = 0; event < 120'000; ++event) {
    ASSERT_EQ(released.contains({event, event + 1}), event < 100'000 && event % 1000 != 0);
  }
}

TEST(EventSetsTest, release_the_events_that_overtake_a_backlog_with_many_gaps) {
  LedgerState state;
  state.apply_entry({.records = {RunStart{.run = 1}}}, {});
  for (EventNumber event = 1; event < 100'000; event += 100) {
    state.apply_entry({.records = {BlockOutcome{1, event, 50}}}, {});
  }
  state.apply_entry({.records = {BlockOutcome{1, 200'000, 1000}}}, {});
  ReleaseState released = state.get_release_state();
  EXPECT_EQ(released.undecided.size(), ReleaseState::kMaxGapCount);
  EXPECT_TRUE(released.contains({200'000, 201'000}));
  released.limit_gaps(2);
  EXPECT_EQ(released.undecided, (std::vector<EventInterval>{{0, 1}, {51, 200'000}}));
  EXPECT_EQ(released.below, 201'000);
  EXPECT_EQ(released.count_unreleased_below(201'007), 199'957);

  EXPECT_EQ(state.count_undecided_below(120), 51);
  EXPECT_EQ(state.skip_undecided_events(51), 151);
  EXPECT_EQ(state.count_undecided_below(201'007), 150'007);
  EXPECT_EQ(state.skip_undecided_events(150'007), 201'007);
}

TEST(EventSetsTest, refuse_a_second_outcome_of_an_event) {
  LedgerState state;
  state.apply_entry(
      {.records = {RunStart{.run = 1}, TriggerReservation{1, 1, 9, 9}, BlockOutcome{1, 4, 2}}}, {});
  const Bytes entry = encode(LedgerEntry{.records = {BlockOutcome{1, 5, 1}}});
  EXPECT_TRUE(find_entry_defect(state, entry).starts_with("second outcome"));
}

}  // namespace
}  // namespace talvik
