#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "base/file_replacement.h"
#include "format/raw_fragments.h"
#include "ledger/ledger_file.h"
#include "support/batch_builder.h"
#include "support/segment_parser.h"
#include "unit/storage/storage_cluster.h"
#include "wire/storage_messages.h"

namespace talvik {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

constexpr uint16_t kNodeCount = 3;
constexpr BatchKey kKey{1, 1000, 7};

StorageConfig create_config() {
  return {.memory = 64 << 10, .reserved_space = 1 << 20, .scrub_interval = 5s};
}

/// Fails every `operation` on a path that starts with `prefix`.
auto fail_operation(std::string operation, std::string prefix) {
  return [=](std::string_view name, const std::string& path) {
    return name == operation && path.starts_with(prefix) ? std::optional(std::errc::io_error)
                                                         : std::nullopt;
  };
}

class StorageNodeTest : public testing::Test {
 protected:
  StorageNodeTest() {
    cluster.commit(RunStart{.run = 1});
    expect_convergence();
  }

  void store_batch(const BatchKey& key, NodePair nodes = {0, 1}) {
    for (const uint16_t node : nodes) ASSERT_TRUE(cluster.write_batch(node, key));
    cluster.commit_outcome(key, nodes);
  }

  /// Stores batches on nodes 0 and 1, with their outcomes spread over three ledger files.
  void store_history() {
    for (EventNumber event = 0; event < 30; ++event) {
      store_batch({1, event, 1});
      cluster.commit_empty_entries(80);
    }
    expect_convergence();
    cluster.trim_log();
  }

  void expect_convergence() {
    ASSERT_TRUE(cluster.run_until([&] { return cluster.is_settled(); }));
    for (uint16_t node = 0; node < kNodeCount; ++node) {
      if (!cluster.is_running(node)) continue;
      EXPECT_EQ(cluster.read_published(node), cluster.get_placed(node)) << "node=" << node;
    }
  }

  /// Compares the three ledger files of store_history on nodes 0 and 1.
  void expect_equal_ledger_files() {
    for (uint64_t file_index = 0; file_index < 3; ++file_index) {
      const std::string path = get_ledger_file_path(file_index);
      EXPECT_EQ(read_file(0, path), read_file(1, path));
    }
  }

  void declare_down(uint16_t node) {
    cluster.kill_node(node);
    cluster.commit(StorageChange{node, false});
  }

  Bytes read_file(uint16_t node, const std::string& path) {
    const auto& files = cluster.get_disk(node).get_durable_files();
    return files.contains(path) ? files.at(path)->durable : Bytes{};
  }

