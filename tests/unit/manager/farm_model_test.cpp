#include <gtest/gtest.h>

#include "config/preferred_filters.h"
#include "roles/manager/receive_delay.h"
#include "roles/manager/scheduling/filter_table.h"
#include "roles/manager/scheduling/hedge_budget.h"

namespace talvik {
namespace {

constexpr uint64_t kEventBytes = 1'000'000;
constexpr uint32_t kSlotCount = 8;

class FarmModelTest : public testing::Test {
 protected:
  void add_selections(std::initializer_list<Duration> times) {
    constexpr uint32_t kCount = 100;
    for (const uint16_t filter : {0, 1}) {
      for (const Duration time : times) {
        const auto seconds = static_cast<float>(to_seconds(time));
        filters.handle_selections(filter, {kCount, 0ns, kCount * time, kCount * seconds,
                                           kCount * seconds * seconds, kCount * time});
      }
    }
    model.add_commit_time(0.013, {});
  }

  BlockTarget get_target(uint16_t filter, uint32_t slot_count = kSlotCount) const {
    return {filters.get_pools().get_build_costs(filter), model.get_selection_costs(), slot_count};
  }

  uint32_t compute_block_size(uint16_t filter, uint32_t slot_count = kSlotCount) const {
    return static_cast<uint32_t>(
        model.get_block_size(get_target(filter, slot_count), 0ns, kEventBytes));
  }

  void add_build(uint16_t filter, uint32_t event_count, Duration time, Time end_time) {
    filters.handle_build(filter, {time, time, event_count * kEventBytes}, event_count, time,
                         end_time);
  }

  /// Lets `filter` build blocks of the model's own choice, and returns the size of the next.
  uint32_t build_blocks(uint16_t filter, Duration fixed_time, Duration event_time,
                        uint32_t slot_count = kSlotCount, int block_count = 400) {
    for (int index = 0; index < block_count; ++index) {
      const uint32_t size = model.take_probe() ? 1 : compute_block_size(filter, slot_count);
      const Duration time = fixed_time + size * event_time;
      add_build(filter, size, time, now += time);
    }
    return compute_block_size(filter, slot_count);
  }

  void set_event_rate(uint64_t rate_hz) {
    model.add_available_events(1, Time{1s});
    model.add_available_events(1 + rate_hz, Time{2s});
  }

