// Pruning by luminosity block, retirement, and ledger files that are lost on every node.
#include <gmock/gmock.h>

#include "ledger/ledger_file.h"
#include "ledger/run_summary_file.h"
#include "unit/storage/storage_cluster.h"

namespace talvik {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

constexpr uint16_t kNodeCount = 3;

class RetentionTest : public testing::Test {
 protected:
  RetentionTest() {
    cluster.commit(RunStart{.run = 1, .source_count = 1});
    expect_settled();
  }

  void expect_settled() {
    EXPECT_TRUE(cluster.run_until([this] { return cluster.is_settled(); }));
  }

  /// Publishes the events from `first_event` to `end_event` as one segment on nodes 0 and 1.
  void store_segment(RunNumber run, EventNumber first_event, EventNumber end_event) {
    for (EventNumber event = first_event; event < end_event; ++event) {
      const BatchKey key{run, event, event + 1};
      for (const uint16_t node : {0, 1}) ASSERT_TRUE(cluster.write_batch(node, key));
      cluster.commit_outcome(key, {0, 1});
    }
    expect_settled();
  }

  /// Leaves runs 1 and 2 stopped, with two ledger files each, and run 3 open in file 4.
  void store_three_runs() {
    for (RunNumber run = 1; run < 3; ++run) {
      store_segment(run, 0, 3);
      cluster.commit_empty_entries(2 * kLedgerFileEntries);
      cluster.commit(RunStateChange{run, RunState::kStopped});
      cluster.commit(RunStart{.run = run + 1});
    }
  }

  void retire_run(RunNumber run) {
    cluster.commit(RunPrune{run});
    cluster.commit(RunRetirement{run});
  }

  void expect_only_summaries_of_retired_runs(uint16_t node) {
    ASSERT_TRUE(cluster.run_until([&] {
      return cluster.is_settled() && cluster.list_files(node, ".tvr").size() == 2 &&
             cluster.list_files(node, ".tvl").size() == 1;
    }));
    EXPECT_THAT(cluster.list_files(node, ".tvl"), ElementsAre(get_ledger_file_path(4)));
    for (const RunNumber run : {1, 2}) {
      const auto& files = cluster.get_disk(node).get_durable_files();
      const auto summary = parse_run_summary(files.at(get_run_summary_path(run))->durable, run);
      EXPECT_EQ(summary.value().counts.accepted, 3);
    }
    EXPECT_EQ(cluster.read_published(node), cluster.get_placed(node));
  }

