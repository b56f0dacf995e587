// Disks and single files that fail under a running node, and what the node then reports.
#include <gmock/gmock.h>

#include "format/segment_file.h"
#include "ledger/ledger_file.h"
#include "ledger/run_summary_file.h"
#include "roles/storage/intake/unrecorded_batches.h"
#include "unit/storage/storage_cluster.h"

namespace talvik {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

constexpr uint16_t kNodeCount = 4;
constexpr EventNumber kSegmentBatchCount = 5;

class DiskFaultTest : public testing::Test {
 protected:
  DiskFaultTest() {
    cluster.commit(RunStart{.run = 1});
    expect_convergence();
  }

  void store_batch(NodePair nodes) {
    const BatchKey key{1, next_event++, 1};
    for (const uint16_t node : nodes) ASSERT_TRUE(cluster.write_batch(node, key));
    cluster.commit_outcome(key, nodes);
  }

  void store_segment(NodePair nodes = {0, 1}) {
    for (EventNumber count = 0; count < kSegmentBatchCount; ++count) store_batch(nodes);
    expect_convergence();
  }

  void expect_convergence() {
    ASSERT_TRUE(cluster.run_until([&] { return cluster.is_settled(); }));
    for (uint16_t node = 0; node < kNodeCount; ++node) {
      if (!cluster.is_running(node)) continue;
      EXPECT_EQ(cluster.read_published(node), cluster.get_placed(node)) << "node=" << node;
    }
  }

  void declare_down(uint16_t node) {
    cluster.kill_node(node);
    cluster.commit(StorageChange{node, false});
  }

  /// Fails `operations` on the file that is now at `path`, under any name.
  void damage_file(uint16_t node, const std::string& path, std::set<std::string_view> operations) {
    MemoryFileSystem& disk = cluster.get_disk(node);
    disk.inject_fault = [&disk, operations = std::move(operations),
                         inode = disk.get_files().at(path)](std::string_view operation,
                                                            const std::string& target) {
      const auto file = disk.get_files().find(target);
      const bool fails =
          operations.contains(operation) && file != disk.get_files().end() && file->second == inode;
      return fails ? std::optional(std::errc::io_error) : std::nullopt;
    };
  }

  /// Fails the reads of each file whose path contains `path_part`.
  void fail_reads(uint16_t node, const char* path_part) {
    cluster.get_disk(node).inject_fault = [=](std::string_view operation, const std::string& path) {
      const bool fails = operation == "read" && path.find(path_part) != std::string::npos;
      return fails ? std::optional(std::errc::io_error) : std::nullopt;
    };
  }

  void remove_event_files(uint16_t node) {
    for (const std::string& path : cluster.list_files(node, ".tve")) {
      cluster.get_disk(node).remove_file(path);
    }
  }

  Bytes read_file(uint16_t node, const std::string& path) {
    const auto& files = cluster.get_disk(node).get_durable_files();
    return files.contains(path) ? files.at(path)->durable : Bytes{};
  }

  bool wait_for_equal_file(const std::string& path) {
    return cluster.run_until([&] { return read_file(0, path) == read_file(1, path); });
  }

  bool wait_for_disk_health(DiskHealth state) {
    return cluster.run_until([&] { return cluster.get_status(0).disk_health == state; });
  }

  /// Leaves run 1 retired, so that its summary is its only record.
  void retire_first_run() {
    store_segment();
    cluster.commit_empty_entries(2 * kLedgerFileEntries);
    cluster.commit(RunStateChange{1, RunState::kStopped});
    cluster.commit(RunStart{.run = 2});
    cluster.commit(RunPrune{1});
    cluster.commit(RunRetirement{1});
    cluster.run_for(2s);
    ASSERT_THAT(cluster.list_files(0, ".tvl"), SizeIs(1));
  }

