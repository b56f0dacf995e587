#include "roles/manager/sources/missing_event_tracker.h"

#include <gtest/gtest.h>

namespace talvik {
namespace {

class MissingEventTrackerTest : public testing::Test {
 protected:
  MissingEventTrackerTest() { commit_record(RunStart{.run = 1, .source_count = 3}); }

  void commit_record(LedgerRecord record) {
    const LedgerEntry entry{.records = {std::move(record)}};
    ledger.apply_entry(entry, {});
    tracker.handle_commit(entry);
  }
  /// Source 1 is missing from every odd event below `end_event`, and source 2 is masked.
  void commit_outcomes(EventNumber end_event) {
    for (EventNumber event = 0; event < end_event; event += 2) {
      commit_record(BlockOutcome{
          .run = 1,
          .first_event = event,
          .event_count = 2,
          .missing = {{1, MissingReason::kLost, 1, 1}, {2, MissingReason::kMasked, 0, 2}}});
    }
  }
  ManagerStatus create_status(const MissingEventTracker& sender, SourceId source) const {
    ManagerStatus status{.released = ledger.get_release_state()};
    sender.fill_status(source, status);
    return status;
  }

  LedgerState ledger;
  MissingEventTracker tracker{ledger};
};

TEST_F(MissingEventTrackerTest, repeat_events_of_unmasked_source_until_acknowledgement) {
  commit_outcomes(6);
  EXPECT_TRUE(create_status(tracker, 0).missing_events.empty());
  EXPECT_TRUE(create_status(tracker, 2).missing_events.empty());
  tracker.handle_status(1, {.run = 0, .freed_below = 6});
  EXPECT_EQ(create_status(tracker, 1).missing_events.size(), 3);
  tracker.handle_status(1, {.run = 1, .freed_below = 3});
  EXPECT_EQ(create_status(tracker, 1).missing_events, (std::vector<EventInterval>{{3, 4}, {5, 6}}));
  commit_record(RunStart{.run = 2, .source_count = 3});
  EXPECT_FALSE(tracker.has_unacknowledged_events(1));
  EXPECT_TRUE(ledger.missing_events.value.rows.empty());
}

TEST_F(MissingEventTrackerTest, release_no_event_beyond_those_that_fit_in_a_status) {
  commit_outcomes(20'000);
  const ManagerStatus status = create_status(tracker, 1);
  EXPECT_EQ(status.missing_events.size(), 8192);
  EXPECT_EQ(status.released.below, 2 * 8192 + 1);
}

TEST_F(MissingEventTrackerTest, cover_all_events_from_bounded_checkpoint) {
  commit_outcomes(20'000);
  const Bytes checkpoint = encode_checkpoint(ledger);
  EXPECT_LT(checkpoint.size(), 34'000);
  const LedgerState recovered = decode_checkpoint(checkpoint).value();
  const ManagerStatus status = create_status(MissingEventTracker(recovered), 1);
  for (EventNumber event = 1; event < 20'000; event += 2)
    ASSERT_TRUE(intersects(status.missing_events, {event, event + 1})) << event;
  EXPECT_FALSE(intersects(status.missing_events, {17'000, 17'001}));
}

}  // namespace
}  // namespace talvik
