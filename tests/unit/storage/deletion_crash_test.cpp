// Each deletion of a storage node, with a crash before each of its disk operations. The other nodes
// are stopped meanwhile, so that no repair can hide a loss.
#include <gmock/gmock.h>

#include "ledger/ledger_file.h"
#include "ledger/run_summary_file.h"
#include "support/segment_parser.h"
#include "unit/storage/storage_cluster.h"

namespace talvik {
namespace {

using Step = std::function<void(StorageCluster&)>;

void wait_until_settled(StorageCluster& cluster) {
  EXPECT_TRUE(cluster.run_until([&] { return cluster.is_settled(); }));
}

/// Publishes six events as one segment of node 0. Nodes 1 and 2 have the other copies in turn.
void store_segment(StorageCluster& cluster, RunNumber run, EventNumber first_event) {
  for (EventNumber event = first_event; event < first_event + 6; ++event) {
    const BatchKey key{run, event, event + 1};
    const NodePair nodes{0, static_cast<uint16_t>(1 + event % 2)};
    for (const uint16_t node : nodes) ASSERT_TRUE(cluster.write_batch(node, key));
    cluster.commit_outcome(key, nodes);
  }
  wait_until_settled(cluster);
}

/// Returns false if the deletion needs no more than `operation_count` changes of the disk.
bool run_with_crash(size_t operation_count, bool loses_power, const Step& prepare,
                    const Step& start_deletion, const Step& check_result, bool needs_peers) {
  StorageCluster cluster(
      3, {.memory = 64 << 10, .reserved_space = 1 << 20, .segment_idle_time = 300ms},
      operation_count + 1);
  cluster.commit(RunStart{.run = 1});
  wait_until_settled(cluster);
  store_segment(cluster, 1, 0);
  prepare(cluster);
  const auto kill_peers = [&] {
    for (const uint16_t node : {1, 2}) cluster.kill_node(node);
  };
  if (!needs_peers) kill_peers();
  bool has_crashed = false;
  cluster.get_disk(0).inject_fault = [&](std::string_view operation, const std::string& /*path*/) {
    has_crashed =
        has_crashed || (operation != "read" && operation != "open" && operation_count-- == 0);
    return has_crashed ? std::optional(std::errc::io_error) : std::nullopt;
  };
  start_deletion(cluster);
  cluster.run_for(needs_peers ? 3s : 1s);
  if (needs_peers) kill_peers();
  loses_power ? cluster.cut_power(0) : cluster.kill_node(0);
  cluster.get_disk(0).inject_fault = nullptr;
  cluster.start_node(0);
  if (needs_peers) {
    cluster.run_for(2s);
    EXPECT_TRUE(std::ranges::includes(cluster.read_published(0), cluster.get_placed(0)));
    for (const uint16_t node : {1, 2}) cluster.start_node(node);
  }
  wait_until_settled(cluster);
  EXPECT_EQ(cluster.read_published(0), cluster.get_placed(0));
  EXPECT_FALSE(cluster.get_placed(0).empty());
  if (check_result) check_result(cluster);
  return has_crashed;
}

void crash_at_each_step(const Step& prepare, const Step& start_deletion,
                        const Step& check_result = {}, bool needs_peers = false) {
  for (const bool loses_power : {false, true}) {
    size_t count = 0;
    while (run_with_crash(count, loses_power, prepare, start_deletion, check_result, needs_peers)) {
      ASSERT_FALSE(testing::Test::HasFailure())
          << "operation_count=" << count << " loses_power=" << loses_power;
      ++count;
    }
    EXPECT_GT(count, 3);
  }
}

TEST(DeletionCrashTest, prune_blocks) {
  crash_at_each_step(
      [](StorageCluster& cluster) {
        for (const EventNumber first_event : {6, 12}) store_segment(cluster, 1, first_event);
      },
      [](StorageCluster& cluster) {
        cluster.commit(LuminosityBlockPrune{1, 2, 12});
      });
}

TEST(DeletionCrashTest, prune_and_retire_run) {
  crash_at_each_step(
      [](StorageCluster& cluster) {
        cluster.commit_empty_entries(2 * kLedgerFileEntries);
        cluster.commit(RunStateChange{1, RunState::kStopped});
        cluster.commit(RunStart{.run = 2});
        store_segment(cluster, 2, 0);
      },
      [](StorageCluster& cluster) {
        cluster.commit(RunPrune{1});
        cluster.commit(RunRetirement{1});
      },
      [](StorageCluster& cluster) {
        ASSERT_TRUE(cluster.run_until([&] { return cluster.list_files(0, ".tvl").size() == 1; }));
        const auto& file = cluster.get_disk(0).get_durable_files().at(get_run_summary_path(1));
        EXPECT_EQ(parse_run_summary(file->durable, 1).value().counts.accepted, 6);
      });
}

TEST(DeletionCrashTest, remove_losing_batch_beside_a_winner) {
  crash_at_each_step(
      [](StorageCluster& cluster) {
        for (const uint64_t batch_id : {7, 8, 9})
          ASSERT_TRUE(cluster.write_batch(0, {1, 6, batch_id}));
        ASSERT_TRUE(cluster.write_batch(1, {1, 6, 8}));
      },
      [](StorageCluster& cluster) {
        cluster.commit_outcome({1, 6, 8}, {0, 1});
      });
}

TEST(DeletionCrashTest, remove_relocated_batch_from_a_segment) {
  crash_at_each_step([](StorageCluster& cluster) { cluster.accept_relocations = false; },
                     [](StorageCluster& cluster) {
                       cluster.commit_relocation(
                           {.kept_node = 1, .old_node = 0, .new_node = 2, .batches = {{1, 2, 3}}});
                     },
                     {}, /*needs_peers=*/true);
}

TEST(SurplusCopyTest, keep_relocated_batch_until_both_holders_confirm_theirs) {
  for (const bool is_published : {false, true}) {
    StorageCluster cluster(
        3, {.memory = 64 << 10, .reserved_space = 1 << 20, .segment_idle_time = 300ms});
    cluster.commit(RunStart{.run = 1});
    wait_until_settled(cluster);
    const BatchKey key{1, 0, 1};
    for (const uint16_t node : {0, 1}) ASSERT_TRUE(cluster.write_batch(node, key));
    cluster.commit_outcome(key, {0, 1});
    if (is_published) wait_until_settled(cluster);
    for (const uint16_t node : {0, 1, 2}) cluster.kill_node(node);
    cluster.commit_relocation({.kept_node = 1, .old_node = 0, .new_node = 2, .batches = {key}});
    cluster.start_node(0);
    cluster.run_for(5s);
    EXPECT_EQ(cluster.read_published(0).count(key), 1);
    for (const uint16_t node : {1, 2}) {
      cluster.replace_disk(node);
      cluster.start_node(node);
    }
    wait_until_settled(cluster);
    for (const uint16_t node : {0, 1, 2})
      EXPECT_EQ(cluster.read_published(node).count(key), node == 0 ? 0 : 1);
  }
}

TEST(SurplusCopyTest, restore_damaged_copies_of_both_holders_from_the_relocated_one) {
  StorageCluster cluster(3, {.memory = 64 << 10,
                             .reserved_space = 1 << 20,
                             .segment_idle_time = 300ms,
                             .scrub_interval = 1h});
  cluster.commit(RunStart{.run = 1});
  wait_until_settled(cluster);
  const BatchKey key{1, 0, 1};
  for (const uint16_t node : {0, 1}) ASSERT_TRUE(cluster.write_batch(node, key));
  cluster.commit_outcome(key, {0, 1});
  wait_until_settled(cluster);
  cluster.kill_node(0);
  cluster.commit_relocation({.kept_node = 1, .old_node = 0, .new_node = 2, .batches = {key}});
  wait_until_settled(cluster);
  cluster.run_for(5s);
  for (const uint16_t node : {1, 2}) {
    const std::string path = cluster.list_files(node, ".tve").at(0);
    MemoryFileSystem& disk = cluster.get_disk(node);
    const auto index = std::get<SegmentIndex>(parse_segment(disk.get_files().at(path)->contents));
    disk.corrupt_byte(path, index.entries.at(0).offset + 60);
  }
  cluster.start_node(0);
  cluster.run_for(10s);
  wait_until_settled(cluster);
  for (const uint16_t node : {0, 1, 2})
    EXPECT_EQ(cluster.read_published(node).count(key), node == 0 ? 0 : 1);
}

TEST(SurplusCopyTest, probe_many_surplus_copies_concurrently) {
  constexpr EventNumber kBatchCount = 400;
  StorageCluster cluster(
      3, {.memory = 64 << 10, .reserved_space = 1 << 20, .segment_idle_time = 300ms});
  cluster.commit(RunStart{.run = 1});
  wait_until_settled(cluster);
  Relocation relocation{.kept_node = 1, .old_node = 0, .new_node = 2};
  for (EventNumber event = 0; event < kBatchCount; ++event) {
    const BatchKey key{1, event, event + 1};
    for (const uint16_t node : {0, 1}) ASSERT_TRUE(cluster.write_batch(node, key));
    cluster.commit_outcome(key, {0, 1});
    relocation.batches.push_back(key);
  }
  wait_until_settled(cluster);
  cluster.kill_node(0);
  cluster.commit_relocation(relocation);
  wait_until_settled(cluster);
  cluster.start_node(0);
  size_t step_count = 0;
  ASSERT_TRUE(cluster.run_until([&] {
    ++step_count;
    return cluster.is_settled() && cluster.list_files(0, ".tve").empty();
  }));
  EXPECT_LT(step_count, 1500);  // One disk job for each probe needs over 1,800 steps.
  for (const uint16_t node : {1, 2}) EXPECT_EQ(cluster.read_published(node).size(), kBatchCount);
}

// Each holder has the even events in a file of its own writes, and the odd ones in one of repairs.
TEST(SurplusCopyTest, read_each_index_once_for_alternating_batches) {
  constexpr EventNumber kBatchCount = 200;
  StorageCluster cluster(
      3, {.memory = 64 << 10, .reserved_space = 1 << 20, .segment_idle_time = 300ms});
  cluster.commit(RunStart{.run = 1});
  wait_until_settled(cluster);
  std::map<uint16_t, Relocation> relocations{{1, {1, 0, 2}}, {2, {2, 0, 1}}};
  for (EventNumber event = 0; event < kBatchCount; ++event) {
    const BatchKey key{1, event, event + 1};
    const NodePair nodes{0, static_cast<uint16_t>(1 + event % 2)};
    for (const uint16_t node : nodes) ASSERT_TRUE(cluster.write_batch(node, key));
    cluster.commit_outcome(key, nodes);
    relocations.at(nodes[1]).batches.push_back(key);
  }
  wait_until_settled(cluster);
  cluster.kill_node(0);
  for (const auto& [node, relocation] : relocations) cluster.commit_relocation(relocation);
  wait_until_settled(cluster);
  size_t read_count = 0;
  cluster.get_disk(1).inject_fault = [&](std::string_view operation, const std::string& path) {
    read_count += operation == "read" && path.ends_with(".tve") ? 1 : 0;
    return std::nullopt;
  };
  cluster.start_node(0);
  ASSERT_TRUE(cluster.run_until(
      [&] { return cluster.is_settled() && cluster.list_files(0, ".tve").empty(); }));
  cluster.get_disk(1).inject_fault = nullptr;
  EXPECT_LT(read_count, kBatchCount + kBatchCount / 2);  // Each batch is read once.
}

TEST(PublicationTest, share_directory_syncs_among_waiting_segments) {
  constexpr EventNumber kSegmentCount = 64;
  StorageCluster cluster(2, {.memory = 64 << 10, .reserved_space = 1 << 20, .segment_size = 1});
  cluster.commit(RunStart{.run = 1});
  wait_until_settled(cluster);
  cluster.stalled_maintenance_node = 0;
  for (EventNumber event = 0; event < kSegmentCount; ++event) {
    const BatchKey key{1, event, event + 1};
    for (const uint16_t node : {0, 1}) ASSERT_TRUE(cluster.write_batch(node, key));
    cluster.commit_outcome(key, {0, 1});
  }
  cluster.run_for(1s);
  size_t sync_count = 0;
  cluster.get_disk(0).inject_fault = [&](std::string_view operation, const std::string& path) {
    sync_count += operation == "sync_directory" && path.starts_with("events/") ? 1 : 0;
    return std::nullopt;
  };
  cluster.stalled_maintenance_node.reset();
  wait_until_settled(cluster);
  cluster.get_disk(0).inject_fault = nullptr;
  EXPECT_EQ(cluster.list_files(0, ".tve").size(), kSegmentCount);
  EXPECT_LE(sync_count, kSegmentCount / 4);
}

TEST(RetiredNodeTest, hand_over_batches_whose_holders_are_both_retired) {
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    StorageCluster cluster(5, {.memory = 64 << 10, .reserved_space = 1 << 20}, seed);
    cluster.commit(RunStart{.run = 1});
    wait_until_settled(cluster);
    store_segment(cluster, 1, 0);
    for (const uint16_t node : {0, 1}) {
      cluster.kill_node(node);
      cluster.retire_node(node);
    }
    ASSERT_TRUE(
        cluster.run_until([&] { return cluster.get_status(3).unavailable_batch_count == 3; }));
    cluster.start_node(0);
    if (seed % 3 == 1) cluster.replace_disk(1);
    if (seed % 3 != 0) cluster.start_node(1);
    ASSERT_TRUE(cluster.run_until([&] {
      return cluster.is_settled() && cluster.get_placed(0).empty() &&
             cluster.get_placed(1).empty() && cluster.get_status(3).unavailable_batch_count == 0;
    })) << "seed="
        << seed;
    for (const uint16_t node : {0, 2, 3, 4})
      EXPECT_EQ(cluster.read_published(node), cluster.get_placed(node));
  }
}

}  // namespace
}  // namespace talvik