  StorageCluster cluster{kNodeCount,
                         {.memory = 64 << 10, .reserved_space = 1 << 20, .scrub_interval = 5s}};
  EventNumber next_event = 0;
};

TEST_F(DiskFaultTest, report_idle_disk_that_fails_until_a_probe_succeeds) {
  for (const std::string_view failing_operation : {"open", "write", "sync", "read"}) {
    cluster.get_disk(0).inject_fault = [=](std::string_view operation, const std::string&) {
      return operation == failing_operation ? std::optional(std::errc::io_error) : std::nullopt;
    };
    cluster.run_for(1500ms);
    EXPECT_EQ(cluster.get_status(0).disk_health, DiskHealth::kFailing) << failing_operation;
    cluster.get_disk(0).inject_fault = nullptr;
    EXPECT_TRUE(wait_for_disk_health(DiskHealth::kWorking));
  }
}

TEST_F(DiskFaultTest, report_full_disk_as_working) {
  cluster.get_disk(0).inject_fault = [](std::string_view operation, const std::string&) {
    return operation == "write" ? std::optional(std::errc::no_space_on_device) : std::nullopt;
  };
  cluster.run_for(5s);
  EXPECT_EQ(cluster.get_status(0).disk_health, DiskHealth::kWorking);
}

TEST_F(DiskFaultTest, report_idle_disk_that_hangs) {
  cluster.stall_disks = true;
  cluster.run_for(4500ms);
  EXPECT_EQ(cluster.get_status(0).disk_health, DiskHealth::kStalled);
  EXPECT_FALSE(cluster.get_status(0).writable);
  cluster.stall_disks = false;
  EXPECT_TRUE(wait_for_disk_health(DiskHealth::kWorking));
}

TEST_F(DiskFaultTest, report_one_queue_that_hangs_while_probes_succeed) {
  cluster.stalled_maintenance_node = 0;
  EXPECT_TRUE(wait_for_disk_health(DiskHealth::kStalled));
}

TEST_F(DiskFaultTest, report_failure_and_write_nothing_while_the_label_is_absent) {
  MemoryFileSystem& disk = cluster.get_disk(0);
  disk.open_file("identity");
  store_segment();
  cluster.run_for(2s);
  disk.remove_file("identity");
  ASSERT_TRUE(wait_for_disk_health(DiskHealth::kFailing));
  remove_event_files(0);
  cluster.run_for(12s);
  EXPECT_EQ(cluster.get_status(0).disk_health, DiskHealth::kFailing);
  EXPECT_FALSE(cluster.get_status(0).writable);
  EXPECT_THAT(cluster.list_files(0, ".tve"), IsEmpty());
  disk.open_file("identity");
  ASSERT_TRUE(wait_for_disk_health(DiskHealth::kWorking));
  expect_convergence();
}

TEST_F(DiskFaultTest, check_all_copies_when_a_failed_disk_returns) {
  StorageCluster unscrubbed_cluster(2, {.scrub_interval = 1h});
  unscrubbed_cluster.commit(RunStart{.run = 1});
  const auto is_settled = [&] { return unscrubbed_cluster.is_settled(); };
  ASSERT_TRUE(unscrubbed_cluster.run_until(is_settled));
  for (const uint16_t node : {0, 1}) ASSERT_TRUE(unscrubbed_cluster.write_batch(node, {1, 0, 1}));
  unscrubbed_cluster.commit_outcome({1, 0, 1}, {0, 1});
  unscrubbed_cluster.commit(RunStateChange{1, RunState::kStopped});
  ASSERT_TRUE(unscrubbed_cluster.run_until(is_settled));
  unscrubbed_cluster.run_for(5s);
  MemoryFileSystem& disk = unscrubbed_cluster.get_disk(0);
  disk.remove_file(unscrubbed_cluster.list_files(0, ".tve").at(0));
  disk.is_read_only = true;
  unscrubbed_cluster.run_for(2s);
  disk.is_read_only = false;
  unscrubbed_cluster.run_for(5s);
  EXPECT_EQ(unscrubbed_cluster.read_published(0), unscrubbed_cluster.get_placed(0));
}

TEST_F(DiskFaultTest, count_damage_that_the_scrub_cannot_rewrite_as_missing) {
  store_segment();
  MemoryFileSystem& disk = cluster.get_disk(0);
  disk.corrupt_byte(cluster.list_files(0, ".tve").at(0), kSegmentAlignment + 60);
  disk.inject_fault = [](std::string_view operation, const std::string&) {
    return operation == "write" ? std::optional(std::errc::no_space_on_device) : std::nullopt;
  };
  cluster.run_for(12s);
  EXPECT_GT(cluster.get_status(0).missing_batch_count, 0);
  disk.inject_fault = nullptr;
  expect_convergence();
}

TEST_F(DiskFaultTest, serve_copies_from_read_only_disk) {
  store_segment();
  cluster.get_disk(0).is_read_only = true;
  cluster.replace_disk(1);
  cluster.start_node(1);
  EXPECT_TRUE(cluster.run_until([&] {
    EXPECT_THAT(cluster.get_status(1).lost_events, IsEmpty());
    return cluster.read_published(1) == cluster.get_placed(1);
  }));
}

TEST_F(DiskFaultTest, report_no_loss_after_read_error_of_other_holder) {
  store_segment();
  damage_file(0, cluster.list_files(0, ".tve").at(0), {"read", "rename"});
  cluster.replace_disk(1);
  cluster.start_node(1);
  cluster.run_for(3s);
  EXPECT_EQ(cluster.get_status(1).missing_batch_count, kSegmentBatchCount);
  EXPECT_THAT(cluster.get_status(1).lost_events, IsEmpty());
}

TEST_F(DiskFaultTest, hand_over_published_and_staged_copies_after_start_on_read_only_disk) {
  store_segment();
  store_batch({0, 1});
  cluster.kill_node(0);
  declare_down(1);
  cluster.get_disk(0).is_read_only = true;
  cluster.start_node(0);
  EXPECT_TRUE(cluster.run_until([&] { return cluster.get_placed(1).empty(); }));
}

TEST_F(DiskFaultTest, relocate_each_batch_once_while_ledger_appends_fail) {
  store_segment();
  cluster.get_disk(0).inject_fault = [](std::string_view operation, const std::string& path) {
    const bool fails = operation == "write" && path.starts_with(kLedgerDirectory);
    return fails ? std::optional(std::errc::no_space_on_device) : std::nullopt;
  };
  store_batch({0, 1});  // Its outcome is not in the archive of node 0.
  cluster.commit_empty_entries(3 * kLedgerFileEntries);
  cluster.accept_relocations = false;
  declare_down(1);
  EXPECT_TRUE(cluster.run_until(
      [&] { return cluster.get_status(0).single_copy_batch_count == next_event; }));
  cluster.accept_relocations = true;
  EXPECT_TRUE(cluster.run_until([&] { return cluster.get_placed(1).empty(); }));
  cluster.run_for(5s);
  EXPECT_EQ(cluster.get_status(0).single_copy_batch_count, 0);
  EXPECT_GT(cluster.get_status(0).checked_sequence, cluster.get_status(0).archived.sequence);
  cluster.get_disk(0).inject_fault = nullptr;
  expect_convergence();
}

TEST_F(DiskFaultTest, relocate_other_files_beside_one_that_cannot_be_opened_or_moved) {
  for (int count = 0; count < 2; ++count) store_segment();
  damage_file(0, cluster.list_files(0, ".tve").at(0), {"open", "rename", "remove"});
  declare_down(1);
  EXPECT_TRUE(
      cluster.run_until([&] { return cluster.get_placed(1).size() == kSegmentBatchCount; }));
  cluster.run_for(5s);
  EXPECT_EQ(cluster.get_status(0).missing_batch_count, kSegmentBatchCount);
  EXPECT_EQ(cluster.get_status(0).checked_sequence, 0);
  cluster.get_disk(0).inject_fault = nullptr;
  expect_convergence();
}

TEST_F(DiskFaultTest, replace_event_file_that_can_be_neither_read_nor_renamed) {
  store_segment();
  damage_file(0, cluster.list_files(0, ".tve").at(0), {"open", "rename", "remove"});
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_status(0).missing_batch_count > 0; }));
  ASSERT_TRUE(cluster.run_until([&] { return cluster.list_files(0, ".tve").size() == 2; }));
  cluster.run_for(30s);
  EXPECT_EQ(cluster.get_status(0).missing_batch_count, 0);
  EXPECT_THAT(cluster.list_files(0, ".tve"), SizeIs(2));
  cluster.replace_disk(1);
  cluster.start_node(1);
  EXPECT_TRUE(
      cluster.run_until([&] { return cluster.read_published(1) == cluster.get_placed(1); }));
  cluster.get_disk(0).inject_fault = nullptr;
  EXPECT_TRUE(cluster.run_until([&] { return cluster.list_files(0, ".tve").size() == 1; }));
  expect_convergence();
}

