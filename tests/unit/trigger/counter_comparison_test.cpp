#include "roles/trigger/device/counter_comparison.h"

#include <gtest/gtest.h>

namespace talvik {
namespace {

using enum CounterComparison::Result;

class CounterComparisonTest : public testing::Test {
 protected:
  /// Each reading lies midway between two triggers. The stamps are `lag` triggers too late.
  CounterComparison::Result add_readings(int reading_count, int64_t lag) {
    CounterComparison::Result result = kNoMismatch;
    for (int index = 0; index < reading_count; ++index) {
      count += 50;
      const int64_t last_stamp_ns = (count + lag) * period_ns;
      result = comparison.add_reading(count, count * period_ns + period_ns / 2,
                                      {last_stamp_ns - period_ns, last_stamp_ns,
                                       last_stamp_ns + period_ns, last_stamp_ns + 2 * period_ns});
    }
    return result;
  }

  CounterComparison comparison;
  int64_t period_ns = 10'000;
  int64_t count = 0;
};

TEST_F(CounterComparisonTest, find_offset_of_one_trigger_after_exact_readings) {
  for (const int64_t lag : {1, -1}) {
    EXPECT_EQ(add_readings(32, 0), kNoMismatch);
    EXPECT_EQ(add_readings(7, lag), kWithinSkew);
    EXPECT_FALSE(comparison.has_lasting_mismatch());
    EXPECT_EQ(add_readings(1, lag), kMismatch);
    EXPECT_TRUE(comparison.has_lasting_mismatch());
    add_readings(1, lag);
    EXPECT_TRUE(comparison.is_off_by_one());
  }
}

TEST_F(CounterComparisonTest, tell_larger_offset_from_one_trigger) {
  for (const int64_t lag : {2, -2}) {
    add_readings(32, 0);
    EXPECT_EQ(add_readings(20, lag), kMismatch);
    EXPECT_FALSE(comparison.is_off_by_one());
  }
}

TEST_F(CounterComparisonTest, tolerate_skew_of_hardware_that_is_not_exact) {
  for (int round = 0; round < 10; ++round) {
    add_readings(31, 0);
    EXPECT_EQ(add_readings(100, 3), kWithinSkew);
  }
  EXPECT_FALSE(comparison.has_lasting_mismatch());
}

TEST_F(CounterComparisonTest, find_offset_beyond_skew_without_exact_readings) {
  period_ns = 10'000'000;
  EXPECT_EQ(add_readings(7, 1), kMismatch);
  EXPECT_FALSE(comparison.has_lasting_mismatch());
  add_readings(1, 1);
  EXPECT_TRUE(comparison.has_lasting_mismatch());
}

TEST_F(CounterComparisonTest, count_one_stray_stamp_once) {
  for (int64_t time_ns = 0; time_ns < 100; ++time_ns)
    EXPECT_EQ(comparison.add_reading(5, time_ns, {kNoStamp, INT64_MAX, kNoStamp, kNoStamp}),
              kMismatch);
  EXPECT_FALSE(comparison.has_lasting_mismatch());
}

}  // namespace
}  // namespace talvik