  StorageCluster cluster{kNodeCount, create_config()};
};

TEST_F(StorageNodeTest, acknowledge_only_after_sync) {
  cluster.stall_disks = true;
  cluster.send_write(0, kKey);
  cluster.run_for(1s);
  EXPECT_FALSE(cluster.get_result(0, kKey));
  cluster.stall_disks = false;
  EXPECT_TRUE(cluster.run_until([&] { return cluster.is_committable(0, kKey); }));
}

TEST_F(StorageNodeTest, keep_batch_when_both_holders_lose_power) {
  store_batch(kKey);
  for (const uint16_t node : {0, 1}) cluster.cut_power(node);
  for (const uint16_t node : {0, 1}) cluster.start_node(node);
  expect_convergence();
  EXPECT_THAT(cluster.read_published(0), ElementsAre(kKey));
}

TEST_F(StorageNodeTest, store_repeated_write_once) {
  cluster.send_write(0, kKey);
  store_batch(kKey);
  expect_convergence();
  EXPECT_TRUE(cluster.write_batch(0, kKey));
  cluster.run_for(5s);
  expect_convergence();
  EXPECT_THAT(cluster.list_files(0, ".tvs"), IsEmpty());
}

TEST_F(StorageNodeTest, withhold_segment_until_every_batch_is_resolved) {
  const BatchKey undecided{1, 5, 1};
  ASSERT_TRUE(cluster.write_batch(0, undecided));
  store_batch(kKey);
  cluster.run_for(10s);
  EXPECT_THAT(cluster.read_published(0), IsEmpty());
  EXPECT_FALSE(cluster.is_settled());
  cluster.commit(BlockOutcome{.run = 1, .first_event = 4, .event_count = 2});
  expect_convergence();
}

TEST_F(StorageNodeTest, remove_losing_attempt_and_third_copy) {
  ASSERT_TRUE(cluster.write_batch(0, {1, kKey.first_event, 8}));
  ASSERT_TRUE(cluster.write_batch(2, kKey));
  store_batch(kKey);
  cluster.commit(RunStateChange{1, RunState::kStopped});
  cluster.run_for(500ms);
  EXPECT_TRUE(cluster.is_settled());
  expect_convergence();
  EXPECT_THAT(cluster.list_files(2, ".tvs"), IsEmpty());
}

TEST_F(StorageNodeTest, refuse_damaged_or_mislabelled_batch) {
  Bytes damaged = build_batch(kKey, 100);
  damaged[150] ^= 1;
  Bytes extended = build_batch(kKey, 100);
  extended.push_back(0);
  for (const Bytes& payload : {damaged, extended, build_batch({1, 1000, 8}, 100), Bytes(3)}) {
    cluster.send_write(0, kKey, payload);
    ASSERT_TRUE(cluster.run_until([&] { return cluster.get_result(0, kKey).has_value(); }));
    EXPECT_FALSE(cluster.is_committable(0, kKey));
  }
  EXPECT_TRUE(
      cluster.run_until([&] { return cluster.get_status(0).counters.malformed_frames == 4; }));
}

TEST_F(StorageNodeTest, defer_writes_beyond_memory_limit) {
  cluster.stall_disks = true;
  std::vector<BatchKey> keys;
  for (uint16_t filter = 0; filter < StorageCluster::kFilterCount; ++filter) {
    keys.push_back({1, filter, 1});
    cluster.send_write(0, keys.back(), build_batch(keys.back(), 30'000), filter);
  }
  cluster.run_for(1s);
  EXPECT_GT(cluster.get_status(0).unsynced_bytes, 0);
  EXPECT_LE(cluster.get_status(0).unsynced_bytes, create_config().memory);
  keys.push_back(kKey);
  cluster.send_write(0, kKey, build_batch(kKey, 3 * create_config().memory));
  cluster.stall_disks = false;
  for (const BatchKey& key : keys) {
    EXPECT_TRUE(cluster.run_until([&] { return cluster.is_committable(0, key); }));
  }
}

TEST_F(StorageNodeTest, reclaim_memory_from_stalled_sender) {
  cluster.stalled_filter = 1;
  cluster.send_write(0, {1, 1, 1}, build_batch({1, 1, 1}, 60'000), 1);
  cluster.run_for(100ms);
  EXPECT_TRUE(cluster.write_batch(0, kKey));
}

TEST_F(StorageNodeTest, write_batch_again_after_failed_sync) {
  store_batch({1, 1, 1});
  cluster.get_disk(0).inject_fault = fail_operation("sync", kStagingDirectory);
  EXPECT_FALSE(cluster.write_batch(0, kKey));
  EXPECT_TRUE(cluster.run_until([&] { return !cluster.get_status(0).writable; }));
  cluster.get_disk(0).inject_fault = nullptr;
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_status(0).writable; }));
  store_batch(kKey);
  cluster.replace_disk(1);
  cluster.cut_power(0);
  for (const uint16_t node : {0, 1}) cluster.start_node(node);
  expect_convergence();
}

TEST_F(StorageNodeTest, ignore_page_cache_of_previous_process) {
  ASSERT_TRUE(cluster.write_batch(0, {1, 1, 1}));
  cluster.get_disk(0).inject_fault = fail_operation("sync", kStagingDirectory);
  EXPECT_FALSE(cluster.write_batch(0, kKey));
  cluster.kill_node(0);
  cluster.get_disk(0).inject_fault = nullptr;
  cluster.start_node(0);
  cluster.commit(BlockOutcome{.run = 1, .first_event = 1, .event_count = 1});
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_status(0).writable; }));
  store_batch(kKey);
  cluster.replace_disk(1);
  cluster.cut_power(0);
  for (const uint16_t node : {0, 1}) cluster.start_node(node);
  expect_convergence();
}