TEST_F(DiskFaultTest, change_loss_on_full_disks_only_by_the_answers_of_peers) {
  store_segment();
  const MemoryFileSystem backup = cluster.get_disk(1);
  for (const uint16_t node : {0, 1}) {
    remove_event_files(node);
    cluster.get_disk(node).capacity_bytes -= cluster.get_disk(node).get_free_bytes();
  }
  const std::vector<LostEvents>& lost = cluster.get_status(0).lost_events;
  ASSERT_TRUE(cluster.run_until([&] { return !lost.empty(); }));
  cluster.kill_node(1);  // It is not declared down.
  cluster.run_for(10s);
  ASSERT_THAT(lost, SizeIs(1));
  EXPECT_EQ(lost[0].batch_count, kSegmentBatchCount);
  cluster.replace_disk(1, backup);
  cluster.start_node(1);
  cluster.run_for(10s);
  EXPECT_THAT(lost, IsEmpty());
  EXPECT_EQ(cluster.get_status(0).missing_batch_count, kSegmentBatchCount);
}

TEST_F(DiskFaultTest, prune_other_files_beside_one_that_cannot_be_removed) {
  for (int count = 0; count < 2; ++count) store_segment();
  damage_file(0, cluster.list_files(0, ".tve").at(0), {"remove"});
  cluster.commit(RunStateChange{1, RunState::kStopped});
  cluster.commit(RunPrune{1});
  EXPECT_TRUE(cluster.run_until([&] { return cluster.list_files(0, ".tve").size() == 1; }));
}

