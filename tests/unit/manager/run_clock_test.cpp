#include "roles/manager/run_control/run_clock.h"

#include <gtest/gtest.h>

namespace talvik {
namespace {

TEST(RunClock, keep_age_of_event_without_time_when_its_predecessor_is_decided) {
  RunClock clock;
  clock.set_undecided_events({34, 74}, Time(1s));
  clock.set_undecided_events({35, 80}, Time(4s));
  EXPECT_EQ(clock.get_oldest_event_age(Time(5s)), 4s);
  clock.set_undecided_events({74, 80}, Time(6s));
  EXPECT_EQ(clock.get_oldest_event_age(Time(7s)), 1s);
  clock.set_undecided_events({80, 80}, Time(8s));
  EXPECT_EQ(clock.get_oldest_event_age(Time(9s)), 0s);
}

}  // namespace
}  // namespace talvik
