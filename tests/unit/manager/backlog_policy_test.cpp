#include "roles/manager/scheduling/backlog_policy.h"

#include <gtest/gtest.h>

namespace talvik {
namespace {

class BacklogPolicyTest : public testing::Test {
 protected:
  /// Decides blocks for `duration`, with a deferral every second. Each block changes the number of
  /// undecided events by `count_change`.
  void drain_backlog(Duration duration, int64_t count_change) {
    for (int64_t step = 0; step < duration / 10ms; ++step, now += 10ms) {
      policy.handle_assignment(100, true, now);
      policy.add_outcomes(100, 240ms, true, {}, now);
      policy.update_pressure({.undecided_count = undecided_count += count_change}, now);
      if (step % 100 == 99) policy.handle_deferral(200ms, true, true, now);
    }
  }

  BacklogPolicy::Share get_share(int64_t backlog_count = 1200) const {
    return policy.get_share({backlog_count, 12'000, 12'000});
  }

  BacklogPolicy policy{250ms};
  Time now = Time{} + 1h;
  uint64_t undecided_count = 2'000'000;
};

TEST_F(BacklogPolicyTest, keep_fresh_events_first_while_the_backlog_shrinks) {
  drain_backlog(80s, -200);
  EXPECT_EQ(get_share(), BacklogPolicy::kNothing);
}

TEST_F(BacklogPolicyTest, put_backlog_first_once_it_has_grown_for_seconds) {
  drain_backlog(3s, 200);
  EXPECT_EQ(get_share(), BacklogPolicy::kNothing);
  drain_backlog(4s, 200);
  EXPECT_EQ(get_share(), BacklogPolicy::kAllCredit);
}

TEST_F(BacklogPolicyTest, guarantee_the_backlog_a_tenth_of_the_assigned_events) {
  int backlog_block_count = 0;
  for (int block = 0; block < 1000; ++block) {
    const bool is_backlog = get_share(100) == BacklogPolicy::kMinimum;
    policy.handle_assignment(8, is_backlog, now);
    backlog_block_count += is_backlog ? 1 : 0;
  }
  EXPECT_EQ(backlog_block_count, 100);
}

TEST_F(BacklogPolicyTest, put_backlog_first_while_every_block_is_late) {
  const auto add_outcome = [this](Duration latency) {
    policy.add_outcomes(10, latency, true, {}, now);
  };
  // These blocks were held up by one stall.
  add_outcome(1700ms);
  now += 100ms;
  add_outcome(1700ms);
  EXPECT_FALSE(policy.is_oldest_first());
  now += 1700ms;
  add_outcome(1700ms);
  EXPECT_TRUE(policy.is_oldest_first());
  EXPECT_EQ(get_share(), BacklogPolicy::kAllCredit);
  add_outcome(10ms);
  EXPECT_FALSE(policy.is_oldest_first());
  now += 1700ms;
  add_outcome(1700ms);
  EXPECT_FALSE(policy.is_oldest_first());
}

}  // namespace
}  // namespace talvik