  StorageCluster cluster{kNodeCount,
                         {.memory = 64 << 10, .reserved_space = 1 << 20, .scrub_interval = 5s}};
};

TEST_F(RetentionTest, delete_only_segments_whose_batches_are_all_pruned) {
  for (const EventNumber first_event : {0, 5, 10}) store_segment(1, first_event, first_event + 5);
  cluster.commit(LuminosityBlockPrune{1, 1, 9});
  expect_settled();
  EXPECT_THAT(cluster.read_published(0), SizeIs(10));
  cluster.commit(LuminosityBlockPrune{1, 2, 10});
  expect_settled();
  EXPECT_EQ(cluster.read_published(0), cluster.get_placed(0));
}

TEST_F(RetentionTest, replace_summary_that_lacks_the_outages_before_the_first_event) {
  cluster.commit(SourceChange{1, 0, SourceChange::kMask});
  cluster.commit(LuminosityBlock{.run = 1});
  cluster.commit(SourceChange{1, 0, SourceChange::kUnmask});
  cluster.commit(RunStateChange{1, RunState::kStopped});
  cluster.commit(RunStart{.run = 2});
  const std::string path = get_run_summary_path(1);
  auto& disk = cluster.get_disk(0);
  ASSERT_TRUE(cluster.run_until([&] { return disk.get_durable_files().contains(path); }));
  const Bytes expected = disk.get_durable_files().at(path)->durable;
  Bytes old_summary;
  const RunIndex run_index = parse_run_summary(expected, 1).value();
  Bytes body = encode(run_index);
  body.resize(body.size() - encode(run_index.trigger_details).size());
  append_record(old_summary, {0x52564c54, 2}, body);
  ASSERT_TRUE(parse_run_summary(old_summary, 1));
  disk.get_files().at(path)->contents = disk.get_files().at(path)->durable = old_summary;
  EXPECT_TRUE(cluster.run_until([&] { return disk.get_files().at(path)->durable == expected; }));
}

TEST_F(RetentionTest, delete_segment_whose_unpruned_batches_have_moved) {
  const std::array<BatchKey, 2> keys{{{1, 0, 1}, {1, 1, 2}}};
  for (const BatchKey& key : keys) {
    for (const uint16_t node : {0, 1}) ASSERT_TRUE(cluster.write_batch(node, key));
  }
  for (const BatchKey& key : keys) cluster.commit_outcome(key, {0, 1});
  ASSERT_TRUE(cluster.run_until([&] { return cluster.read_published(0).size() == 2; }));
  ASSERT_THAT(cluster.list_files(0, ".tve"), SizeIs(1));
  cluster.commit(LuminosityBlockPrune{1, 1, 1});
  cluster.run_for(1s);
  cluster.commit_relocation({1, 0, 2, {keys[1]}});
  EXPECT_TRUE(cluster.run_until([&] { return cluster.get_status(0).stored_bytes == 0; }));
  EXPECT_EQ(cluster.read_published(1).count(keys[1]), 1);
}

TEST_F(RetentionTest, report_no_loss_and_leave_no_file_when_pruning_overtakes_repair) {
  for (EventNumber step_count = 0; step_count < 150; step_count += 5) {
    store_segment(1, step_count, step_count + 5);
    cluster.replace_disk(0);
    cluster.start_node(0);
    for (size_t step = 0; step < step_count; ++step) cluster.step();
    cluster.commit(LuminosityBlockPrune{1, 1, step_count + 5});
    ASSERT_TRUE(cluster.run_until([this] {
      EXPECT_THAT(cluster.get_status(0).lost_events, IsEmpty());
      return cluster.is_settled();
    }));
    EXPECT_THAT(cluster.read_published(0), IsEmpty()) << "step_count=" << step_count;
  }
}

TEST_F(RetentionTest, keep_summaries_of_runs_that_are_retired_before_they_are_summarized) {
  store_three_runs();
  retire_run(1);
  retire_run(2);
  for (uint16_t node = 0; node < kNodeCount; ++node) expect_only_summaries_of_retired_runs(node);
}

TEST_F(RetentionTest, rebuild_empty_and_old_disk_after_retirement) {
  cluster.kill_node(2);
  store_three_runs();
  store_segment(3, 0, 3);
  retire_run(1);
  retire_run(2);
  for (const uint16_t node : {0, 1}) expect_only_summaries_of_retired_runs(node);
  cluster.trim_log();
  cluster.replace_disk(0);
  for (const uint16_t node : {0, 2}) cluster.start_node(node);
  for (const uint16_t node : {0, 2}) expect_only_summaries_of_retired_runs(node);
}

TEST_F(RetentionTest, restart_without_reading_ledger_files_of_pruned_runs) {
  store_three_runs();
  for (const RunNumber run : {1, 2}) cluster.commit(RunPrune{run});
  expect_settled();
  cluster.kill_node(0);
  cluster.get_disk(0).inject_fault = [](std::string_view operation, const std::string& path) {
    const bool fails =
        operation == "read" && path.ends_with(".tvl") && path != get_ledger_file_path(4);
    return fails ? std::optional(std::errc::io_error) : std::nullopt;
  };
  cluster.start_node(0);
  expect_settled();
}

TEST_F(RetentionTest, settle_and_rebuild_disk_with_old_ledger_file_lost_on_every_node) {
  store_three_runs();
  store_segment(3, 0, 3);
  cluster.trim_log();
  for (uint16_t node = 0; node < kNodeCount; ++node) {
    cluster.kill_node(node);
    cluster.get_disk(node).remove_file(get_ledger_file_path(1));
    cluster.start_node(node);
  }
  expect_settled();
  EXPECT_EQ(cluster.get_status(1).lost_ledger_file_count, 1);

  cluster.replace_disk(0);
  cluster.start_node(0);
  expect_settled();
  EXPECT_EQ(cluster.read_published(0), cluster.get_placed(0));
  EXPECT_EQ(cluster.list_files(0, ".tvl"), cluster.list_files(1, ".tvl"));
}

TEST(RunArchiverTest, report_no_loss_while_a_peer_builds_the_summary) {
  StorageCluster cluster{2, {.memory = 64 << 10, .reserved_space = 1 << 20, .scrub_rate = 20000}};
  cluster.commit(RunStart{.run = 1, .source_count = 1});
  cluster.commit_empty_entries(2 * kLedgerFileEntries);
  cluster.commit(RunStateChange{1, RunState::kStopped});
  cluster.commit(RunStart{.run = 2});
  cluster.commit(RunPrune{1});
  cluster.commit(RunRetirement{1});
  ASSERT_TRUE(cluster.run_until([&] { return cluster.is_settled(); }));
  ASSERT_THAT(cluster.list_files(1, ".tvr"), IsEmpty());
  cluster.trim_log();
  cluster.replace_disk(0);
  cluster.start_node(0);
  for (int step = 0; step < 1000 && cluster.list_files(0, ".tvr").empty(); ++step) {
    cluster.run_for(100ms);
    ASSERT_EQ(cluster.get_status(0).lost_ledger_file_count, 0);
  }
  EXPECT_THAT(cluster.list_files(0, ".tvr"), SizeIs(1));
}

}  // namespace
}  // namespace talvik
