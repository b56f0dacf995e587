#include "roles/readout/fragment_timeouts.h"

#include <gtest/gtest.h>

namespace talvik {
namespace {

class FragmentTimeoutsTest : public testing::Test {
 protected:
  FragmentTimeoutsTest() {
    timeouts.advance_clock(true, now);
    timeouts.mark_triggered(1000, 1000);
  }

  void advance_time(Duration duration) {
    for (const Time end_time = now + duration; now < end_time;) {
      timeouts.advance_clock(true, now += 10ms);
      timeouts.expire_events();
    }
  }

  /// The source delivers one fragment every 50 ms, for twice `source_timeout`.
  void deliver_slowly(bool is_newest) {
    for (EventNumber event = 0; event < 200; ++event) {
      timeouts.mark_progress(event, is_newest);
      advance_time(50ms);
    }
  }

  FragmentTimeouts timeouts{5s, 100ms, 0};
  Time now = Time{} + 1h;
};

TEST_F(FragmentTimeoutsTest, expire_only_source_timeout_after_the_last_progress) {
  deliver_slowly(true);
  advance_time(4900ms);
  EXPECT_EQ(timeouts.get_expired_end(), 0);
  advance_time(100ms);
  EXPECT_EQ(timeouts.get_expired_end(), 1000);
}

TEST_F(FragmentTimeoutsTest, await_missed_triggers_that_the_source_has_not_reached) {
  timeouts.mark_overtaken(500);
  deliver_slowly(true);
  EXPECT_EQ(timeouts.get_expired_end(), 0);
  advance_time(100ms);
  EXPECT_EQ(timeouts.get_expired_end(), 500);
}

TEST_F(FragmentTimeoutsTest, expire_gap_although_reordered_fragments_keep_arriving) {
  timeouts.mark_overtaken(500);
  deliver_slowly(false);
  EXPECT_EQ(timeouts.get_expired_end(), 500);
}

TEST_F(FragmentTimeoutsTest, keep_no_passed_deadline_while_the_source_makes_progress) {
  for (EventNumber event = 1000; event < 7000; ++event) {
    timeouts.mark_triggered(event + 1, 1);
    timeouts.mark_overtaken(event + 1);
    timeouts.mark_progress(event, true);
    advance_time(10ms);
  }
  EXPECT_LE(timeouts.count_deadlines(), (5s + 100ms) / 10ms);
  EXPECT_EQ(timeouts.get_expired_end(), 0);
  advance_time(5s);
  EXPECT_EQ(timeouts.get_overdue_end(), 7000);
}

}  // namespace
}  // namespace talvik
