#include "roles/trigger/device/freeze_detector.h"

#include <gtest/gtest.h>

namespace talvik {
namespace {

class DeadTimeFreezeTest : public testing::Test {
 protected:
  /// Adds `count` readings of 1 ms, each with these increases. Returns their uncertain time.
  Duration add_readings(int count, uint64_t event_count, uint64_t vetoed_count,
                        Duration dead_time = {}) {
    Duration uncertain_time{};
    for (int index = 0; index < count; ++index) {
      reading.counters.time_ns += Duration(1ms).count();
      reading.counters.next_event += event_count;
      reading.counters.vetoed_count += vetoed_count;
      reading.counters.dead_time_ns += dead_time.count();
      uncertain_time += detector.add_reading(reading);
    }
    return uncertain_time;
  }

  DeadTimeFreezeDetector detector;
  Reading reading{.mode = TALVIK_TRANSITION_RESUME, .highest_limit = 1000};
};

TEST_F(DeadTimeFreezeTest, bound_the_time_in_which_vetoes_have_no_dead_time) {
  EXPECT_EQ(add_readings(10, 1, 0), 0ns);
  Duration uncertain_time = add_readings(20, 0, 0);
  uncertain_time += add_readings(1, 0, 1);
  uncertain_time += add_readings(20, 0, 0);
  uncertain_time += add_readings(100, 1, 0);
  EXPECT_EQ(uncertain_time, 43ms);  // With the readings of the two enclosing triggers.
}

TEST_F(DeadTimeFreezeTest, bound_the_time_without_credit_if_the_vetoes_stand_still_too) {
  EXPECT_EQ(add_readings(10, 100, 0), 0ns);
  EXPECT_EQ(add_readings(50, 0, 0), 51ms);
}

TEST_F(DeadTimeFreezeTest, accept_dead_time_that_is_latched_one_reading_apart_from_its_veto) {
  add_readings(10, 1, 0);
  EXPECT_EQ(add_readings(1, 1, 1), 0ns);
  EXPECT_EQ(add_readings(1, 1, 0, 1us), 0ns);
  EXPECT_EQ(add_readings(10, 1, 0), 0ns);
  EXPECT_EQ(add_readings(1, 1, 0, 1us), 0ns);
  EXPECT_EQ(add_readings(1, 1, 1), 0ns);
  EXPECT_EQ(add_readings(10, 1, 0), 0ns);
}

}  // namespace
}  // namespace talvik