TEST_F(DiskFaultTest, replace_unreadable_event_file) {
  store_segment();
  for (const std::string_view operation : {"read", "open"}) {
    const std::string path = cluster.list_files(0, ".tve").at(0);
    damage_file(0, path, {operation});
    EXPECT_TRUE(cluster.run_until([&] { return !read_file(0, path + ".damaged-1").empty(); }));
    cluster.run_for(1s);
    expect_convergence();
    cluster.get_disk(0).remove_file(path + ".damaged-1");
  }
}

TEST_F(DiskFaultTest, check_all_ledger_files_after_a_job_quarantines_a_file_and_fails) {
  store_batch({0, 1});
  cluster.commit_empty_entries(kLedgerFileEntries);
  store_segment({0, 2});
  MemoryFileSystem& disk = cluster.get_disk(0);
  const std::string path = cluster.list_files(0, ".tve").at(0);
  cluster.run_for(1s);
  // Node 0 checks only the second ledger file, but the event file also has a batch of the first.
  bool has_failed = false;
  disk.inject_fault = [&](std::string_view operation, const std::string& target) {
    const bool is_moved = disk.get_files().contains(path + ".damaged-1");
    const bool fails =
        is_moved ? !std::exchange(has_failed, true) : operation == "open" && target == path;
    return fails ? std::optional(std::errc::io_error) : std::nullopt;
  };
  cluster.commit_relocation({0, 2, 3, {{1, 1, 1}}});
  ASSERT_TRUE(cluster.run_until([&] { return has_failed; }));
  cluster.run_for(500ms);
  EXPECT_EQ(cluster.read_published(0), cluster.get_placed(0));
}

TEST_F(DiskFaultTest, replace_unreadable_ledger_file) {
  cluster.commit_empty_entries(kLedgerFileEntries);
  store_segment();
  for (const uint64_t file_index : {0, 1}) {
    const std::string path = get_ledger_file_path(file_index);
    const auto inode = cluster.get_disk(0).get_files().at(path);
    damage_file(0, path, {"read"});
    EXPECT_TRUE(
        cluster.run_until([&] { return cluster.get_disk(0).get_files().at(path) != inode; }));
    EXPECT_TRUE(wait_for_equal_file(path));
  }
}

TEST_F(DiskFaultTest, start_with_unreadable_last_ledger_file) {
  store_segment();
  cluster.trim_log();
  cluster.kill_node(0);
  damage_file(0, get_ledger_file_path(0), {"read"});
  cluster.start_node(0);
  expect_convergence();
}

TEST_F(DiskFaultTest, restore_last_copy_of_ledger_that_reads_again) {
  store_segment();
  cluster.commit_empty_entries(2 * kLedgerFileEntries);
  for (const bool restarts : {true, false}) {
    expect_convergence();
    cluster.trim_log();
    for (uint16_t node = 0; node < kNodeCount; ++node) {
      cluster.kill_node(node);
      fail_reads(node, ".tvl");
    }
    for (uint16_t node = 0; node < kNodeCount; ++node) cluster.start_node(node);
    cluster.run_for(8s);
    ASSERT_THAT(cluster.list_files(0, ".tvl.damaged-1"), SizeIs(3));
    for (uint16_t node = 0; node < kNodeCount; ++node) {
      if (restarts) cluster.kill_node(node);
      cluster.get_disk(node).inject_fault = nullptr;
      if (restarts) cluster.start_node(node);
    }
    expect_convergence();
    ASSERT_THAT(cluster.list_files(0, ".tvl"), SizeIs(3));
  }
}