TEST_F(StorageNodeTest, rewrite_ledger_file_after_failed_sync) {
  cluster.get_disk(0).inject_fault = fail_operation("sync", kLedgerDirectory);
  cluster.commit_empty_entries(5);
  EXPECT_TRUE(cluster.run_until([&] { return !cluster.get_status(0).writable; }));
  EXPECT_LT(cluster.get_status(0).archived.sequence, cluster.get_status(0).received_sequence);
  cluster.get_disk(0).inject_fault = nullptr;
  expect_convergence();
  EXPECT_EQ(read_file(0, get_ledger_file_path(0)), read_file(1, get_ledger_file_path(0)));
}

TEST_F(StorageNodeTest, leave_ledger_records_of_newer_version_unchanged) {
  const std::string path = get_ledger_file_path(0);
  const Bytes known = read_file(0, path);
  std::array<Bytes, kNodeCount> contents = {known, known, Bytes{}};
  append_record(contents[0], kLedgerEntryFormat,
                encode(LedgerEntry{.version = kLedgerVersion + 1}));
  append_record(contents[1], {kLedgerEntryFormat.magic, 2}, encode(LedgerEntry{}));
  Bytes extended_summary = encode(LedgerSummary{});
  extended_summary.resize(extended_summary.size() + 3);
  append_record(contents[2], kLedgerSummaryFormat, extended_summary);
  for (uint16_t node = 0; node < kNodeCount; ++node) {
    cluster.kill_node(node);
    replace_file(cluster.get_disk(node), path, contents[node]);
    cluster.start_node(node);
  }
  cluster.commit_empty_entries(5);
  cluster.run_for(10s);
  for (uint16_t node = 0; node < kNodeCount; ++node) {
    EXPECT_EQ(read_file(node, path), contents[node]) << node;
    EXPECT_FALSE(cluster.get_status(node).writable) << node;
  }
}

TEST_F(StorageNodeTest, recreate_deleted_ledger_file_at_next_append) {
  cluster.get_disk(0).remove_file(get_ledger_file_path(0));
  cluster.commit_empty_entries(1);
  cluster.run_for(1s);
  EXPECT_EQ(read_file(0, get_ledger_file_path(0)), read_file(1, get_ledger_file_path(0)));
}

TEST_F(StorageNodeTest, leave_reserved_space_to_ledger) {
  cluster.get_disk(0).capacity_bytes = create_config().reserved_space;
  ASSERT_TRUE(cluster.run_until([&] { return !cluster.get_status(0).writable; }));
  EXPECT_FALSE(cluster.write_batch(0, kKey));
  const uint64_t sequence = cluster.get_status(0).archived.sequence;
  cluster.commit_empty_entries(1);
  EXPECT_TRUE(
      cluster.run_until([&] { return cluster.get_status(0).archived.sequence > sequence; }));
  cluster.get_disk(0).capacity_bytes *= 2;
  expect_convergence();
}

TEST_F(StorageNodeTest, leave_space_of_undecided_events_free_of_raw_batches) {
  cluster.repair_reserve_bytes = cluster.get_disk(0).get_free_bytes();
  cluster.run_for(200ms);
  EXPECT_FALSE(cluster.write_batch(0, {1, get_first_raw_event(0), 7}));
  EXPECT_TRUE(cluster.write_batch(0, kKey));
  cluster.repair_reserve_bytes.reset();
  cluster.run_for(200ms);
  EXPECT_TRUE(cluster.write_batch(0, {1, get_first_raw_event(0), 8}));
}

TEST_F(StorageNodeTest, archive_after_restart_without_space_for_second_ledger_file) {
  cluster.commit_empty_entries(40);
  expect_convergence();
  cluster.kill_node(0);
  MemoryFileSystem& disk = cluster.get_disk(0);
  const uint64_t file_size =
      disk.open_file(get_ledger_file_path(0), OpenMode::kReadOnly)->get_size();
  disk.capacity_bytes -= disk.get_free_bytes() - file_size / 2;
  const uint64_t sequence = cluster.get_status(1).archived.sequence;
  cluster.start_node(0);
  cluster.commit_empty_entries(1);
  ASSERT_TRUE(
      cluster.run_until([&] { return cluster.get_status(0).archived.sequence > sequence; }));
  MemoryFileSystem durable = cluster.get_disk(0).copy_durable_state();
  EXPECT_GT(durable.open_file(get_ledger_file_path(0), OpenMode::kReadOnly)->get_size(), file_size);
}

