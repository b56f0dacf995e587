#include "roles/trigger/record/announcement_recovery.h"

#include <gmock/gmock.h>

namespace talvik {
namespace {

using testing::ElementsAre;

/// Returns the spans that replace the lost events 0 to 5, of which 0 and 1 are released and a
/// readout knows only event 3.
std::vector<TriggerSpan> recover_spans(bool may_substitute) {
  const ReleaseState released{2};
  AnnouncementRecovery recovery(0, true);
  recovery.add_span({.events = {0, 6}, .last_time = 1000ns});
  EXPECT_TRUE(recovery.take_spans(released).empty());
  EXPECT_TRUE(recovery.add_announcement({.first_event = 3,
                                         .times = pack_times(std::array{900ns}),
                                         .types = pack_types(std::array<TriggerType, 1>{7})}));
  recovery.finish_waiting(may_substitute ? 0 : UINT64_MAX);
  return recovery.take_spans(released);
}

TEST(AnnouncementRecovery, substitute_stamps_that_follow_any_released_ones) {
  const std::vector<TriggerSpan> spans = recover_spans(true);
  ASSERT_EQ(spans.size(), 2);
  EXPECT_EQ(spans[1].events, (EventInterval{2, 6}));
  EXPECT_THAT(spans[1].times, ElementsAre(899ns, 900ns, 998ns, 999ns));
  EXPECT_THAT(spans[1].types,
              ElementsAre(kUnknownTriggerType, 7, kUnknownTriggerType, kUnknownTriggerType));
}

TEST(AnnouncementRecovery, substitute_no_stamp_below_a_decided_event) {
  AnnouncementRecovery recovery(0, true);
  recovery.add_span({.events = {0, 4}, .last_time = 1000ns});
  recovery.finish_waiting(0);
  const std::vector<TriggerSpan> spans = recovery.take_spans({.below = 3, .undecided = {{1, 2}}});
  ASSERT_EQ(spans.size(), 2);
  EXPECT_EQ(spans[0].events, (EventInterval{0, 3}));
  EXPECT_TRUE(spans[0].times.empty());
  EXPECT_THAT(spans[1].times, ElementsAre(999ns));
}

TEST(AnnouncementRecovery, prefer_substitute_to_the_trigger_that_it_replaced) {
  AnnouncementRecovery recovery(0, true);
  recovery.add_span({.events = {0, 1}, .last_time = 1000ns});
  EXPECT_TRUE(recovery.add_announcement({.times = pack_times(std::array{500ns})}));
  EXPECT_TRUE(recovery.add_announcement({.times = pack_times(std::array{999ns}),
                                         .types = pack_types(std::array{kUnknownTriggerType})}));
  recovery.finish_waiting(0);
  EXPECT_THAT(recovery.take_spans({}).at(0).times, ElementsAre(999ns));
}

TEST(AnnouncementRecovery, restore_only_announced_stamps_of_hardware) {
  const std::vector<TriggerSpan> spans = recover_spans(false);
  ASSERT_EQ(spans.size(), 3);
  EXPECT_TRUE(spans[0].times.empty() && spans[2].times.empty());
  EXPECT_EQ(spans[1].events, (EventInterval{3, 4}));
  EXPECT_THAT(spans[1].times, ElementsAre(900ns));
}

}  // namespace
}  // namespace talvik
