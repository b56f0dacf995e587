#include "roles/manager/shared_host.h"

#include <gtest/gtest.h>

namespace talvik {
namespace {

struct SharedHostTest : testing::Test {
  void report_builds(int count, uint32_t event_count, Duration build_time) {
    for (int index = 0; index < count; ++index) {
      now += 10ms;
      host.handle_report({.outcome = {.event_count = event_count}, .build_time = build_time}, now);
    }
  }

  Config config;
  SharedHost host{config};
  Time now;
};

TEST_F(SharedHostTest, keep_block_size_through_contention_and_follow_lasting_slowdown) {
  report_builds(1, 100, 50ms);
  EXPECT_NEAR(host.get_block_size(80ms, 0s), 160, 1);
  report_builds(50, 100, 400ms);
  EXPECT_GT(host.get_block_size(80ms, 0s), 140);
  report_builds(2000, 100, 400ms);
  EXPECT_NEAR(host.get_block_size(80ms, 0s), 20, 1);
}

TEST_F(SharedHostTest, keep_block_size_at_low_rate) {
  report_builds(1, 100, 50ms);
  report_builds(2000, 1, 16ms);
  EXPECT_NEAR(host.get_block_size(80ms, 0s), 160, 1);
}

TEST_F(SharedHostTest, count_parallel_slots_without_exceeding_build_time) {
  report_builds(1, 100, 50ms);
  EXPECT_NEAR(host.get_block_size(30ms, 1ms), 20, 0.1);
  config.selection.slots = 31;
  EXPECT_NEAR(host.get_block_size(30ms, 1ms), 40, 0.1);
  config.selection.slots = 1000;
  EXPECT_NEAR(host.get_block_size(30ms, 1ms), 60, 0.1);
}

TEST_F(SharedHostTest, delay_assignment_until_oldest_build_should_have_ended) {
  config.manager.max_building_blocks = 2;
  report_builds(400, 100, 50ms);
  host.add_attempt(now);
  EXPECT_LE(host.get_assignment_time(), now);
  host.add_attempt(now + 5ms);
  EXPECT_NEAR(to_seconds(host.get_assignment_time() - now), 0.050, 1e-4);
  host.add_attempt(now + 50ms);
  EXPECT_NEAR(to_seconds(host.get_assignment_time() - now), 0.055, 1e-4);

  report_builds(400, 100, 5s);  // A paused readout must not delay the recovery for as long.
  host.add_attempt(now);
  host.add_attempt(now);
  EXPECT_LE(host.get_assignment_time(), now + 2 * config.manager.block_time);
}

}  // namespace
}  // namespace talvik