// Expected failure: a start writes the last ledger file again, which needs free space here.
TEST_F(StorageNodeTest, archive_after_restart_on_nearly_full_copy_on_write_disk) {
  cluster.commit_empty_entries(40);
  expect_convergence();
  cluster.kill_node(0);
  MemoryFileSystem& disk = cluster.get_disk(0);
  const uint64_t capacity_bytes = disk.capacity_bytes;
  const size_t file_size = disk.get_files().at(get_ledger_file_path(0))->contents.size();
  disk.capacity_bytes -= disk.get_free_bytes() - file_size / 2;
  disk.is_copy_on_write = true;
  const uint64_t sequence = cluster.get_status(1).archived.sequence;
  cluster.start_node(0);
  cluster.commit_empty_entries(1);
  const auto has_archived = [&] { return cluster.get_status(0).archived.sequence > sequence; };
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(cluster.run_until(has_archived)), "has_archived");
  disk.capacity_bytes = capacity_bytes;
  EXPECT_TRUE(cluster.run_until(has_archived));
}

TEST_F(StorageNodeTest, repair_ledger_file_without_space_for_second_one) {
  cluster.commit_empty_entries(kLedgerFileEntries + 10);
  expect_convergence();
  cluster.kill_node(0);
  MemoryFileSystem& disk = cluster.get_disk(0);
  const std::string path = get_ledger_file_path(0);
  const Bytes expected = disk.get_files().at(path)->contents;
  const auto file = disk.open_file(path, OpenMode::kExisting);
  file->write(expected.size() / 2, view_text("damage"));
  file->sync();
  disk.capacity_bytes -= disk.get_free_bytes() - expected.size() / 2;
  cluster.start_node(0);
  EXPECT_TRUE(
      cluster.run_until([&] { return disk.get_durable_files().at(path)->durable == expected; }));
}

TEST_F(StorageNodeTest, restore_empty_disk_from_peers) {
  store_history();
  cluster.replace_disk(1);
  cluster.start_node(1);
  expect_convergence();
  expect_equal_ledger_files();
}

TEST_F(StorageNodeTest, restore_old_disk_from_peers) {
  store_batch(kKey);
  MemoryFileSystem old_disk = cluster.get_disk(1).copy_durable_state();
  store_history();
  cluster.replace_disk(1, std::move(old_disk));
  cluster.start_node(1);
  expect_convergence();
}

TEST_F(StorageNodeTest, accept_writes_after_reading_only_last_ledger_file) {
  store_history();
  const LedgerPosition archived = cluster.get_status(0).archived;
  cluster.kill_node(0);
  cluster.witnesses.clear();
  cluster.get_disk(0).inject_fault = [](std::string_view operation, const std::string& path) {
    const bool allowed = operation != "read" || path == get_ledger_file_path(2);
    return allowed ? std::nullopt : std::optional(std::errc::io_error);
  };
  cluster.start_node(0);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_status(0).writable; }));
  EXPECT_EQ(cluster.witnesses.at(0), archived);
  EXPECT_TRUE(cluster.write_batch(0, kKey));
}

TEST_F(StorageNodeTest, report_missing_batches_until_other_holder_returns) {
  store_history();
  cluster.kill_node(0);
  cluster.replace_disk(1);
  cluster.start_node(1);
  EXPECT_TRUE(cluster.run_until([&] { return cluster.get_status(1).missing_batch_count == 30; }));
  EXPECT_EQ(cluster.get_status(1).published_sequence, 0);
  cluster.start_node(0);
  expect_convergence();
}

TEST_F(StorageNodeTest, scrub_restores_any_damaged_part_of_segment) {
  store_history();
  const std::string path = cluster.list_files(0, ".tve").at(0);
  const auto index = std::get<SegmentIndex>(parse_segment(read_file(0, path)));
  const uint64_t gap_offset = get_segment_gaps(index).at(0).offset;
  for (const uint64_t offset :
       {uint64_t{5}, index.header.index_offset + 20, gap_offset, index.entries.at(3).offset + 60}) {
    cluster.get_disk(0).corrupt_byte(path, offset);
    cluster.run_for(15s);
    expect_convergence();
  }
  EXPECT_THAT(cluster.list_files(0, ".damaged-1"), SizeIs(1));
}

