#include <gtest/gtest-spi.h>

#include <gmock/gmock.h>

#include "roles/manager/run_control/start_conditions.h"
#include "service/control/diagnosis.h"
#include "unit/control/fake_cluster.h"

namespace talvik {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

class StorageAlarmsTest : public testing::Test {
 protected:
  std::vector<std::string_view> get_alarm_codes() const {
    std::vector<std::string_view> codes;
    for (const Finding& alarm : find_alarms(status, {})) codes.push_back(alarm.code);
    return codes;
  }

  bool advises_empty_disk() const {
    return std::ranges::any_of(find_alarms(status, {}), [](const Finding& alarm) {
      return alarm.advice.find("an empty disk is fine") != std::string::npos;
    });
  }

  void declare_down(uint16_t node) { nodes[node].up = nodes[node].connected = false; }

  ClusterStatus status = create_healthy_status(Config{});
  std::vector<StorageReport>& nodes = status.storage_nodes;
};

TEST_F(StorageAlarmsTest, report_disk_that_fails_or_hangs_also_once_its_node_is_down) {
  for (const DiskHealth state : {DiskHealth::kFailing, DiskHealth::kStalled}) {
    nodes[0].status.disk_health = state;
    nodes[0].up = true;
    EXPECT_THAT(get_alarm_codes(), ElementsAre("disk_unwritable"));
    nodes[0].up = false;
    EXPECT_THAT(get_alarm_codes(), ElementsAre("disk_unwritable", "storage_down"));
  }
}

// Expected failure: the alarm waits for kReportTimeout, which is 3 s.
TEST_F(StorageAlarmsTest, report_node_that_is_silent_for_two_seconds) {
  nodes[0].age = 2s;
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(get_alarm_codes(), Contains("storage_unreachable")),
                          "get_alarm_codes()");
}

TEST_F(StorageAlarmsTest, report_counts_from_before_the_retirement_of_a_node_as_unchecked) {
  nodes.push_back({});
  nodes.back().retired = true;
  status.storage_change_sequence = ++status.sequence;
  EXPECT_THAT(get_alarm_codes(), ElementsAre("copies_unchecked"));
}

TEST_F(StorageAlarmsTest, advise_empty_disk_only_after_all_copies_are_verified) {
  nodes.push_back(nodes[1]);
  declare_down(0);
  EXPECT_TRUE(advises_empty_disk());
  const StorageReport healthy = nodes[1];
  for (const auto count :
       {&StorageStatus::missing_batch_count, &StorageStatus::single_copy_batch_count,
        &StorageStatus::unavailable_batch_count, &StorageStatus::lost_ledger_file_count}) {
    nodes[1].status.*count = 1;
    EXPECT_FALSE(advises_empty_disk());
    nodes[1] = healthy;
  }
  nodes[1].status.checked_sequence = 0;
  EXPECT_FALSE(advises_empty_disk());
  nodes[1] = healthy;
  nodes[1].connected = false;
  EXPECT_FALSE(advises_empty_disk());
}

TEST_F(StorageAlarmsTest, report_unavailable_copies_when_all_nodes_are_down) {
  for (const uint16_t node : {0, 1}) declare_down(node);
  EXPECT_THAT(get_alarm_codes(), Contains("copies_unavailable"));
  EXPECT_FALSE(advises_empty_disk());
  status.run = 0;
  EXPECT_THAT(get_alarm_codes(), Not(Contains("copies_unavailable")));
}

TEST_F(StorageAlarmsTest, report_unavailable_copies_when_all_disks_have_failed) {
  for (StorageReport& node : nodes) {
    node.up = false;
    node.status.disk_health = DiskHealth::kFailing;
  }
  EXPECT_THAT(get_alarm_codes(), Contains("copies_unavailable"));
}

TEST_F(StorageAlarmsTest, report_unavailable_copies_when_the_only_running_node_is_empty) {
  declare_down(0);
  nodes[1].lacks_trimmed_entries = true;
  nodes[1].status.checked_sequence = 0;
  EXPECT_THAT(get_alarm_codes(), Contains("copies_unavailable"));
  EXPECT_FALSE(advises_empty_disk());
}

TEST_F(StorageAlarmsTest, report_loss_and_refuse_start_when_all_disks_are_empty) {
  nodes[0].lacks_trimmed_entries = true;
  EXPECT_THAT(get_alarm_codes(), ElementsAre());
  nodes[1].lacks_trimmed_entries = true;
  EXPECT_THAT(get_alarm_codes(), ElementsAre("ledger_loss"));
  EXPECT_THAT(find_unmet_start_conditions(status), Contains(HasSubstr("has the ledger")));
}

TEST_F(StorageAlarmsTest, report_deferred_retirement) {
  nodes[0].is_retirement_deferred = true;
  EXPECT_THAT(get_alarm_codes(), ElementsAre("retirement_deferred"));
}

TEST_F(StorageAlarmsTest, call_no_added_node_down_before_its_first_commit) {
  nodes.push_back(nodes[0]);
  nodes.back().up = false;
  nodes.back().is_new = true;
  EXPECT_THAT(get_alarm_codes(), ElementsAre());
  nodes.back().connected = false;
  EXPECT_THAT(get_alarm_codes(), ElementsAre());
  nodes.back().is_new = false;
  EXPECT_THAT(get_alarm_codes(), ElementsAre("storage_down"));
}

TEST_F(StorageAlarmsTest, name_nodes_that_may_hold_unavailable_copies) {
  nodes.resize(4, nodes[0]);
  for (const uint16_t node : {1, 3}) declare_down(node);
  nodes[3].retired = true;
  nodes[0].status.unavailable_batch_count = 7;
  const Finding alarm = find_alarms(status, {}).at(0);
  EXPECT_EQ(alarm.code, "copies_unavailable");
  EXPECT_EQ(alarm.node, (NodeId{Role::kStorage, 1}));
  EXPECT_THAT(alarm.message, HasSubstr("storage:1,3"));
}

}  // namespace
}  // namespace talvik
