#include "ledger/recorded_fraction.h"

#include <gmock/gmock.h>

namespace talvik {
namespace {

using testing::DoubleEq;
using testing::ElementsAre;
using testing::Pair;

TEST(RecordedFractionTest, divide_unrecorded_triggers_by_cause) {
  const RecordedFraction fraction = compute_recorded_fraction(
      {.accepted = 10, .rejected = 690, .incomplete = 100}, 50, 200,
      {{BusyCause::kResync, 1s}, {{BusyCause::kReadout, 1}, 1s}, {{BusyCause::kReadout, 2}, 2s}});
  EXPECT_DOUBLE_EQ(fraction.recorded, 0.65);
  EXPECT_THAT(fraction.unrecorded,
              ElementsAre(Pair("incomplete", DoubleEq(0.1)), Pair("masked", DoubleEq(0.05)),
                          Pair("readout", DoubleEq(0.15)), Pair("resync", DoubleEq(0.05))));
}

TEST(RecordedFractionTest, report_no_loss_without_triggers) {
  const RecordedFraction fraction = compute_recorded_fraction({}, 0, 0, {{BusyCause::kResync, 1s}});
  EXPECT_EQ(fraction.recorded, 1);
  EXPECT_THAT(fraction.unrecorded, ElementsAre());
}

TEST(RecordedFractionTest, report_unknown_cause_for_vetoes_without_dead_time) {
  EXPECT_THAT(compute_recorded_fraction({.rejected = 3}, 0, 1, {}).unrecorded,
              ElementsAre(Pair("unknown", 0.25)));
}

TEST(RecordedFractionTest, count_event_with_several_masks_once) {
  using enum MissingReason;
  // The masks cover the indices 2 to 6, and 9.
  EXPECT_EQ(count_masked_rejections({.event_count = 10,
                                     .kept = {{0, kEventIncomplete}, {4, kEventIncomplete}, {7}},
                                     .missing = {{0, kMasked, 9, 1},
                                                 {1, kMasked, 2, 4},
                                                 {2, kMasked, 3, 1},
                                                 {3, kMasked, 4, 3},
                                                 {4, kLost, 0, 1}}}),
            5);
}

}  // namespace
}  // namespace talvik
