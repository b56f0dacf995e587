#include "roles/manager/storage/retention_commands.h"

#include <gmock/gmock.h>

#include "service/control/backlog_clock.h"

namespace talvik {
namespace {

using testing::HasSubstr;

class RetentionCommandsTest : public testing::Test {
 protected:
  RetentionCommandsTest() {
    ledger_.apply_entry({.records = {RunStart{.run = 3}, LuminosityBlock{3, {.end_event = 100}}}},
                        {});
  }

  /// Applies the command's records and returns "", or returns the reason for its refusal.
  std::string submit_command(const Command& command) {
    const auto result = translate_retention_command(command, ledger_);
    if (const auto* reason = std::get_if<std::string>(&result)) return *reason;
    ledger_.apply_entry({.records = std::get<0>(result)}, {});
    return "";
  }

  std::string submit_command(Command::Kind kind, RunNumber run, LuminosityBlockPrune blocks = {}) {
    return submit_command(
        {.kind = kind,
         .run = run,
         .force = true,
         .pruned_blocks = blocks,
         .recorded_blocks = {.block_count = 1, .end_event = 100, .prunable_end = 96}});
  }

  LedgerState ledger_;
};

TEST_F(RetentionCommandsTest, prune_only_closed_luminosity_blocks) {
  EXPECT_EQ(submit_command(Command::kPruneBlocks, 3, {3, 1, 100}), "");
  EXPECT_THAT(submit_command(Command::kPruneBlocks, 3, {3, 1, 101}), HasSubstr("is beyond"));
  EXPECT_THAT(submit_command(Command::kPruneBlocks, 1, {1, 1, 101}), HasSubstr("is beyond"));
  EXPECT_EQ(get_block_prune(ledger_.block_prunes, 3).end_event, 96);
  EXPECT_THAT(submit_command(Command::kPruneBlocks, 3, {3, 2, 100}), HasSubstr("are closed"));
  EXPECT_THAT(submit_command(Command::kPruneBlocks, 4), HasSubstr("has not started"));
  EXPECT_THAT(submit_command(Command::kPrune, 3), HasSubstr("not a stopped run"));
}

TEST_F(RetentionCommandsTest, refuse_receipt_that_differs_from_the_recorded_blocks) {
  ASSERT_EQ(submit_command({.kind = Command::kAddDestination, .destination = {7, {"/a"}}}), "");
  const auto submit_receipt = [this](Command::Kind kind, std::optional<DeletionReceipt> receipt) {
    return submit_command({.kind = kind,
                           .run = 1,
                           .pruned_blocks = {1, 3, 100},
                           .receipt = std::move(receipt),
                           .recorded_blocks = {"id", 5, 1, 20, 100, 100}});
  };
  EXPECT_THAT(submit_receipt(Command::kPrune, {}), HasSubstr("no receipt"));
  EXPECT_THAT(submit_receipt(Command::kPruneBlocks, {}), HasSubstr("no receipt"));
  const std::vector<std::pair<DeletionReceipt, std::string>> defects = {
      {{1, "other", {7}, 1, 3, 20}, "run_id=other"},
      {{1, "id", {}, 1, 3, 20}, "no destination"},
      {{1, "id", {7, 8}, 1, 3, 20}, "not in the ledger"},
      {{1, "id", {7}, 2, 3, 20}, "expected 1 and 3"},
      {{1, "id", {7}, 1, 2, 20}, "expected 1 and 3"},
      {{1, "id", {7}, 1, 3, 19}, "20 kept events"}};
  for (const auto& [receipt, expected] : defects) {
    EXPECT_THAT(submit_receipt(Command::kPruneBlocks, receipt), HasSubstr(expected));
  }
  EXPECT_EQ(submit_receipt(Command::kPruneBlocks, {{1, "id", {7}, 1, 3, 20}}), "");
  EXPECT_THAT(submit_receipt(Command::kPrune, {{1, "id", {7}, 5, 5, 20}}),
              HasSubstr("expected 3 and 5"));
  EXPECT_EQ(submit_receipt(Command::kPrune, {{1, "id", {7}, 3, 5, 20}}), "");
}

TEST_F(RetentionCommandsTest, give_a_path_to_another_destination_only_with_force) {
  Command command{.kind = Command::kAddDestination, .destination = {7, {"/a"}}};
  EXPECT_EQ(submit_command(command), "");
  command.destination.id = 8;
  EXPECT_THAT(submit_command(command), HasSubstr("is mounted"));
  command.force = true;
  EXPECT_EQ(submit_command(command), "");
  EXPECT_EQ(ledger_.destinations.find_by_path("/a")->id, 8);
}

TEST(TransferBacklogTest, keep_size_and_age_of_a_long_backlog_in_bounded_space) {
  TransferBacklog backlog;
  for (uint32_t block = 0; block < 2000; ++block) {
    backlog.open_bytes = 1;
    backlog.add_block(1, block, block);
  }
  EXPECT_LE(backlog.spans.size(), 128);
  backlog.remove_blocks(1, 1000);
  uint64_t size_bytes = 0;
  for (const TransferBacklog::Span& span : backlog.spans) size_bytes += span.size_bytes;
  EXPECT_THAT(size_bytes, testing::AllOf(testing::Ge(1000), testing::Le(1040)));
  EXPECT_EQ(backlog.spans.front().unix_time_ns, 2000 - size_bytes);
}

TEST_F(RetentionCommandsTest, retire_only_pruned_runs_in_order_and_never_the_last) {
  ledger_.apply_entry({.records = {RunStateChange{3, RunState::kStopped}}}, {});
  EXPECT_EQ(submit_command(Command::kRetireRun, 1), "it is not pruned");
  for (const RunNumber run : {1, 2, 3}) EXPECT_EQ(submit_command(Command::kPrune, run), "");
  EXPECT_EQ(submit_command(Command::kRetireRun, 2), "run 1 is not retired");
  for (const RunNumber run : {1, 2, 1}) EXPECT_EQ(submit_command(Command::kRetireRun, run), "");
  EXPECT_EQ(submit_command(Command::kRetireRun, 3), "it is the last run");
  EXPECT_EQ(ledger_.last_retired_run, 2);
}

// `restore-log` replays only the entries after it.
TEST(RunCheckpoint, keep_results_of_recent_requests) {
  LedgerState ledger;
  ledger.recent_requests = {{4711, 1, 62}};
  const LedgerState restored = decode_checkpoint(create_run_checkpoint(ledger).state).value();
  EXPECT_EQ(encode(restored.recent_requests), encode(ledger.recent_requests));
}

TEST(BacklogClockTest, date_backlog_by_its_blocks_and_the_monotonic_clock) {
  ClusterStatus status{.active = true, .epoch = 1, .run = 1};
  status.transfer = {.run = 1, .start_unix_time = 100h, .spans = {{1, 1, Duration(100h).count()}}};
  BacklogClock clock;
  EXPECT_EQ(clock.measure_age(status, Time(1h)), 0s);
  EXPECT_EQ(clock.measure_age(status, Time(1h + 20s)), 20s);
  // A new manager knows only that the last block has ended.
  status.transfer.spans.push_back({1, 2, Duration(100h + 60s).count()});
  EXPECT_EQ(BacklogClock().measure_age(status, Time(1h)), 60s);
}

TEST(BacklogClockTest, keep_age_through_failover) {
  constexpr Duration kUnixTime = 500'000h;
  const ClusterStatus idle{.active = true, .epoch = 1, .run = 1};
  ClusterStatus status = idle;
  status.transfer = {.run = 1, .start_unix_time = kUnixTime, .spans = {{1, 1, kUnixTime.count()}}};
  ClusterStatus next_status = status;
  ++next_status.epoch;
  BacklogClock active;
  const auto measure_after_failover = [&](Time copy_time) {
    BacklogClock standby;
    const Bytes readings = encode(active.share_readings(copy_time).value());
    standby.inherit_readings(decode<std::vector<RunClockReading>>(readings).value(), Time(7h));
    return standby.measure_age(next_status, Time(7h + 2s));
  };
  active.measure_age(idle, Time(1h));
  EXPECT_LE(measure_after_failover(Time(1h)), 2s);
  active.measure_age(status, Time(1h));
  EXPECT_EQ(measure_after_failover(Time(1h + 20s)), 22s);
}

}  // namespace
}  // namespace talvik
