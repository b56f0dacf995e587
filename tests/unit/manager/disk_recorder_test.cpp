#include "roles/manager/storage/disk_recorder.h"

#include <gmock/gmock.h>

namespace talvik {
namespace {

using testing::HasSubstr;

constexpr NodeId kStorage{Role::kStorage, 1};

class DiskRecorderTest : public testing::Test {
 protected:
  void commit(std::vector<LedgerRecord> records) {
    ledger_.apply_entry({.records = std::move(records)}, {ledger_.position.sequence + 1});
  }

  /// Returns the refusal of `report`, after the commit that it needs.
  std::string submit_report(NodeId node, const DiskReport& report) {
    if (const std::optional<DiskResult> result = recorder_.handle_report(node, report))
      return result->refusal;
    std::vector<LedgerRecord> records;
    recorder_.collect_records(records);
    EXPECT_EQ(records.size(), 1);
    commit(std::move(records));
    return recorder_.handle_report(node, report).value().refusal;
  }

  LedgerState ledger_;
  DiskRecorder recorder_{ledger_};
};

TEST_F(DiskRecorderTest, accept_no_replaced_disk_and_no_unformatted_directory) {
  EXPECT_EQ(submit_report(kStorage, {.disk_id = 5}), "");
  EXPECT_THAT(submit_report(kStorage, {.format_command = "format"}), HasSubstr("`format`"));
  EXPECT_EQ(submit_report(kStorage, {.disk_id = 7}), "");
  EXPECT_THAT(submit_report(kStorage, {.disk_id = 5}), HasSubstr("--renew"));
  EXPECT_EQ(recorder_.list_refusals().size(), 1);
  EXPECT_EQ(submit_report(kStorage, {.disk_id = 7}), "");
  EXPECT_TRUE(recorder_.list_refusals().empty());
}

TEST_F(DiskRecorderTest, accept_an_unused_copy_of_the_current_disk_and_then_not_its_original) {
  constexpr uint64_t kCopy = uint64_t{1} << 32;
  for (const bool is_adopted : {true, false}) {
    const uint64_t original = is_adopted ? 5 : 7;
    for (const uint64_t disk_id : {original, original + kCopy, original + 2 * kCopy})
      EXPECT_EQ(submit_report(kStorage, {.disk_id = disk_id, .is_adopted = is_adopted}), "");
    for (const uint64_t disk_id : {original, original + kCopy})
      EXPECT_NE(submit_report(kStorage, {.disk_id = disk_id, .is_adopted = is_adopted}), "");
  }
  EXPECT_NE(submit_report(kStorage, {.disk_id = 5 + 3 * kCopy}), "");
}

TEST_F(DiskRecorderTest, record_no_disk_of_another_ledger) {
  commit({LedgerIdentity{3}, NodeDisk{kStorage, 5}});
  EXPECT_NE(submit_report(kStorage, {.disk_id = 7, .ledger_id = 4}), "");
  EXPECT_EQ(submit_report(kStorage, {.disk_id = 5, .ledger_id = 3}), "");
}

TEST_F(DiskRecorderTest, adopt_only_the_directory_in_which_a_node_last_ran) {
  commit({StorageChange{kStorage.index, true, 20}, RunStart{.run = 4}});
  DiskReport report{.disk_id = 5, .is_adopted = true, .archived_incarnation = 19, .last_run = 3};
  for (const NodeId node : {kStorage, kTriggerId}) EXPECT_NE(submit_report(node, report), "");
  report = {.disk_id = 7, .is_adopted = true, .archived_incarnation = 20, .last_run = 4};
  for (const NodeId node : {kStorage, kTriggerId}) EXPECT_EQ(submit_report(node, report), "");
  report.disk_id = 9;
  for (const NodeId node : {kStorage, kTriggerId}) EXPECT_NE(submit_report(node, report), "");
}

}  // namespace
}  // namespace talvik