TEST_F(DiskFaultTest, quarantine_nothing_while_the_whole_disk_is_unreadable) {
  for (int count = 0; count < 3; ++count) store_segment();
  for (const bool restarts : {false, true}) {
    if (restarts) cluster.kill_node(0);
    fail_reads(0, "");
    if (restarts) cluster.start_node(0);
    cluster.run_for(12s);
    EXPECT_THAT(cluster.list_files(0, ".damaged-1"), IsEmpty());
    cluster.get_disk(0).inject_fault = nullptr;
    expect_convergence();
  }
}

TEST_F(DiskFaultTest, remove_intact_quarantined_file_once_its_batches_are_published) {
  for (int count = 0; count < 3; ++count) store_segment();
  fail_reads(0, ".tve");
  ASSERT_TRUE(cluster.run_until([&] { return cluster.list_files(0, ".damaged-1").size() >= 3; }));
  cluster.get_disk(0).inject_fault = nullptr;
  EXPECT_TRUE(cluster.run_until([&] { return cluster.list_files(0, ".damaged-1").empty(); }));
  expect_convergence();
}

TEST_F(DiskFaultTest, start_with_unreadable_staging_file) {
  store_batch({0, 1});
  cluster.kill_node(0);
  damage_file(0, cluster.list_files(0, ".tvs").at(0), {"read"});
  cluster.start_node(0);
  expect_convergence();
}

TEST_F(DiskFaultTest, restore_last_copy_from_staging_file_that_reads_again) {
  store_batch({0, 1});
  cluster.kill_node(0);
  cluster.replace_disk(1);
  damage_file(0, cluster.list_files(0, ".tvs").at(0), {"read"});
  for (const uint16_t node : {0, 1}) cluster.start_node(node);
  ASSERT_TRUE(cluster.run_until([&] { return !cluster.get_status(0).lost_events.empty(); }));
  cluster.get_disk(0).inject_fault = nullptr;
  expect_convergence();
}

TEST_F(DiskFaultTest, restore_last_copy_from_staging_file_after_a_wrong_read) {
  for (const bool restarts : {true, false}) {
    for (const int batch_count : {1, 2}) {
      for (int count = 0; count < batch_count; ++count) store_batch({0, 1});
      cluster.run_for(200ms);
      if (restarts) cluster.kill_node(0);
      cluster.replace_disk(1);
      const std::string path = cluster.list_files(0, ".tvs").at(0);
      const auto inode = cluster.get_disk(0).get_files().at(path);
      const Bytes contents = inode->durable;
      cluster.get_disk(0).corrupt_byte(path, kSegmentAlignment + 60);
      if (restarts) cluster.start_node(0);
      cluster.start_node(1);
      ASSERT_TRUE(cluster.run_until([&] { return !cluster.get_status(0).lost_events.empty(); }));
      cluster.run_for(5s);
      ASSERT_THAT(cluster.list_files(0, path + ".damaged-1"), SizeIs(1)) << restarts;
      inode->contents = inode->durable = contents;
      expect_convergence();
    }
  }
}

TEST_F(DiskFaultTest, quarantine_no_staging_file_for_a_torn_write) {
  store_batch({0, 1});
  cluster.kill_node(0);
  const auto file = cluster.get_disk(0).open_file(cluster.list_files(0, ".tvs").at(0));
  file->write(file->get_size(), Bytes(2 * kSegmentAlignment, 0x55));
  cluster.start_node(0);
  expect_convergence();
  EXPECT_THAT(cluster.list_files(0, ".damaged-1"), IsEmpty());
}

TEST_F(DiskFaultTest, count_fetched_batches_as_missing_until_they_are_synced) {
  StorageCluster slow_cluster(2, {.max_unsynced_size = 4096, .max_write_rate = 20e3});
  slow_cluster.commit(RunStart{.run = 1});
  ASSERT_TRUE(slow_cluster.run_until([&] { return slow_cluster.is_settled(); }));
  for (EventNumber event = 0; event < 20; ++event) {
    for (const uint16_t node : {0, 1}) ASSERT_TRUE(slow_cluster.write_batch(node, {1, event, 1}));
    slow_cluster.commit_outcome({1, event, 1}, {0, 1});
  }
  slow_cluster.replace_disk(1);
  slow_cluster.start_node(1);
  const StorageStatus& status = slow_cluster.get_status(1);
  ASSERT_TRUE(slow_cluster.run_until([&] { return status.missing_batch_count > 0; }));
  ASSERT_TRUE(slow_cluster.run_until([&] { return status.missing_batch_count == 0; }));
  EXPECT_EQ(status.unsynced_bytes, 0);
}

