#include <gtest/gtest.h>

#include "ledger/ledger_state.h"
#include "ledger/run_summary_file.h"

namespace talvik {
namespace {

TEST(TriggerDetails, keep_the_vetoes_of_each_block_in_the_run_summary) {
  LedgerEntry entry{.records = {RunStart{.run = 1}}};
  for (const uint32_t block : {0, 1, 2}) {
    entry.records.emplace_back(
        TriggerProgress{.run = 1,
                        .interval = {block},
                        .uncertainty = {.vetoed_count = block == 2 ? 7U : 0U},
                        .ends_luminosity_block = true,
                        .corrections = {.paused_vetoed_count = block == 2 ? 30U : 10U,
                                        .start_delay = 4s,
                                        .start_paused_time = 2s,
                                        .type_dead_times = {{4, block == 2 ? 3s : 1s}}}});
  }
  LedgerIndexBuilder builder;
  builder.add_entry(decode<LedgerEntry>(encode(entry)).value(), {1});
  const Bytes summary = encode_run_summary(builder.get_index().get_run(1));
  const TriggerDetails details = parse_run_summary(summary, 1).value().trigger_details;
  EXPECT_EQ(
      encode(details),
      encode(TriggerDetails{4s, {{0, 10, 0, {{4, 1s}}}, {2, 20, 7, {{4, 2s}}}}, 2s, {{4, 3s}}}));
  // The audit of a running cluster receives the index in this form.
  const LedgerIndex received = decode<LedgerIndex>(encode(builder.get_index())).value();
  EXPECT_TRUE(is_summary_of(summary, received.get_run(1)));
}

TEST(TriggerDetails, keep_the_latest_corrections_if_an_earlier_block_is_repeated) {
  LedgerEntry entry{.records = {RunStart{.run = 1}}};
  for (const uint32_t block : {0, 1, 0}) {
    entry.records.emplace_back(TriggerProgress{.run = 1,
                                               .interval = {block},
                                               .ends_luminosity_block = true,
                                               .corrections = {.uncounted_time = 1s * block}});
  }
  LedgerIndexBuilder builder;
  builder.add_entry(entry, {1});
  EXPECT_EQ(builder.get_index().get_run(1).trigger_details.uncounted_time, 1s);
}

TEST(TriggerDetails, change_only_the_checksum_of_a_repeated_block) {
  LedgerEntry entry{.records = {RunStart{.run = 1}}};
  LedgerEntry revocation;
  for (const uint32_t block : {0, 1, 2}) {
    TriggerProgress progress{.run = 1,
                             .interval = {block},
                             .uncertainty = {.vetoed_count = block == 0 ? 7U : 0U},
                             .ends_luminosity_block = true,
                             .corrections = {.type_dead_times = {{4, block == 0 ? 1s : 3s}}},
                             .checksum = 10 + block};
    entry.records.emplace_back(progress);
    progress.checksum = 99;
    revocation.records.emplace_back(progress);
  }
  LedgerIndexBuilder builder;
  LedgerState ledger;
  builder.add_entry(entry, {1});
  ledger.apply_entry(entry, {1});
  TriggerDetails expected_details = builder.get_index().get_run(1).trigger_details;
  expected_details.checksums = {99, 99, 99};
  PendingLuminosityBlocks expected_blocks = ledger.pending_blocks;
  for (TriggerProgress& block : expected_blocks.closed) block.checksum = 99;

  builder.add_entry(revocation, {2});
  ledger.apply_entry(revocation, {2});
  EXPECT_EQ(encode(builder.get_index().get_run(1).trigger_details), encode(expected_details));
  EXPECT_EQ(encode(ledger.pending_blocks), encode(expected_blocks));
}

TEST(StateChanges, begin_the_pause_of_an_earlier_release_at_the_last_progress) {
  LedgerState ledger;
  ledger.apply_entry({.version = 4,
                      .records = {RunStart{.run = 1}, TriggerProgress{1, {.end_time = 5s}},
                                  RunStateChange{1, RunState::kPaused}}},
                     {1});
  ASSERT_EQ(ledger.state_changes.size(), 1);
  EXPECT_EQ(ledger.state_changes[0].run_time, 5s);
}

}  // namespace
}  // namespace talvik
