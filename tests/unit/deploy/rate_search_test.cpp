#include "testbed/bench/rate_search.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

namespace talvik {
namespace {

using nlohmann::json;
using testing::ElementsAre;
using testing::HasSubstr;

struct SearchResult {
  double rate = 0;
  int probe_count = 0;
};

SearchResult search_model(double start_rate, double rated_rate, double peak_rate) {
  RateSearch search(start_rate, 0.05);
  int probe_count = 0;
  for (; const std::optional<double> rate = search.get_next_rate(); ++probe_count) {
    search.record_probe(*rate <= rated_rate, std::min(*rate, peak_rate));
  }
  return {search.get_passed_rate(), probe_count};
}

/// Returns the report of a 10 s run at 1 kHz and 1 GB/s.
json create_run_report(double occupancy_growth_per_second) {
  json report = {{"duration_s", 10}, {"dead_time_fraction", 0.001}, {"triggered", 10000},
                 {"incomplete", 0},  {"built_gb_per_s", 1},         {"late", 10},
                 {"accepted", 3000}, {"accepted_late", 3},          {"audit", {{"ok", true}}}};
  for (int second = 0; second < 10; ++second) {
    report["samples"].push_back({{"state", "running"},
                                 {"time_s", second},
                                 {"decided", 1000 * second},
                                 {"readout_bytes", 50e6 + occupancy_growth_per_second * second}});
  }
  return report;
}

TEST(RateSearch, FindsRateWithinPrecisionFromAnyStart) {
  for (const double start_rate : {10.0, 5e3, 22e3, 24e3, 1e6}) {
    // The overload throughput may be far above the rated rate, or collapse below it.
    for (const double peak_rate : {8e3, 23e3, 26e3, 200e3}) {
      const SearchResult result = search_model(start_rate, 23e3, peak_rate);
      EXPECT_LE(result.rate, 23e3);
      EXPECT_GE(result.rate * 1.05, 23e3);
      EXPECT_LE(result.probe_count, 15);
    }
  }
}

TEST(RateSearch, NeedsFewProbesAfterOverloadProbe) {
  EXPECT_LE(search_model(100e3, 23e3, 26e3).probe_count, 4);
}

TEST(RateSearch, EndsIfEveryProbeFailsOrPasses) {
  EXPECT_EQ(search_model(5e3, 0, 1e3).rate, 0);
  EXPECT_GT(search_model(5e3, 1e12, 1e12).rate, 1e6);
}

TEST(RatedRateCriteria, AcceptRunAtEachLimit) {
  EXPECT_THAT(find_missed_criteria(create_run_report(0), {}), ElementsAre());
  EXPECT_DOUBLE_EQ(measure_throughput(create_run_report(0)), 1000);
}

TEST(RatedRateCriteria, NameEachMiss) {
  for (const auto& [pointer, value, text] : std::vector<std::tuple<std::string, json, std::string>>{
           {"/dead_time_fraction", 0.0011, "dead_time_fraction"},
           {"/incomplete", 1, "incomplete"},
           {"/late", 11, "late=11 of 10000"},
           {"/accepted_late", 4, "accepted_late=4 of 3000"},
           {"/triggered", 0, "no event"},
           {"/audit/ok", false, "audit"}}) {
    json report = create_run_report(0);
    report["late"] = 0;
    report[json::json_pointer(pointer)] = value;
    EXPECT_THAT(find_missed_criteria(report, {}), ElementsAre(HasSubstr(text)));
  }
  EXPECT_THAT(find_missed_criteria(create_run_report(10e6), {}),
              ElementsAre(HasSubstr("occupancy")));
}

TEST(RatedRateCriteria, PoolAcceptedEventsOfRunsWithFewOfThem) {
  std::vector<json> runs(3, create_run_report(0));
  for (json& run : runs) run.update({{"accepted", 700}, {"accepted_late", 0}});
  runs[0]["accepted_late"] = 2;
  EXPECT_THAT(find_missed_criteria(runs[0], runs), ElementsAre());
  runs[1]["accepted_late"] = 1;
  EXPECT_THAT(find_missed_criteria(runs[2], runs),
              ElementsAre("accepted_late=3 of 2100 accepted (pooled)"));
  runs[2].update({{"accepted", 3000}, {"accepted_late", 3}});
  EXPECT_THAT(find_missed_criteria(runs[2], runs), ElementsAre());
}

}  // namespace
}  // namespace talvik