TEST_F(DiskFaultTest, report_no_complete_counts_until_every_file_is_checked_after_a_change) {
  store_segment();
  cluster.commit_empty_entries(3 * kLedgerFileEntries);
  expect_convergence();
  const uint64_t change_sequence = cluster.get_status(0).archived.sequence + 1;
  cluster.accept_relocations = false;
  cluster.stalled_maintenance_node = 0;
  declare_down(1);
  cluster.run_for(1s);
  const StorageStatus& status = cluster.get_status(0);
  EXPECT_GE(status.archived.sequence, change_sequence);
  EXPECT_LT(status.checked_sequence, change_sequence);
  cluster.stalled_maintenance_node.reset();
  ASSERT_TRUE(cluster.run_until([&] { return status.checked_sequence >= change_sequence; }));
  EXPECT_EQ(status.single_copy_batch_count, kSegmentBatchCount);
}

TEST_F(DiskFaultTest, report_zero_stored_bytes_only_for_a_disk_without_batches) {
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_status(0).stored_bytes == 0; }));
  store_batch({0, 1});
  cluster.run_for(100ms);
  ASSERT_THAT(cluster.list_files(0, ".tve"), IsEmpty());
  EXPECT_GT(cluster.get_status(0).stored_bytes, 0);
  expect_convergence();
  cluster.kill_node(0);
  damage_file(0, cluster.list_files(0, ".tve").at(0), {"open", "rename"});
  cluster.start_node(0);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_status(0).writable; }));
  EXPECT_GT(cluster.get_status(0).stored_bytes, 0);
}

TEST_F(DiskFaultTest, report_no_zero_stored_bytes_while_the_disk_is_not_mounted) {
  store_segment();
  cluster.kill_node(1);
  cluster.replace_disk(0);
  cluster.start_node(0);
  const StorageStatus& status = cluster.get_status(0);
  ASSERT_TRUE(cluster.run_until([&] { return status.missing_batch_count > 0; }));
  EXPECT_GT(status.stored_bytes, 0);
}

TEST_F(DiskFaultTest, restore_batches_of_a_staging_file_that_is_deleted_while_open) {
  StorageCluster unscrubbed_cluster(2, {.scrub_interval = 1h});
  unscrubbed_cluster.commit(RunStart{.run = 1});
  const auto is_settled = [&] { return unscrubbed_cluster.is_settled(); };
  ASSERT_TRUE(unscrubbed_cluster.run_until(is_settled));
  for (const uint16_t node : {0, 1}) ASSERT_TRUE(unscrubbed_cluster.write_batch(node, {1, 0, 1}));
  unscrubbed_cluster.commit_outcome({1, 0, 1}, {0, 1});
  unscrubbed_cluster.get_disk(0).remove_file(unscrubbed_cluster.list_files(0, ".tvs").at(0));
  unscrubbed_cluster.write_batch(0, {1, 1, 1});
  unscrubbed_cluster.commit(RunStateChange{1, RunState::kStopped});
  ASSERT_TRUE(unscrubbed_cluster.run_until(is_settled));
  EXPECT_EQ(unscrubbed_cluster.read_published(0), unscrubbed_cluster.get_placed(0));
}

TEST_F(DiskFaultTest, report_lost_ledger_file_of_latest_run_until_one_node_has_it) {
  cluster.commit_empty_entries(3 * kLedgerFileEntries);
  expect_convergence();
  const std::string path = get_ledger_file_path(1);
  const Bytes contents = read_file(0, path);
  for (uint16_t node = 0; node < kNodeCount; ++node) cluster.get_disk(node).remove_file(path);
  const StorageStatus& status = cluster.get_status(0);
  EXPECT_TRUE(cluster.run_until([&] { return status.lost_ledger_file_count == 1; }));
  cluster.get_disk(0).open_file(path)->write(0, contents);
  EXPECT_TRUE(cluster.run_until([&] { return status.lost_ledger_file_count == 0; }));
  expect_convergence();
}

