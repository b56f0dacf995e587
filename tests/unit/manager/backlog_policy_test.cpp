#include "roles/manager/scheduling/backlog_policy.h"

#include <gtest/gtest.h>

namespace talvik {
namespace {

class BacklogPolicyTest : public testing::Test {
 protected:
  /// Assigns blocks for `duration`, while the oldest event of the backlog has `backlog_age`.
  void drain_backlog(Duration duration, Duration backlog_age) {
    for (const Time end_time = now + duration; now < end_time; now += 10ms) {
      policy.handle_assignment(now);
      policy.update_pressure({.undecided_count = 200'000, .backlog_age = backlog_age}, now);
    }
  }

  BacklogPolicy::Share get_share() const {
    return policy.get_share({.backlog_count = 1200, .total_count = 12'000, .slot_count = 12'000});
  }

  BacklogPolicy policy{250ms};
  Time now = Time{} + 1h;
};

TEST_F(BacklogPolicyTest, put_backlog_first_after_the_maximum_drain_time_until_it_is_gone) {
  // The stall before the drain does not count.
  drain_backlog(7s, 60s);
  EXPECT_EQ(get_share(), BacklogPolicy::kNothing);
  drain_backlog(1500ms, 60s);
  EXPECT_EQ(get_share(), BacklogPolicy::kAllSlots);
  drain_backlog(1s, 500ms);
  EXPECT_EQ(get_share(), BacklogPolicy::kAllSlots);
  drain_backlog(10ms, 0s);
  EXPECT_EQ(get_share(), BacklogPolicy::kNothing);
}

TEST_F(BacklogPolicyTest, keep_fresh_events_first_while_the_backlog_stays_young) {
  drain_backlog(60s, 1s);
  EXPECT_EQ(get_share(), BacklogPolicy::kNothing);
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
