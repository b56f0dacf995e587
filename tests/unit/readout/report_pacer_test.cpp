#include "roles/readout/report_pacer.h"

#include <gtest/gtest.h>

namespace talvik {
namespace {

constexpr Time kSendTime = Time{} + 1h;
constexpr ReportPacer::Limit kLimit{.value = 10'000, .sent_value = 9000, .send_time = kSendTime};

TEST(ReportPacer, delay_credit_only_in_a_large_cluster_and_while_the_trigger_has_enough) {
  EXPECT_EQ(ReportPacer(400, false).get_credit_time(kLimit, 0), kNever);
  EXPECT_EQ(ReportPacer(400, false).get_credit_time(kLimit, 5000), kSendTime + 100ms);
  EXPECT_EQ(ReportPacer(4, false).get_credit_time(kLimit, 5000), kSendTime + 1ms);
  EXPECT_EQ(ReportPacer(400, false).get_credit_time(kLimit, 8000), kSendTime);
}

TEST(ReportPacer, limit_reports_under_a_backlog) {
  const ReportPacer pacer(400, true);
  EXPECT_EQ(pacer.get_credit_time(kLimit, 9000), kSendTime + 40ms);
  EXPECT_EQ(pacer.get_status_time(kLimit, 9000, 9000), kSendTime + 40ms);
  EXPECT_GT(pacer.get_status_time(kLimit, 9000, 1000),
            kSendTime + get_readout_status_interval(400));
}

TEST(ReportPacer, report_capacity_at_once_when_the_requests_approach_its_end) {
  EXPECT_EQ(ReportPacer(400, false).get_status_time(kLimit, 9000, 8500), kSendTime);
}

TEST(ReportPacer, answer_periodic_status_at_once_and_an_early_one_before_it_is_overdue) {
  for (const size_t source_count : {1, 100, 300, 400, 4000}) {
    const ReportPacer pacer(source_count, false);
    const Time periodic_time = kSendTime + get_readout_status_interval(source_count);
    EXPECT_EQ(pacer.get_answer_time(kSendTime, periodic_time - 20ms), periodic_time - 20ms);
    const Time answer_time = pacer.get_answer_time(kSendTime, kSendTime + 10ms);
    EXPECT_GT(answer_time, periodic_time);
    EXPECT_LE(answer_time, periodic_time + 20ms);
  }
}

}  // namespace
}  // namespace talvik
