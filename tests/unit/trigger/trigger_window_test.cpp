#include "roles/common/trigger_window.h"

#include <gmock/gmock.h>

namespace talvik {
namespace {

using testing::ElementsAre;

TEST(TriggerWindowTest, free_the_records_of_events_that_overtook_a_backlog) {
  TriggerWindow window;
  for (EventNumber event = 0; event < 2000; event += 2) {
    window.add_span({.events = {event, event + 2},
                     .luminosity_block = static_cast<uint32_t>(event / 1000),
                     .times = {Duration(event), Duration(event + 1)}});
    if (event > 11) window.release_overtaking_events({event + 2, {{0, 11}}});
  }
  EXPECT_THAT(window.get_times({10, 3}), ElementsAre(10ns, 11ns, -1ns));
  EXPECT_EQ(window.find_span(12)->events, (EventInterval{12, 1000}));
  EXPECT_EQ(window.find_span(1000)->events, (EventInterval{1000, 1998}));
  EXPECT_THAT(window.get_times({1999, 1}), ElementsAre(1999ns));
  EXPECT_EQ(window.find_first_event(1), 1000);
  EXPECT_EQ(window.find_unfired_event(1998ns), 1999);
}

TEST(TriggerWindowTest, end_recorded_times_before_a_descending_stamp) {
  TriggerWindow window;
  window.add_span({.events = {0, 1}, .times = {100ns}});
  window.add_span({.events = {1, 2}, .times = {997ns}, .types = {kUnknownTriggerType}});
  window.add_span({.events = {2, 4}, .times = {300ns, 400ns}});
  EXPECT_THAT(window.get_recorded_times({0, 4}), ElementsAre(100ns, 997ns));
  EXPECT_THAT(window.get_recorded_times({2, 4}), ElementsAre(300ns, 400ns));
}

}  // namespace
}  // namespace talvik
