#include "roles/filter/pull/source_latency.h"

#include <gtest/gtest.h>

namespace talvik {
namespace {

constexpr SourceId kSourceCount = 100;

class SourceLatencyTest : public testing::Test {
 protected:
  /// Adds the samples of one block, in which the sources from `first_slow` on take 50 ms longer.
  void add_block(Duration response_time, SourceId first_slow = kSourceCount) {
    for (SourceId source = 0; source < kSourceCount; ++source) {
      latency.add_sample(source, response_time + (source >= first_slow ? 50ms : 0ms), false);
    }
  }

  SourceLatency latency{kSourceCount};
};

TEST_F(SourceLatencyTest, ignore_one_late_response) {
  add_block(1ms);
  add_block(1ms, 99);
  EXPECT_EQ(latency.find_slowest(), std::nullopt);
}

TEST_F(SourceLatencyTest, report_one_very_late_response_until_the_next_one) {
  add_block(1ms);
  latency.add_sample(3, 1s, false);
  EXPECT_EQ(latency.find_slowest(), 3);
  EXPECT_NEAR(to_seconds(latency.get_reported_lag(3)), 1, 0.01);
  EXPECT_FALSE(latency.is_slow(3));
  add_block(1ms);
  EXPECT_EQ(latency.find_slowest(), std::nullopt);
}

TEST_F(SourceLatencyTest, find_several_stragglers_until_they_recover) {
  add_block(1ms, 92);
  add_block(1ms, 92);
  for (SourceId source = 0; source < kSourceCount; ++source) {
    EXPECT_EQ(latency.is_slow(source), source >= 92);
  }
  EXPECT_NEAR(to_seconds(latency.get_lag(95)), 0.05, 0.002);
  add_block(1ms);
  EXPECT_EQ(latency.find_slowest(), std::nullopt);
}

TEST_F(SourceLatencyTest, treat_source_as_slow_for_a_while_after_it_waited) {
  latency.add_sample(3, 2ms, true);
  add_block(1ms);
  EXPECT_TRUE(latency.is_slow(3));
  for (int block = 0; block < 7; ++block) add_block(1ms);
  EXPECT_FALSE(latency.is_slow(3));
}

TEST_F(SourceLatencyTest, name_no_source_when_all_sources_are_slow) {
  add_block(40ms);
  add_block(40ms);
  EXPECT_EQ(latency.find_slowest(), std::nullopt);
}

TEST_F(SourceLatencyTest, treat_few_but_not_many_late_sources_as_slow_after_an_overflow) {
  for (int block = 0; block < 2; ++block) add_block(1ms, 92);
  EXPECT_TRUE(latency.is_slow(99, true));
  for (int block = 0; block < 2; ++block) add_block(1ms, 80);
  EXPECT_FALSE(latency.is_slow(99, true));
  EXPECT_TRUE(latency.is_slow(99, false));
}

TEST_F(SourceLatencyTest, list_late_sources_even_if_they_are_the_majority) {
  for (const SourceId first_slow : {99, 10, 0}) {
    for (int block = 0; block < 20; ++block) add_block(1ms, first_slow);
    const std::vector<LateSource> sources = latency.list_late_sources();
    ASSERT_EQ(sources.size(), (kSourceCount - first_slow) % kSourceCount);
    for (const LateSource late : sources) EXPECT_NEAR(late.lag_ms, 50, 1);
  }
}

TEST_F(SourceLatencyTest, list_no_source_of_a_shared_queue) {
  for (int block = 0; block < 20; ++block) {
    for (SourceId source = 0; source < kSourceCount; ++source)
      latency.add_sample(source, 1ms + source * 2ms, false);
  }
  EXPECT_TRUE(latency.list_late_sources().empty());
}

}  // namespace
}  // namespace talvik
