// No command reports success for data that it has not seen.
#include "fixture.h"
#include "offline/scan/data_source.h"
#include "offline/transfer/run_copy.h"
#include "service/data/shift_queries.h"

namespace talvik {
namespace {

using testing::HasSubstr;

class MissingEvidenceTest : public RecordedRunTest {
 protected:
  nlohmann::json query_runs() const {
    RunIndexReader reader;
    return answer_shift_query(Ledger(open_data_directory(directory_)), reader, kRunsPath, {});
  }

  std::filesystem::path get_ledger_path(int node) const {
    return directory_ / fmt::format("storage-{}", node) / get_ledger_file_path(0);
  }
};

const auto kThrowsForDamage =
    testing::ThrowsMessage<std::runtime_error>(HasSubstr("000000000.tvl is damaged"));

TEST_F(MissingEvidenceTest, refuse_run_that_continues_behind_damage_in_last_ledger_file) {
  const uint64_t summary_offset = 20;
  run_.write_files(directory_);
  for (const uint64_t offset : {file_size(get_ledger_path(0)) / 2, summary_offset}) {
    run_.write_files(directory_);
    for (const int node : {0, 1}) flip_byte(get_ledger_path(node), offset);
    EXPECT_TRUE(RunReader(directory_, 1).get_info().stopped);
    flip_byte(get_ledger_path(2), offset);
    EXPECT_THAT([&] { RunReader(directory_, 1); }, kThrowsForDamage);
    EXPECT_THAT([&] { list_runs(directory_); }, kThrowsForDamage);
    EXPECT_THAT([&] { create_report(directory_, {.audit = false}); }, kThrowsForDamage);
    EXPECT_THAT(query_runs().value("errors", std::vector<std::string>()), match_error("damaged"));
    EXPECT_FALSE(audit_files()["ok"].get<bool>());
  }
}

TEST_F(MissingEvidenceTest, read_run_that_stopped_before_damage_in_last_ledger_file) {
  run_.write_files(directory_);
  const uint64_t offset = file_size(get_ledger_path(0)) + 20;
  run_.append_entry(RunStart{.run = 2});
  run_.append_entry(RunStateChange{2, RunState::kStopped});
  run_.write_files(directory_);
  for (const int node : {0, 1, 2}) flip_byte(get_ledger_path(node), offset);
  EXPECT_EQ(read_event_numbers(*RunReader(directory_, 1).open_events()), list_kept_events());
  EXPECT_THAT([&] { RunReader(directory_, 2); }, kThrowsForDamage);
  EXPECT_EQ(query_runs()["runs"].size(), 1);
  EXPECT_EQ(query_runs()["errors"].size(), 1);
}

TEST_F(MissingEvidenceTest, take_torn_write_for_end_of_ledger) {
  run_.write_files(directory_);
  for (const int node : {0, 1, 2})
    resize_file(get_ledger_path(node), file_size(get_ledger_path(node)) - 3);
  EXPECT_FALSE(RunReader(directory_, 1).get_info().stopped);
}

TEST_F(MissingEvidenceTest, list_dead_time_of_undecided_luminosity_blocks) {
  run_.entries.clear();
  run_.batches.clear();
  run_.append_entry(RunStart{.run = 1});
  const auto add_progress = [&](uint32_t block, Duration length, Duration dead_time) {
    TriggerProgress progress{.run = 1,
                             .interval = {block, block * 1s, block * 1s + length},
                             .ends_luminosity_block = length == 1s};
    progress.interval.vetoed_count = dead_time / 1ms;
    progress.interval.dead_times = {{.duration = dead_time}};
    run_.append_entry(progress);
    return progress.interval;
  };
  run_.append_entry(LuminosityBlock{1, add_progress(0, 1s, 0s)});
  add_progress(1, 700ms, 200ms);
  add_progress(1, 1s, 500ms);
  add_progress(2, 500ms, 500ms);
  run_.write_files(directory_);
  const nlohmann::json run = query_runs()["runs"][0];
  EXPECT_EQ(run["duration_s"], 2.5);
  EXPECT_EQ(run["vetoed"], 1000);
  EXPECT_DOUBLE_EQ(run["dead_time_fraction"], 0.4);
}

TEST_F(MissingEvidenceTest, fail_the_audit_if_the_archives_lack_the_last_run) {
  run_.write_files(directory_);
  DataSource source = open_local_source(directory_);
  source.last_run = 2;
  const std::vector<std::string> errors = create_report(source, {})["audit"]["errors"];
  EXPECT_THAT(errors, match_error("the outcome log has run=2"));
  EXPECT_TRUE(create_report(source, {.runs = {1}})["audit"]["ok"].get<bool>());
}

TEST_F(MissingEvidenceTest, refuse_the_copy_of_another_history_of_the_run) {
  run_.write_files(directory_);
  copy_and_audit_run(open_data_directory(directory_), 1, root_ / "copy");
  RunShape shape = create_shape();
  shape.luminosity_block_size = 90;
  RecordedRun(shape).write_files(directory_);
  EXPECT_THAT([&] { copy_and_audit_run(open_data_directory(directory_), 1, root_ / "copy"); },
              testing::ThrowsMessage<InputError>(testing::HasSubstr("other luminosity blocks")));
}

}  // namespace
}  // namespace talvik
