#include "roles/filter/report_sender.h"

#include <gtest/gtest.h>

#include <numeric>
#include <set>

#include "support/recording_transport.h"

namespace talvik {
namespace {

class ReportSenderTest : public testing::Test {
 protected:
  ReportSenderTest() { manager.handle_status({Role::kManager, 0}, {}, {}); }

  static std::vector<uint16_t> list_indices(size_t count) {
    std::vector<uint16_t> indices(count);
    std::iota(indices.begin(), indices.end(), 0);
    return indices;
  }

  /// Expects each report to fit a frame, and all together to have every event of the block.
  std::vector<ProgressReport> take_reports() {
    std::vector<ProgressReport> reports = transport.take_messages<ProgressReport>();
    std::set<uint32_t> indices;
    for (const ProgressReport& report : reports) {
      EXPECT_LE(encode(report).size(), kMaxBodySize);
      for (const RejectedEvent& event : report.attempts.at(0).rejected)
        EXPECT_TRUE(indices.insert(event.index).second);
    }
    EXPECT_EQ(indices.size(), kMaxBlockEvents);
    return reports;
  }

  RecordingTransport transport;
  ManagerFollower manager{transport};
  ReportSender sender{manager, 100ms};
  Assignment assignment{.run = 1, .events = {0, kMaxBlockEvents}};
};

TEST_F(ReportSenderTest, postpone_no_unsent_verdict_for_a_new_block) {
  assignment.report_policy = {100ms};
  sender.handle_assignment(assignment, true, Time(1s));
  sender.add_rejected(assignment, {}, {});
  sender.handle_assignment(assignment, true, Time(1090ms));
  EXPECT_EQ(sender.get_due_time(true), Time(1100ms));
}

TEST_F(ReportSenderTest, split_largest_block_in_which_every_path_fires) {
  const PathList paths = list_indices(kMaxPathCount);
  sender.add_build(assignment, {});
  for (uint32_t index = 0; index < kMaxBlockEvents; ++index)
    sender.add_rejected(assignment, {static_cast<uint16_t>(index), 0, paths}, {});
  sender.send_reports({});
  EXPECT_TRUE(take_reports().at(0).attempts.at(0).build);
  sender.repeat_reports();
  take_reports();
}

TEST_F(ReportSenderTest, send_each_set_of_exempt_sources_once) {
  assignment.masked_sources = list_indices(1000);
  for (uint32_t index = 0; index < kMaxBlockEvents; ++index)
    sender.add_rejected(assignment, {static_cast<uint16_t>(index)},
                        list_indices(size_t{index} % 3 * 500));
  sender.send_reports({});
  const std::vector<ProgressReport> reports = take_reports();
  EXPECT_EQ(reports.size(), 3);
  for (const ProgressReport& report : reports) {
    for (const RejectedEvent& event : report.attempts.at(0).rejected)
      ASSERT_EQ(report.exempt_sources.size(), event.index % 3 * 500);
  }
}

TEST_F(ReportSenderTest, limit_late_verdicts_if_every_event_is_late) {
  for (uint32_t count = 0; count < kMaxBlockEvents; ++count) {
    const auto index = static_cast<uint16_t>(count);
    sender.add_late_verdict(sender.add_rejected(assignment, {index}, {}), {index});
  }
  sender.send_reports({});
  EXPECT_NEAR(take_reports().at(0).attempts.at(0).late_verdicts.size(),
              64 + kMaxBlockEvents / 1024.0, 1);
}

TEST_F(ReportSenderTest, share_one_message_among_attempts_with_the_same_menu) {
  for (assignment.attempt = 0; assignment.attempt < 30; ++assignment.attempt) {
    assignment.events = {20 * assignment.attempt, 20};
    assignment.menu_id = assignment.attempt % 2;
    sender.add_rejected(assignment, {}, {});
  }
  sender.send_reports({});
  const std::vector<ProgressReport> reports = transport.take_messages<ProgressReport>();
  ASSERT_EQ(reports.size(), 2);
  for (const ProgressReport& report : reports) {
    EXPECT_EQ(report.attempts.size(), 15);
    for (const AttemptProgress& progress : report.attempts)
      EXPECT_EQ(progress.attempt % 2, report.menu_id);
  }
}

TEST_F(ReportSenderTest, report_at_the_end_of_a_block_only_outside_a_pool) {
  assignment.report_policy.report_interval = 10ms;
  assignment.is_pooled = true;
  sender.handle_assignment(assignment, true, Time{1s});
  sender.add_rejected(assignment, {}, {});
  sender.handle_block_end(assignment);
  EXPECT_EQ(sender.get_due_time(true), Time{1010ms});
  assignment.is_pooled = false;
  sender.handle_block_end(assignment);
  EXPECT_LE(sender.get_due_time(true), Time{1s});
}

TEST(CompactDurationTest, round_down_by_under_one_per_mille) {
  for (const Microseconds time : {0U, 1U, 2047U, 2048U, 2049U, 80'000U, 4'194'303U, UINT32_MAX}) {
    const Microseconds rounded = CompactDuration::from_microseconds(time).get_microseconds();
    EXPECT_LE(rounded, time);
    EXPECT_LE(time - rounded, time / 1000);
  }
}

}  // namespace
}  // namespace talvik