TEST_F(StorageNodeTest, scrub_restores_deleted_segment_and_damaged_ledger_files) {
  store_history();
  MemoryFileSystem& disk = cluster.get_disk(0);
  disk.remove_file(cluster.list_files(0, ".tve").at(0));
  disk.remove_file(get_ledger_file_path(0));
  disk.corrupt_byte(get_ledger_file_path(1), 5);
  disk.corrupt_byte(get_ledger_file_path(2), 500);
  cluster.run_for(15s);
  expect_convergence();
  expect_equal_ledger_files();
}

TEST_F(StorageNodeTest, restore_batch_at_once_after_directory_sync_of_scrub_failed) {
  store_history();
  MemoryFileSystem& disk = cluster.get_disk(0);
  const std::string path = cluster.list_files(0, ".tve").at(0);
  // The first scrub coincides with the periodic inventory. Its failure moves the next one apart.
  for (int scrub = 0; scrub < 2; ++scrub) {
    const auto index = std::get<SegmentIndex>(parse_segment(read_file(0, path)));
    disk.corrupt_byte(path, index.entries.at(0).offset + 60);
    bool has_failed = false;
    bool is_replaced = false;
    disk.inject_fault = [&](std::string_view operation, const std::string& target) {
      is_replaced |= operation.starts_with("rename") && target.find("rewrite") != std::string::npos;
      const bool fails = is_replaced && operation == "sync_directory" && path.starts_with(target) &&
                         !std::exchange(has_failed, true);
      return fails ? std::optional(std::errc::io_error) : std::nullopt;
    };
    ASSERT_TRUE(cluster.run_until([&] { return has_failed; }));
    disk.inject_fault = nullptr;
    cluster.run_for(200ms);
    EXPECT_THAT(cluster.read_published(0), SizeIs(30));
  }
}

TEST_F(StorageNodeTest, never_serve_damaged_batch) {
  store_batch(kKey);
  expect_convergence();
  cluster.get_disk(0).corrupt_byte(cluster.list_files(0, ".tve").at(0), kSegmentAlignment + 100);
  cluster.replace_disk(1);
  cluster.start_node(1);
  cluster.run_for(3s);
  for (const uint16_t node : {0, 1}) {
    EXPECT_THAT(cluster.read_published(node), IsEmpty());
    EXPECT_EQ(cluster.get_status(node).missing_batch_count, 1);
  }
  EXPECT_THAT(cluster.list_files(0, ".damaged-1"), SizeIs(1));
}

TEST_F(StorageNodeTest, restore_last_copy_after_transient_read_errors) {
  store_history();
  cluster.replace_disk(1);
  Random random(1);
  cluster.get_disk(0).inject_fault = [&](std::string_view operation, const std::string& path) {
    const bool fails = operation == "read" && path.ends_with(".tve") && random.draw_below(4) == 0;
    return fails ? std::optional(std::errc::io_error) : std::nullopt;
  };
  ASSERT_TRUE(cluster.run_until([&] { return !cluster.list_files(0, ".damaged-1").empty(); }));
  cluster.get_disk(0).inject_fault = nullptr;
  EXPECT_LT(cluster.read_published(0).size(), 30);
  cluster.run_for(1s);
  EXPECT_THAT(cluster.read_published(0), SizeIs(30));
  cluster.start_node(1);
  expect_convergence();
}

TEST_F(StorageNodeTest, sync_restored_copy_after_its_directory_sync_failed) {
  store_batch(kKey);
  expect_convergence();
  MemoryFileSystem& disk = cluster.get_disk(0);
  const std::string path = cluster.list_files(0, ".tve").at(0);
  disk.rename_file(path, path + ".damaged-1");
  disk.sync_directory(get_event_directory(kKey.run));
  bool has_failed = false;
  disk.inject_fault = [&](std::string_view operation, const std::string& target) {
    const bool fails = operation == "sync_directory" && target == get_event_directory(kKey.run) &&
                       !std::exchange(has_failed, true);
    return fails ? std::optional(std::errc::io_error) : std::nullopt;
  };
  ASSERT_TRUE(cluster.run_until([&] { return has_failed; }));
  cluster.run_for(1s);
  disk.inject_fault = nullptr;
  EXPECT_TRUE(disk.get_durable_files().contains(path));
}

