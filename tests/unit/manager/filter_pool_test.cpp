#include "roles/manager/filter_pool.h"

#include <gmock/gmock.h>

#include "config/load.h"
#include "wire/filter_messages.h"

namespace talvik {
namespace {

using testing::ElementsAre;

constexpr uint16_t kFilterCount = 3;
constexpr Duration kBuildTime = 50ms;

class FilterPoolTest : public testing::Test {
 protected:
  void SetUp() override { complete_blocks(30 * kFilterCount, kBuildTime); }

  uint16_t assign_block() {
    for (uint16_t index = 0; index < kFilterCount; ++index) {
      pool.handle_status(index, {.block_credits = 2}, now);
    }
    const uint16_t index = pool.choose_filter({}, FilterPool::Load::kWithCredit, now).value();
    pool.add_attempt(index, {next_event++, 1, now});
    return index;
  }

  /// Builds one block at a time, and returns the filters that were chosen.
  std::vector<uint16_t> complete_blocks(int block_count, Duration build_time,
                                        Duration selection_time = 0ms) {
    std::vector<uint16_t> indices(block_count);
    for (uint16_t& index : indices) {
      index = assign_block();
      now += build_time + selection_time;
      const OutcomeReport report{.outcome = {.first_event = next_event - 1, .event_count = 1},
                                 .build_time = build_time,
                                 .selection_time = selection_time};
      pool.handle_report(index, report, now);
      pool.remove_attempt(index, report.outcome.first_event);
    }
    return indices;
  }

  Config config = parse_config(R"(
      cluster.filters = 3
      [[host]]
      address_per_node = true
      nodes = ["trigger", "manager", "etcd", "storage", "readout", "filter"])");
  FilterPool pool{config};
  Time now{1s};
  EventNumber next_event = 0;
};

TEST_F(FilterPoolTest, choose_idle_filters_in_turn_despite_small_variation) {
  EXPECT_THAT(complete_blocks(1, 3 * kBuildTime / 2), ElementsAre(0));
  EXPECT_THAT(complete_blocks(4, kBuildTime), ElementsAre(1, 2, 0, 1));
}

TEST_F(FilterPoolTest, skip_filter_after_slow_build_until_penalty_expires) {
  EXPECT_THAT(complete_blocks(1, 3 * kBuildTime), ElementsAre(0));
  EXPECT_THAT(complete_blocks(4, kBuildTime), ElementsAre(1, 2, 1, 2));
  now += 10s;
  EXPECT_THAT(complete_blocks(4, kBuildTime), ElementsAre(0, 1, 2, 0));
}

TEST_F(FilterPoolTest, prefer_idle_penalized_filter_to_busy_filters) {
  EXPECT_THAT(complete_blocks(1, 3 * kBuildTime), ElementsAre(0));
  EXPECT_EQ(assign_block(), 1);
  EXPECT_EQ(assign_block(), 2);
  EXPECT_EQ(assign_block(), 0);
}

TEST_F(FilterPoolTest, choose_filters_in_turn_after_stall_of_all) {
  complete_blocks(kFilterCount, 4 * kBuildTime);
  EXPECT_THAT(complete_blocks(4, kBuildTime), ElementsAre(0, 1, 2, 0));
}

TEST_F(FilterPoolTest, ignore_slow_build_if_selection_dominates) {
  complete_blocks(30 * kFilterCount, kBuildTime, 500ms);
  EXPECT_THAT(complete_blocks(1, 3 * kBuildTime, 500ms), ElementsAre(0));
  EXPECT_THAT(complete_blocks(3, kBuildTime, 500ms), ElementsAre(1, 2, 0));
}

}  // namespace
}  // namespace talvik
