#include "roles/manager/retention_commands.h"

#include <gmock/gmock.h>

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
  std::string submit_command(Command::Kind kind, RunNumber run, BlockPrune blocks = {}) {
    const auto result =
        translate_retention_command({.kind = kind, .run = run, .pruned_blocks = blocks}, ledger_);
    if (const auto* reason = std::get_if<std::string>(&result)) return *reason;
    ledger_.apply_entry({.records = std::get<0>(result)}, {});
    return "";
  }

  LedgerState ledger_;
};

TEST_F(RetentionCommandsTest, prune_only_closed_luminosity_blocks) {
  EXPECT_EQ(submit_command(Command::kPruneBlocks, 3, {3, 1, 100}), "");
  EXPECT_THAT(submit_command(Command::kPruneBlocks, 3, {3, 1, 101}), HasSubstr("are closed"));
  EXPECT_THAT(submit_command(Command::kPruneBlocks, 3, {3, 2, 100}), HasSubstr("are closed"));
  EXPECT_THAT(submit_command(Command::kPruneBlocks, 4), HasSubstr("has not started"));
  EXPECT_THAT(submit_command(Command::kPrune, 3), HasSubstr("not a stopped run"));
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

}  // namespace
}  // namespace talvik