TEST_F(StorageNodeTest, relocate_copies_and_drop_them_on_return) {
  store_history();
  declare_down(1);
  expect_convergence();
  EXPECT_THAT(cluster.read_published(2), SizeIs(30));
  cluster.start_node(1);
  expect_convergence();
  EXPECT_THAT(cluster.list_files(1, ".tve"), IsEmpty());
  declare_down(0);
  expect_convergence();
  EXPECT_THAT(cluster.read_published(1), SizeIs(30));
}

TEST_F(StorageNodeTest, sync_removal_of_relocated_copy_after_a_kill) {
  store_batch(kKey);
  expect_convergence();
  const std::string path = cluster.list_files(1, ".tve").at(0);
  declare_down(1);
  expect_convergence();
  MemoryFileSystem& disk = cluster.get_disk(1);
  const auto is_removed = [&] { return !disk.get_files().contains(path); };
  // No operation after the removal takes effect, as if the process had been killed at that point.
  disk.inject_fault = [&](std::string_view /*operation*/, const std::string& /*path*/) {
    return is_removed() ? std::optional(std::errc::io_error) : std::nullopt;
  };
  cluster.start_node(1);
  ASSERT_TRUE(cluster.run_until(is_removed));
  cluster.kill_node(1);
  disk.inject_fault = nullptr;
  ASSERT_TRUE(disk.get_durable_files().contains(path));
  cluster.start_node(1);
  expect_convergence();
  EXPECT_FALSE(disk.get_durable_files().contains(path));
}

TEST_F(StorageNodeTest, keep_relocation_copy_while_delayed_request_can_commit) {
  store_batch(kKey);
  cluster.accept_relocations = false;
  declare_down(1);
  ASSERT_TRUE(cluster.run_until([&] { return !cluster.refused_relocations.empty(); }));
  cluster.kill_node(0);
  cluster.run_for(60s);
  EXPECT_THAT(cluster.read_published(2), IsEmpty());
  EXPECT_THAT(cluster.list_files(2, ".tvs"), SizeIs(1));
  cluster.cut_power(2);
  cluster.accept_relocations = true;
  cluster.handle_relocation(RelocationRequest(cluster.refused_relocations.front()));
  cluster.start_node(2);
  expect_convergence();
  EXPECT_THAT(cluster.read_published(2), ElementsAre(kKey));
}

TEST_F(StorageNodeTest, drop_relocation_copy_when_old_holder_returns) {
  store_batch(kKey);
  cluster.accept_relocations = false;
  declare_down(1);
  ASSERT_TRUE(cluster.run_until([&] { return !cluster.refused_relocations.empty(); }));
  EXPECT_THAT(cluster.list_files(2, ".tvs"), SizeIs(1));
  cluster.start_node(1);
  expect_convergence();
  EXPECT_TRUE(cluster.run_until([&] { return cluster.list_files(2, ".tvs").empty(); }));
}

TEST_F(StorageNodeTest, keep_copy_that_is_relocated_back_during_check) {
  store_batch(kKey);
  expect_convergence();
  declare_down(1);
  expect_convergence();
  cluster.start_node(1);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_status(1).writable; }));
  cluster.stalled_maintenance_node = 1;  // Its check of the first relocation is left queued.
  cluster.run_for(1s);
  declare_down(0);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_placed(1).contains(kKey); }));
  cluster.kill_node(2);
  cluster.run_for(1s);
  cluster.stalled_maintenance_node.reset();
  expect_convergence();
}

TEST_F(StorageNodeTest, count_single_copies_without_third_node) {
  store_history();
  declare_down(2);
  declare_down(1);
  EXPECT_TRUE(
      cluster.run_until([&] { return cluster.get_status(0).single_copy_batch_count == 30; }));
  cluster.start_node(2);
  expect_convergence();
}

