#include "roles/manager/filter_speeds.h"

#include <gtest/gtest.h>

namespace talvik {
namespace {

class FilterSpeedsTest : public testing::Test {
 protected:
  /// Each filter finishes a block of 20 events every `interval`.
  void add_blocks(std::array<Duration, 2> work_times, Duration interval) {
    for (int block = 0; block < 100; ++block) {
      now += interval;
      for (const uint16_t filter : {0, 1}) speeds.add_sample(filter, 20, work_times[filter], now);
    }
  }

  FilterSpeeds speeds{3};
  Time now{1s};
};

TEST_F(FilterSpeedsTest, limit_fast_filter_to_farm_speed) {
  EXPECT_EQ(speeds.get_speed(0), 0);
  add_blocks({100ms, 50ms}, 200ms);
  EXPECT_NEAR(speeds.get_speed(0), 200, 10);
  EXPECT_NEAR(speeds.get_speed(1), 267, 10);
  EXPECT_NEAR(speeds.get_speed(2), 267, 10);
}

TEST_F(FilterSpeedsTest, count_overlapping_time_once) {
  add_blocks({100ms, 100ms}, 50ms);
  EXPECT_NEAR(speeds.get_speed(0), 400, 10);
}

TEST_F(FilterSpeedsTest, ignore_contention_up_to_factor_of_two) {
  add_blocks({50ms, 50ms}, 1s);
  add_blocks({80ms, 80ms}, 1s);
  EXPECT_GT(speeds.get_speed(0), 370);
  add_blocks({500ms, 500ms}, 1s);
  EXPECT_LT(speeds.get_speed(0), 90);
}

}  // namespace
}  // namespace talvik
