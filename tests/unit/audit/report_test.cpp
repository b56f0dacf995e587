#include <fmt/core.h>

#include "base/latency_histogram.h"
#include "base/random.h"
#include "fixture.h"
#include "offline/audit/outcome_csv.h"

namespace talvik {
namespace {

using nlohmann::json;
using testing::EndsWith;
using testing::HasSubstr;

class ReportTest : public RecordedRunTest {
 protected:
  json write_and_report() const {
    run_.write_files(directory_);
    return create_report(directory_, {});
  }

  /// Element i + 1 is the row of event i of the run.
  std::vector<std::string> write_and_list_rows() const {
    run_.write_files(directory_);
    return capture_lines([&](std::FILE* output) {
      EXPECT_EQ(write_outcome_csv(open_data_directory(directory_), 1, output).count, 0);
    });
  }
};

TEST_F(ReportTest, name_the_latency_limit_of_the_run) {
  run_ = RecordedRun(create_shape("[manager]\nlatency_limit = \"5s\""));
  EXPECT_THAT(format_summary(write_and_report()), HasSubstr("0 over 5000 ms"));
}

TEST_F(ReportTest, give_no_latency_without_an_event) {
  run_ = RecordedRun({.scenario = "selection.accept_fraction = 0", .event_count = 100});
  const json report = write_and_report();
  EXPECT_GT(report["latency_ms"]["max"], 0);
  EXPECT_EQ(report["accepted_latency_ms"]["max"], json());
  EXPECT_EQ(report["runs"][0]["luminosity_blocks"][1]["latency_ms"]["max"], json());
}

TEST(LatencyHistogramTest, never_understate_quantile) {
  Random random(7);
  for (const double mean_seconds : {1e-5, 0.25, 1000.0}) {
    std::vector<Duration> samples(2000);
    std::array<LatencyHistogram, 2> halves;
    for (size_t index = 0; index < samples.size(); ++index) {
      samples[index] = from_seconds(random.draw_exponential(mean_seconds));
      halves[index % 2].add_sample(samples[index]);
    }
    halves[0].add_samples(halves[1]);
    std::ranges::sort(samples);
    for (uint32_t per_mille = 1; per_mille <= 1000; ++per_mille) {
      const Duration exact = samples[2 * per_mille - 1];
      ASSERT_GE(halves[0].get_quantile(per_mille), exact);
      ASSERT_LE(halves[0].get_quantile(per_mille), exact + exact / 1000 + 1us);
    }
    EXPECT_EQ(halves[0].get_quantile(1000), samples.back());
  }
}

TEST_F(ReportTest, count_totals_and_luminosity_blocks) {
  run_.find_outcome(kFirstEvent).assignment_count = 2;
  const json report = write_and_report();
  EXPECT_EQ(report["triggered"], 400);
  EXPECT_EQ(report["vetoed"], 41);
  EXPECT_EQ(report["offered"], 441);
  EXPECT_EQ(report["accepted"], list_kept_events().size());
  EXPECT_EQ(report["rejected"], 400 - list_kept_events().size());
  EXPECT_EQ(report["reassigned"], 8);
  EXPECT_DOUBLE_EQ(report["duration_s"], 0.41);
  EXPECT_DOUBLE_EQ(report["dead_time_fraction"], 0.01);
  EXPECT_DOUBLE_EQ(report["dead_time_by_cause"]["readout:2"], 0.0041);
  const json& blocks = report["runs"][0]["luminosity_blocks"];
  ASSERT_EQ(blocks.size(), 5);
  // Events 96 to 103 are one outcome in two luminosity blocks.
  EXPECT_EQ(blocks[0]["accepted"].get<int>() + blocks[0]["rejected"].get<int>(), 100);
  EXPECT_EQ(blocks[4]["triggered"], 0);
  EXPECT_EQ(blocks[4]["vetoed"], 1);
  EXPECT_THAT(format_summary(report), HasSubstr("441 offered = 400 triggered + 41 vetoed"));
  EXPECT_DOUBLE_EQ(report["recorded_fraction"], 400.0 / 441);
  EXPECT_THAT(format_summary(report),
              HasSubstr("90.703% of the offered triggers; not recorded: readout 9.297%"));
  EXPECT_THAT(format_summary(report), EndsWith("clean\n"));
}

TEST_F(ReportTest, exclude_bytes_committed_after_trigger_ended) {
  // The trigger ends at 410 ms, and the last two blocks commit at 412 and 420 ms.
  EXPECT_DOUBLE_EQ(write_and_report()["built_gb_per_s"], 384 * 1600 / 1e9 / 0.41);
}

TEST_F(ReportTest, measure_latency_from_scheduled_time_to_commit) {
  // The events of each block of 8 then wait 246 to 253 ms.
  RunShape shape = create_shape();
  shape.commit_delay = 245ms;
  shape.event_count = 2000;
  run_ = RecordedRun(shape);
  const json report = write_and_report();
  EXPECT_NEAR(report["latency_ms"]["p50"], 249.1, 0.1);
  EXPECT_EQ(report["latency_ms"]["p999"], 253);
  EXPECT_EQ(report["late"], 3 * 2000 / 8);
  EXPECT_EQ(report["runs"][0]["luminosity_blocks"][7]["latency_ms"]["max"], 253);
  const json& series = report["series"];
  ASSERT_EQ(series.size(), 3);
  EXPECT_EQ(series[0]["triggered"], 1000);
  EXPECT_EQ(series[0]["committed_events"], 752);
  EXPECT_EQ(series[1]["latency_ms"]["max"], 253);
  EXPECT_NEAR(series[1]["dead_time_fraction"], 0.01, 1e-9);
}

TEST_F(ReportTest, count_unknown_latency_as_late) {
  run_.entries.back().previous_commit_time.reset();
  const json report = write_and_report();
  EXPECT_EQ(report["unknown_latency"], 8);
  EXPECT_EQ(report["late"], 8);
  EXPECT_THAT(write_and_list_rows().back(), EndsWith(","));
}

TEST_F(ReportTest, keep_report_printable_with_invalid_utf8) {
  run_.append_entry(OperatorAction{.run = 1, .comment = "\xff"});
  EXPECT_EQ(write_and_report()["runs"][0]["operator_actions"][0]["comment"].dump(), "\"\uFFFD\"");
}

TEST_F(ReportTest, write_one_row_per_event) {
  run_ = RecordedRun(create_shape(R"(throw_events = [5000000001]
[[fault]]
action = "drop_fragments"
target = "readout:2-3"
at = "2ms"
for = "1ms")"));
  std::swap(run_.find_outcome(kFirstEvent + 8), run_.find_outcome(kFirstEvent + 40));
  ASSERT_EQ(relocate_batch(run_.batches[0]).new_node, 0);
  const std::vector<std::string> rows = write_and_list_rows();
  ASSERT_EQ(rows.size(), kEventCount + 1);
  EXPECT_EQ(rows[0], "event,outcome,missing_sources,storage_nodes,flags,latency_us");
  EXPECT_EQ(rows[2], "5000000001,accepted,,0 1,selection_error,27000");
  EXPECT_EQ(rows[3], "5000000002,incomplete,2 3,0 1,,26000");
  const std::vector<EventNumber> kept = list_kept_events();
  for (uint64_t index = 0; index < kEventCount; ++index) {
    const EventNumber event = kFirstEvent + index;
    EXPECT_EQ(rows[index + 1].starts_with(fmt::format("{},rejected,,,,", event)),
              !std::ranges::binary_search(kept, event));
  }
}

TEST_F(ReportTest, flag_latency_bound_after_failover) {
  for (size_t index = 2; index < run_.entries.size(); ++index) run_.entries[index].epoch = 2;
  run_.entries[4].previous_commit_time.reset();
  const std::vector<std::string> rows = write_and_list_rows();
  EXPECT_THAT(rows[1], EndsWith(",latency_bound,28000"));
  EXPECT_THAT(rows[9], EndsWith(",,28000"));
  EXPECT_THAT(rows[17], EndsWith(",latency_bound,36000"));
}

}  // namespace
}  // namespace talvik