TEST_F(StorageNodeTest, prune_only_named_run_also_after_restart) {
  store_history();
  cluster.commit(RunStateChange{1, RunState::kStopped});
  cluster.commit(RunStart{.run = 2});
  store_batch({2, 0, 1});
  cluster.kill_node(1);
  cluster.commit(RunPrune{1});
  expect_convergence();
  cluster.start_node(1);
  expect_convergence();
  for (const uint16_t node : {0, 1}) {
    EXPECT_THAT(cluster.get_disk(node).list_directory(kEventDirectory), ElementsAre("run-000002"));
  }
}

TEST_F(StorageNodeTest, move_second_copy_out_of_a_shared_failure_domain) {
  store_history();
  for (uint16_t node = 0; node < kNodeCount; ++node) cluster.kill_node(node);
  cluster.set_failure_domains({1, 1, 2});
  for (uint16_t node = 0; node < kNodeCount; ++node) cluster.start_node(node);
  expect_convergence();
  EXPECT_THAT(cluster.read_published(0), SizeIs(30));
  EXPECT_THAT(cluster.read_published(1), IsEmpty());
  EXPECT_THAT(cluster.read_published(2), SizeIs(30));
}

TEST_F(StorageNodeTest, relocate_no_copy_within_a_failure_domain) {
  cluster.set_failure_domains({1, 2, 1});
  store_batch(kKey);
  cluster.kill_node(1);
  cluster.commit(StorageChange{1, false});
  cluster.run_for(5s);
  EXPECT_EQ(cluster.get_status(0).single_copy_batch_count, 1);
  EXPECT_THAT(cluster.get_placed(2), IsEmpty());
}

TEST_F(StorageNodeTest, name_events_without_any_copy_until_one_returns) {
  store_history();
  const MemoryFileSystem backup = cluster.get_disk(0);
  for (const uint16_t node : {0, 1}) {
    for (const std::string& path : cluster.list_files(node, ".tve"))
      cluster.get_disk(node).remove_file(path);
  }
  const std::vector<LostEvents>& lost = cluster.get_status(0).lost_events;
  ASSERT_TRUE(cluster.run_until([&] { return !lost.empty() && lost[0].event_count == 30; }));
  EXPECT_EQ(encode(lost), encode(std::vector<LostEvents>{{1, 1, 30, 30, 0, 29}}));
  cluster.replace_disk(0, backup);
  cluster.start_node(0);
  expect_convergence();
  EXPECT_THAT(cluster.get_status(1).lost_events, IsEmpty());
}

TEST_F(StorageNodeTest, prune_with_no_free_byte_also_after_restart_and_long_backlog) {
  store_history();
  cluster.commit(RunStateChange{1, RunState::kStopped});
  expect_convergence();
  cluster.kill_node(1);
  for (const uint16_t node : {0, 1}) {
    cluster.get_disk(node).capacity_bytes -= cluster.get_disk(node).get_free_bytes();
  }
  cluster.start_node(1);
  cluster.commit_empty_entries(3 * kLedgerFileEntries);
  cluster.commit(RunPrune{1});
  ASSERT_TRUE(cluster.run_until([&] {
    return cluster.list_files(0, ".tve").empty() && cluster.list_files(1, ".tve").empty();
  }));
  for (const uint16_t node : {0, 1}) cluster.get_disk(node).capacity_bytes = 1 << 30;
  expect_convergence();
}

TEST(StorageRateTest, limit_write_rate) {
  StorageCluster cluster(1, {.max_write_rate = 100e3});
  cluster.commit(RunStart{.run = 1});
  ASSERT_TRUE(cluster.run_until([&] { return cluster.is_settled(); }));
  cluster.send_write(0, {1, 0, 1}, build_batch({1, 0, 1}, 100'000));
  ASSERT_TRUE(cluster.run_until([&] { return cluster.is_committable(0, {1, 0, 1}); }));
  cluster.send_write(0, kKey);
  cluster.run_for(800ms);
  EXPECT_FALSE(cluster.is_committable(0, kKey));
  cluster.run_for(400ms);
  EXPECT_TRUE(cluster.is_committable(0, kKey));
}

}  // namespace
}  // namespace talvik
