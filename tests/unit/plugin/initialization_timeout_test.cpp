#include "plugin/selection/initialization_timeout.h"

#include <gtest/gtest.h>

namespace talvik {
namespace {

Duration hang_new_worker(InitializationTimeout& timeout) {
  timeout.replace_worker(0);
  const Duration extra_time = timeout.get_extra_time(0);
  timeout.add_timeout(0);
  return extra_time;
}

TEST(InitializationTimeoutTest, allow_create_timeout_until_any_worker_has_a_verdict) {
  InitializationTimeout timeout(2, 120s);
  EXPECT_EQ(timeout.get_extra_time(0), 120s);
  timeout.add_verdict(1, 80ms);
  EXPECT_EQ(timeout.get_extra_time(0), 10s);
  EXPECT_EQ(timeout.get_extra_time(1), 0s);
}

TEST(InitializationTimeoutTest, never_shorten_a_measured_initialization) {
  InitializationTimeout timeout(1, 120s);
  timeout.add_verdict(0, 40s);
  for (int count = 0; count < 100; ++count) EXPECT_EQ(hang_new_worker(timeout), 80s);
}

TEST(InitializationTimeoutTest, spend_little_time_on_consecutive_hanging_events) {
  InitializationTimeout timeout(1, 120s);
  timeout.add_verdict(0, 1ms);
  Duration total_time{};
  for (int count = 0; count < 64; ++count) total_time += hang_new_worker(timeout);
  EXPECT_EQ(total_time, 2 * 10s + 62 * 2ms);
}

TEST(InitializationTimeoutTest, restore_full_time_after_a_verdict) {
  InitializationTimeout timeout(1, 120s);
  timeout.add_verdict(0, 1ms);
  hang_new_worker(timeout);
  timeout.replace_worker(0);
  timeout.add_verdict(0, 1ms);
  timeout.add_timeout(0);
  EXPECT_EQ(hang_new_worker(timeout), 10s);
}

}  // namespace
}  // namespace talvik