  Time now;
  FilterTable filters{2};
  FarmModel& model = filters.get_model();
};

TEST_F(FarmModelTest, size_blocks_by_slots_for_a_slow_selection) {
  add_selections({50ms, 110ms});
  EXPECT_NEAR(build_blocks(0, 0ms, 1ms), 4.5, 1);
}

TEST_F(FarmModelTest, size_blocks_by_transfer_for_a_fast_selection) {
  add_selections({1us});
  const uint32_t size = build_blocks(0, 100us, 1ms, 1);
  EXPECT_NEAR(size, (250 - 3 * 13) / 3.0, 1);
}

TEST_F(FarmModelTest, grow_blocks_whose_transfer_is_mostly_the_cost_of_requests) {
  EXPECT_LE(compute_block_size(0, 320), 2);
  add_selections({50ms, 110ms});
  EXPECT_GE(build_blocks(0, 30ms, 0ms), 4);
}

TEST_F(FarmModelTest, recover_from_slow_first_transfers) {
  add_selections({50ms, 110ms});
  EXPECT_EQ(build_blocks(0, 0ms, 200ms), 1);
  EXPECT_GE(build_blocks(0, 30ms, 1ms), 4);
}

TEST_F(FarmModelTest, give_smaller_blocks_only_to_the_filter_with_a_slow_link) {
  add_selections({1us});
  const uint32_t size = build_blocks(0, 1ms, 1ms);
  EXPECT_LT(build_blocks(1, 1ms, 10ms), size / 4);
  EXPECT_NEAR(compute_block_size(0), size, 0.1 * size);
}

TEST_F(FarmModelTest, enlarge_blocks_while_requests_queue_at_the_readouts) {
  add_selections({50ms, 110ms});
  const uint32_t size = build_blocks(0, 3ms, 100us);
  EXPECT_GT(build_blocks(1, 80ms, 100us), 2 * size);
}

TEST_F(FarmModelTest, keep_the_block_size_under_jitter_and_after_a_brief_stall) {
  add_selections({50ms, 110ms});
  const uint32_t size = build_blocks(0, 3ms, 100us);
  EXPECT_EQ(build_blocks(0, 25ms, 100us, kSlotCount, 100), size);
  for (int index = 0; index < 100; ++index) {
    add_build(0, size, 150ms, now += 1ms);
  }
  EXPECT_EQ(compute_block_size(0), size);
}

TEST_F(FarmModelTest, keep_the_block_size_when_contention_slows_a_fast_selection) {
  add_selections({300us});
  const uint32_t size = build_blocks(0, 10ms, 300us, 1);
  for (int index = 0; index < 10; ++index) add_selections({700us});
  EXPECT_GE(build_blocks(0, 30ms, 900us, 1, 100), 0.9 * size);
}

TEST_F(FarmModelTest, enlarge_blocks_for_a_queue_although_the_first_builds_were_slow) {
  add_selections({10ms, 30ms});
  const uint32_t size = build_blocks(0, 20ms, 300us, 32);
  EXPECT_GT(build_blocks(0, 40ms, 300us, 32, 40), 1.25 * size);
}

// One transfer that looks free makes every cost look like one of requests.
TEST_F(FarmModelTest, keep_the_block_size_when_the_queue_grows_with_it) {
  add_selections({50ms, 110ms});
  build_blocks(0, 30ms, 0ms);
  for (int index = 0; index < 2000; ++index) {
    const uint32_t size = model.take_probe() ? 1 : compute_block_size(0);
    const Duration time = 30ms + (size > 1 ? 80ms : 10ms) + size * 4ms;
    add_build(0, size, time, now += 1ms);
    ASSERT_LE(size, kSlotCount);
  }
}

TEST_F(FarmModelTest, send_fewer_messages_the_more_they_cost) {
  add_selections({50ms, 110ms});
  build_blocks(0, 1ms, 0ms);
  set_event_rate(50'000);
  model.set_message_cost(1us, 1500, false);
  EXPECT_LT(compute_block_size(0), kSlotCount);
  EXPECT_LT(model.get_report_interval(), 20ms);
  model.set_message_cost(24us, 750, false);
  EXPECT_EQ(compute_block_size(0), kSlotCount);
  EXPECT_GT(model.get_report_interval(), 150ms);
  model.set_message_cost(200us, 750, false);
  EXPECT_GT(compute_block_size(0), 20);
}

TEST_F(FarmModelTest, fill_the_slots_at_a_rate_whose_requests_would_load_the_readouts) {
  add_selections({50ms, 110ms});
  build_blocks(0, 1ms, 0ms);
  set_event_rate(100'000);
  model.set_message_cost(1us, 1500, false);
  EXPECT_EQ(compute_block_size(0), kSlotCount);
}

TEST_F(FarmModelTest, limit_the_builds_of_the_farm_by_its_rate) {
  EXPECT_FALSE(model.has_build_credit(100, 200, 400));
  add_selections({1ms});
  set_event_rate(10'000);
  build_blocks(0, 0ms, 1ms);
  EXPECT_TRUE(model.has_build_credit(100, 1200, 400));
  EXPECT_FALSE(model.has_build_credit(100, 1300, 400));
  EXPECT_TRUE(model.has_build_credit(1, 8000, 400));
}

TEST_F(FarmModelTest, measure_the_link_of_a_filter_that_joins_late) {
  add_selections({1us});
  const uint32_t size = build_blocks(0, 1ms, 1ms);
  filters.set_size(3);
  EXPECT_LT(build_blocks(2, 1ms, 10ms, kSlotCount, 10), size / 4);
}

TEST_F(FarmModelTest, enlarge_blocks_under_a_backlog_although_every_transfer_met_contention) {
  add_selections({50ms, 110ms});
  for (const auto& [size, time] : {std::pair(1U, 25ms), {2, 46ms}, {5, 110ms}, {5, 110ms}}) {
    add_build(0, size, time, now);
  }
  EXPECT_GE(model.get_block_size(get_target(0), 1s, kEventBytes), 10);
}

TEST_F(FarmModelTest, shorten_fill_timeout_for_queue_of_bytes) {
  add_selections({1ms});
  build_blocks(0, 0ms, 1ms);
  const Duration timeout = model.get_fill_timeout(get_target(0), 100);
  build_blocks(0, 0ms, 3ms, kSlotCount, 60);
  EXPECT_LT(model.get_fill_timeout(get_target(0), 100), timeout * 9 / 10);
}

TEST_F(FarmModelTest, keep_fill_timeout_for_queue_of_requests) {
  add_selections({1ms});
  build_blocks(0, 1ms, 0ms);
  const Duration timeout = model.get_fill_timeout(get_target(0), 100);
  build_blocks(0, 9ms, 0ms, kSlotCount, 60);
  EXPECT_GE(model.get_fill_timeout(get_target(0), 100), timeout * 9 / 10);
}

TEST_F(FarmModelTest, prefer_rack_with_fewer_unbuilt_events_while_transfers_queue) {
  add_selections({1ms});
  build_blocks(0, 0ms, 1ms);
  build_blocks(0, 0ms, 3ms, kSlotCount, 10);
  filters.set_size(4);
  for (const uint16_t filter : {2, 3})
    filters.handle_status(filter, {.slot_count = kSlotCount}, now);
  filters.add_load(0, {.block_count = 1, .unbuilt_block_count = 1, .unbuilt_event_count = 10});
  filters.set_racks(std::array<uint16_t, 4>{0, 1, 0, 1});
  EXPECT_EQ(filters.choose_builder(std::nullopt, now), 3);
  filters.set_racks(std::array<uint16_t, 4>{1, 0, 0, 1});
  EXPECT_EQ(filters.choose_builder(std::nullopt, now), 2);
}

TEST_F(FarmModelTest, add_cold_filter_for_busy_links_but_not_for_contention) {
  constexpr uint16_t kFilterCount = 200;
  add_selections({1ms});
  build_blocks(0, 0ms, 1ms);
  filters.set_size(kFilterCount);
  for (uint16_t filter = 0; filter < kFilterCount; ++filter) {
    filters.handle_status(filter, {.slot_count = kSlotCount, .byte_credits = 1 << 30}, now);
    if (!is_preferred_filter(kFilterCount, filter)) continue;
    filters.add_load(filter, {.block_count = 1, .unselected_event_count = 60});
  }
  filters.update_pooling();
  const auto chooses_preferred_filter = [&](Duration build_time) {
    for (uint16_t step = 0; step < 4 * kFilterCount; ++step) {
      if (!is_preferred_filter(kFilterCount, step / 4)) continue;
      add_build(step / 4, 60, step % 4 == 0 ? 60ms : build_time, now);
      filters.add_load(step / 4, {});
    }
    return is_preferred_filter(kFilterCount, filters.choose_builder(std::nullopt, now).value());
  };
  EXPECT_FALSE(chooses_preferred_filter(60ms));
  EXPECT_TRUE(chooses_preferred_filter(400ms));
}

TEST_F(FarmModelTest, spread_large_blocks_over_builders_other_than_the_dispatcher) {
  filters.set_size(1500);
  for (uint16_t filter = 0; filter < 50; ++filter)
    filters.handle_status(filter, {.slot_count = kSlotCount, .byte_credits = 1 << 30, .pool = 0},
                          now);
  const auto list_builders = [&](uint64_t byte_count) {
    std::set<uint16_t> builders;
    for (int index = 0; index < 20; ++index, now += 50ms) {
      const uint16_t builder = filters.choose_builder(std::nullopt, now).value();
      filters.handle_assignment(builder, {.events = {0, 100}, .estimated_bytes = byte_count}, 2ms,
                                now);
      if (index > 0) builders.insert(builder);
    }
    return builders;
  };
  const uint16_t dispatcher = filters.get_pools().get_members(0).front();
  EXPECT_EQ(list_builders(500'000), std::set{dispatcher});
  const std::set<uint16_t> builders = list_builders(10'000'000);
  EXPECT_EQ(builders.size(), 5);
  EXPECT_FALSE(builders.contains(dispatcher));
}

TEST_F(FarmModelTest, lengthen_report_interval_for_queue_but_not_for_distance) {
  model.add_round_trip(20ms, now);
  model.set_message_cost(10us, 2, false);
  EXPECT_EQ(model.get_report_interval(), 2ms);
  model.add_round_trip(28ms, now);
  model.set_message_cost(10us, 2, false);
  EXPECT_GT(model.get_report_interval(), 3ms);
}

TEST_F(FarmModelTest, allow_for_lost_reports_only_while_reports_queue) {
  model.add_round_trip(20ms, now);
  EXPECT_EQ(model.get_report_delay(), 0ns);
  for (int index = 0; index < 200; ++index) model.add_round_trip(100ms, now += 10ms);
  EXPECT_GT(model.get_report_delay(), 650ms);
}

TEST_F(FarmModelTest, enlarge_pooled_blocks_while_reports_queue_but_not_for_distance) {
  add_selections({50ms, 110ms});
  build_blocks(0, 1ms, 10us, 400);
  BlockTarget pool = get_target(0, 400);
  pool.filter_count = 50;
  model.add_round_trip(20ms, now);
  EXPECT_NEAR(model.get_block_size(pool, 0ns, kEventBytes), 25, 1);
  model.add_round_trip(26ms, now);
  EXPECT_NEAR(model.get_block_size(pool, 0ns, kEventBytes), 40, 1);
  model.add_round_trip(50ms, now);
  EXPECT_NEAR(model.get_block_size(pool, 0ns, kEventBytes), 50, 1);
}

TEST_F(FarmModelTest, end_pooling_for_large_events_only_in_small_farm) {
  add_selections({50ms, 110ms});
  build_blocks(0, 1ms, 100us);
  EXPECT_FALSE(model.should_pool({15, kSlotCount, 1e9}, true));
  EXPECT_TRUE(model.should_pool({1500, kSlotCount, 1e9}, false));
}

TEST_F(FarmModelTest, end_pooling_for_long_round_trip_only_in_small_farm) {
  add_selections({170ms, 230ms});
  build_blocks(0, 1ms, 100us);
  EXPECT_TRUE(model.should_pool({15, kSlotCount, 1e9}, false));
  model.add_round_trip(50ms, now);
  EXPECT_FALSE(model.should_pool({15, kSlotCount, 1e9}, true));
  EXPECT_TRUE(model.should_pool({1500, kSlotCount, 1e9}, false));
}

TEST_F(FarmModelTest, end_pooling_if_copies_outlast_the_wait_for_own_slots) {
  add_selections({10ms, 30ms});
  build_blocks(0, 1ms, 10us);
  EXPECT_TRUE(model.should_pool({580, 4, 1e9}, true));
  EXPECT_FALSE(model.should_pool({580, 32, 1e9}, true));
}

TEST_F(FarmModelTest, end_pooling_for_slow_links) {
  add_selections({50ms, 110ms});
  build_blocks(0, 1ms, 4ms, kSlotCount, 4000);
  for (const double filter_count : {15, 1500})
    EXPECT_FALSE(model.should_pool({filter_count, kSlotCount, 1e9}, true));
}

TEST(HedgeBudgetTest, refill_by_outcomes_and_slowly_by_time) {
  HedgeBudget budget;
  EXPECT_TRUE(budget.has_credit(0, 200));
  budget.charge_hedge(300);
  budget.add_time(1s);
  EXPECT_FALSE(budget.has_credit(800, 200));
  budget.add_outcomes(100, false);
  EXPECT_FALSE(budget.has_credit(800, 200));
  budget.add_outcomes(100, true);
  EXPECT_TRUE(budget.has_credit(800, 200));
  budget.charge_hedge(300);
  budget.add_time(10s);
  EXPECT_TRUE(budget.has_credit(800, 200));
}

TEST(ReceiveDelayTest, ignore_one_slow_filter_and_bound_the_silence_of_all) {
  Time now{1h};
  ReceiveDelay delay(now);
  for (const Duration round_trip : {1ms, 5000ms, 1ms}) delay.add_round_trip(round_trip);
  EXPECT_EQ(delay.update_delay(0ns, now), 1ms);
  EXPECT_EQ(delay.get_delay(), 2ms);
  now += 10s;
  delay.update_delay(0ns, now);
  EXPECT_EQ(delay.get_delay(), 200ms);
}

}  // namespace
}  // namespace talvik
