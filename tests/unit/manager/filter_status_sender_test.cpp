#include "roles/manager/scheduling/filter_status_sender.h"

#include <gtest/gtest.h>

#include <set>

#include "support/recording_transport.h"

namespace talvik {
namespace {

class FilterStatusSenderTest : public testing::Test {
 protected:
  static constexpr size_t kFilterCount = 1500;

  FilterStatusSenderTest() { sender.set_status({.run = 1}, true, kFilterCount); }

  /// Returns the receivers of the statuses that are due within `duration`.
  std::multiset<uint16_t> run_for(Duration duration) {
    std::multiset<uint16_t> receivers;
    for (const Time end = now + duration; now < end; now += 1ms) {
      sender.send_due_statuses(now);
      for (const auto& [receiver, status] : transport.take_addressed_messages<ManagerStatus>()) {
        receivers.insert(receiver);
        EXPECT_EQ(status.send_time, now.time_since_epoch());
      }
    }
    return receivers;
  }

  RecordingTransport transport;
  LedgerState ledger;
  WinNotifier wins{ledger, transport};
  FilterTable filters{2000, 250ms};
  AdmissionControl admission{250ms};
  FilterStatusSender sender{transport, wins, filters, admission};
  Time now{1h};
};

TEST_F(FilterStatusSenderTest, send_change_to_each_filter_once_without_a_burst) {
  std::multiset<uint16_t> receivers = run_for(1ms);
  EXPECT_EQ(receivers.size(), 64);
  receivers.merge(run_for(100ms));
  EXPECT_EQ(receivers.size(), 1064);
  receivers.merge(run_for(44ms));
  EXPECT_FALSE(sender.has_outdated_filters());
  for (size_t filter = 0; filter < kFilterCount; ++filter) EXPECT_EQ(receivers.count(filter), 1);
}

TEST_F(FilterStatusSenderTest, send_change_before_an_assignment_only_once) {
  sender.update_filter(1000, now);
  sender.update_filter(1000, now);
  EXPECT_EQ(transport.take_addressed_messages<ManagerStatus>().size(), 1);
  EXPECT_EQ(run_for(145ms).count(1000), 0);
}

TEST_F(FilterStatusSenderTest, reach_every_filter_while_the_status_keeps_changing) {
  std::set<uint16_t> receivers;
  for (RunNumber run = 2; run < 18; ++run) {
    sender.set_status({.run = run}, true, kFilterCount);
    receivers.merge(run_for(10ms));
  }
  EXPECT_EQ(receivers.size(), kFilterCount);
}

TEST_F(FilterStatusSenderTest, send_unchanged_status_to_each_filter_once_a_second) {
  run_for(2s);
  const std::multiset<uint16_t> receivers = run_for(1s);
  for (size_t filter = 0; filter < kFilterCount; ++filter) EXPECT_EQ(receivers.count(filter), 1);
}

TEST_F(FilterStatusSenderTest, send_status_of_a_busy_filter_only_with_its_assignments) {
  run_for(2s);
  size_t status_count = 0;
  for (int assignment = 0; assignment < 30; ++assignment) {
    sender.update_filter(7, now);
    status_count += transport.take_addressed_messages<ManagerStatus>().size();
    EXPECT_EQ(run_for(100ms).count(7), 0);
  }
  EXPECT_EQ(status_count, 6);
}

}  // namespace
}  // namespace talvik