/// Only node 0 has a staged batch, and only node 2 has the ledger file that places it.
void check_staged_batch_of_lost_ledger_file(bool has_archived_outcome, bool restarts = false) {
  StorageCluster cluster(4, {.memory = 64 << 10,
                             .reserved_space = 1 << 20,
                             .segment_idle_time = 1h,
                             .segment_max_age = 1h,
                             .scrub_interval = 1h});
  const auto is_settled = [&] { return cluster.is_settled(); };
  cluster.commit(RunStart{.run = 1});
  ASSERT_TRUE(cluster.run_until(is_settled));
  const BatchKey key{1, 0, 1};
  for (const uint16_t node : {0, 1}) ASSERT_TRUE(cluster.write_batch(node, key));
  if (!has_archived_outcome) cluster.kill_node(0);
  cluster.commit_outcome(key, {0, 1});
  cluster.commit_empty_entries(kLedgerFileEntries);
  cluster.run_for(2s);
  for (const uint16_t node : {0, 1}) cluster.kill_node(node);
  ASSERT_THAT(cluster.list_files(0, ".tvs"), SizeIs(1));
  cluster.commit(RunStateChange{1, RunState::kStopped});
  cluster.commit(RunStart{.run = 2});
  cluster.run_for(2s);
  cluster.kill_node(2);
  cluster.kill_node(3);
  for (const uint16_t node : {1, 2}) cluster.commit(StorageChange{node, false});
  cluster.get_disk(3).corrupt_byte(get_ledger_file_path(0), 500);
  if (has_archived_outcome) cluster.get_disk(0).corrupt_byte(get_ledger_file_path(0), 500);
  cluster.accept_relocations = false;
  if (!has_archived_outcome) {
    cluster.commit(StorageChange{0, false});
    cluster.start_node(3);
    cluster.run_for(2s);
    cluster.trim_log();
  }
  for (const uint16_t node : {0, 3}) {
    if (!cluster.is_running(node)) cluster.start_node(node);
  }
  ASSERT_TRUE(cluster.run_until(is_settled));
  EXPECT_EQ(cluster.get_status(0).lost_ledger_file_count, 1);
  if (restarts) {
    cluster.run_for(10s);
    cluster.kill_node(0);
    cluster.start_node(0);
    ASSERT_TRUE(cluster.run_until(is_settled));
  }
  EXPECT_GT(cluster.get_status(0).stored_bytes, 0);

  cluster.start_node(2);
  EXPECT_TRUE(cluster.run_until([&] { return cluster.read_published(0).contains(key); }));
}

TEST(LostLedgerFileTest, keep_staged_batch_whose_outcome_is_in_a_damaged_file) {
  check_staged_batch_of_lost_ledger_file(true);
}

TEST(LostLedgerFileTest, report_no_zero_stored_bytes_after_a_restart_with_a_quarantined_batch) {
  check_staged_batch_of_lost_ledger_file(true, /*restarts=*/true);
}

TEST(LostLedgerFileTest, keep_staged_batch_whose_outcome_was_skipped) {
  check_staged_batch_of_lost_ledger_file(false);
}

TEST_F(DiskFaultTest, scrub_removes_bytes_after_full_ledger_file) {
  cluster.commit_empty_entries(kLedgerFileEntries);
  expect_convergence();
  const std::string path = get_ledger_file_path(0);
  const auto file = cluster.get_disk(0).open_file(path);
  file->write(file->get_size(), Bytes(64, 0x55));
  file->sync();
  EXPECT_TRUE(wait_for_equal_file(path));
}

TEST_F(DiskFaultTest, scrub_finds_damage_of_ledger_file_below_page_cache) {
  cluster.commit_empty_entries(kLedgerFileEntries);
  expect_convergence();
  const std::string path = get_ledger_file_path(0);
  cluster.get_disk(0).get_files().at(path)->durable.at(500) ^= 1;
  EXPECT_TRUE(wait_for_equal_file(path));
}

TEST_F(DiskFaultTest, scrub_restores_summary_of_retired_run_below_page_cache) {
  retire_first_run();
  const std::string path = get_run_summary_path(1);
  cluster.get_disk(0).get_files().at(path)->durable.at(30) ^= 1;
  EXPECT_TRUE(wait_for_equal_file(path));
}

TEST_F(DiskFaultTest, report_summary_of_retired_run_that_no_node_has) {
  retire_first_run();
  for (uint16_t node = 0; node < kNodeCount; ++node) {
    cluster.get_disk(node).corrupt_byte(get_run_summary_path(1), 30);
  }
  const StorageStatus& status = cluster.get_status(0);
  EXPECT_TRUE(cluster.run_until([&] { return status.lost_ledger_file_count == 1; }));
  cluster.get_disk(1).corrupt_byte(get_run_summary_path(1), 30);
  EXPECT_TRUE(cluster.run_until([&] { return status.lost_ledger_file_count == 0; }));
}

TEST_F(DiskFaultTest, keep_one_intact_copy_of_each_batch_of_a_restored_file) {
  store_batch({0, 2});
  store_segment();
  const std::string path = cluster.list_files(0, ".tve").at(0);
  Bytes backup = read_file(0, path);
  for (const uint16_t node : {0, 1}) remove_event_files(node);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.read_published(0).size() == 1; }));
  cluster.get_disk(0).open_file(path)->write(0, backup);
  cluster.run_for(3s);
  expect_convergence();

  // The same while no batch is missing, and with a damaged duplicate.
  backup.at(kSegmentAlignment + 60) ^= 1;
  const std::string directory = get_event_directory(1) + "/";
  cluster.get_disk(0)
      .open_file(directory + format_segment_name({0, kSegmentBatchCount, 0}))
      ->write(0, backup);
  cluster.run_for(12s);
  expect_convergence();
}

TEST_F(DiskFaultTest, count_every_event_of_a_lost_batch_that_was_relocated) {
  const BatchKey key{1, 100, 1};
  cluster.commit_empty_entries(kLedgerFileEntries);
  for (const uint16_t node : {0, 1}) ASSERT_TRUE(cluster.write_batch(node, key));
  cluster.commit(BlockOutcome{.run = 1,
                              .first_event = 100,
                              .event_count = 9,
                              .batch_id = 1,
                              .storage_nodes = {0, 1},
                              .kept = {{.index = 2}, {.index = 3}, {.index = 7}}});
  cluster.commit_empty_entries(3 * kLedgerFileEntries);
  declare_down(3);
  declare_down(1);
  ASSERT_TRUE(cluster.run_until(
      [&] { return cluster.is_settled() && cluster.read_published(2).contains(key); }));
  for (const uint16_t node : {0, 2}) remove_event_files(node);
  const std::vector<LostEvents>& lost = cluster.get_status(0).lost_events;
  ASSERT_TRUE(cluster.run_until([&] { return !lost.empty(); }));
  EXPECT_EQ(encode(lost), encode(std::vector<LostEvents>{{1, 2, 1, 3, 102, 107}}));
}

TEST_F(DiskFaultTest, keep_recovered_batch_if_its_repeated_write_fails_before_its_outcome_arrives) {
  const BatchKey key{1, 0, 1};
  ASSERT_TRUE(cluster.write_batch(0, key));
  for (uint16_t node = 0; node < kNodeCount; ++node) cluster.kill_node(node);
  cluster.commit_outcome(key, {0, 1});
  MemoryFileSystem& disk = cluster.get_disk(0);
  cluster.stall_ledger = disk.is_read_only = true;
  cluster.start_node(0);
  cluster.run_for(1s);
  disk.is_read_only = false;
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_status(0).writable; }));
  disk.inject_fault = [](std::string_view operation, const std::string& path) {
    const bool fails = operation == "write" && path.ends_with(".tvs");
    return fails ? std::optional(std::errc::io_error) : std::nullopt;
  };
  EXPECT_FALSE(cluster.write_batch(0, key));
  disk.inject_fault = nullptr;
  cluster.stall_ledger = false;
  cluster.run_for(10s);
  EXPECT_THAT(cluster.read_published(0), testing::ElementsAre(key));
}

TEST_F(DiskFaultTest, keep_unrecorded_batches_of_a_quarantined_staging_file) {
  ASSERT_TRUE(cluster.write_batch(0, {1, 0, 1}));
  cluster.kill_node(0);
  const std::string path = cluster.list_files(0, ".tvs").at(0);
  cluster.get_disk(0).rename_file(path, path + ".damaged-1");
  storage::keep_unrecorded_batches(cluster.get_disk(0), {});
  EXPECT_THAT(cluster.list_files(0, ".tvb"), SizeIs(1));
}

}  // namespace
}  // namespace talvik
