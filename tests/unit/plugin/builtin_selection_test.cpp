#include <fmt/core.h>
#include <gmock/gmock.h>

#include <numeric>

#include "base/random.h"
#include "base/system.h"
#include "calorimeter_model.h"
#include "calorimeter_trigger.h"
#include "config/load.h"
#include "plugin/selection/library_store.h"
#include "plugin/selection/menu_setup.h"
#include "plugin/selection/selector.h"
#include "plugin/synthetic_oracle.h"

namespace talvik {
namespace {

/// Generates and selects the events of a scenario. Event i is triggered at i milliseconds.
class OfflineRun {
 public:
  explicit OfflineRun(const std::string& scenario, bool is_offline = true)
      : config_(parse_config(scenario)),
        oracle_(config_),
        selector_(
            SelectionPlugin(get_selection_library_path({})),
            {make_menu_request(config_).code.parameters, config_.cluster.readouts, 0, is_offline}),
        fragments_(config_.cluster.readouts) {}

  talvik_event build_event(EventNumber event) {
    const talvik_trigger trigger{event, static_cast<int64_t>(event) * 1'000'000, 1};
    for (SourceId source = 0; source < config_.cluster.readouts; ++source) {
      const FragmentHeader& header = oracle_.generate_fragment(source, trigger);
      fragments_[source] = {&header + 1, header.payload_size};
    }
    return {event, trigger.time_ns, trigger.run, config_.cluster.readouts, fragments_.data()};
  }
  Verdict select_event(const talvik_event& event) { return selector_.select_event(event); }
  bool is_accepted(EventNumber event) {
    return !select_event(build_event(event)).fired_paths.empty();
  }

 private:
  Config config_;
  SyntheticOracle oracle_;
  Selector selector_;
  std::vector<talvik_fragment> fragments_;
};

/// Allows four standard deviations of the binomial distribution.
void expect_fraction(size_t count, size_t total, double fraction) {
  const double expected = static_cast<double>(total) * fraction;
  EXPECT_NEAR(count, expected, 4 * std::sqrt(expected * (1 - fraction)));
}

TEST(BuiltinSelection, match_accept_fraction_for_any_topology) {
  constexpr size_t kEventCount = 20'000;
  for (const auto& [source_count, size] : {std::pair{1, 16}, {3, 2500}, {24, 4}, {100, 100}}) {
    for (const double fraction : {0.0, 0.002, 0.01, 0.3, 0.9, 1.0}) {
      const std::string scenario = fmt::format(
          "cluster.readouts = {}\nfragments.mean_size = '{}B'\nselection.accept_fraction = {:f}",
          source_count, size, fraction);
      SCOPED_TRACE(scenario);
      OfflineRun run(scenario);
      size_t accepted_count = 0;
      for (size_t event = 0; event < kEventCount; ++event) accepted_count += run.is_accepted(event);
      expect_fraction(accepted_count, kEventCount, fraction);
    }
  }
}

TEST(BuiltinSelection, match_accept_fraction_of_each_class) {
  OfflineRun run(R"(selection.accept_fraction = 0.05
    [fragments]
    mean_size = "100B"
    distribution = "fixed"
    class = [{name = "central", fraction = 0.25, size_multiplier = 3, accept_fraction = 0.6}])");
  std::map<uint32_t, std::pair<size_t, size_t>> counts_by_size;
  for (EventNumber number = 0; number < 20'000; ++number) {
    const talvik_event event = run.build_event(number);
    auto& [accepted_count, total] = counts_by_size[event.fragments[0].payload_size];
    accepted_count += get_path_mask(run.select_event(event).fired_paths) != 0 ? 1 : 0;
    ++total;
  }
  expect_fraction(counts_by_size[100].first, counts_by_size[100].second, 0.05);
  expect_fraction(counts_by_size[300].first, counts_by_size[300].second, 0.6);
}

TEST(BuiltinSelection, apply_periodic_override) {
  OfflineRun run(R"([selection]
    accept_fraction = 0.0
    override = [{at = "10ms", for = "2ms", every = "5ms", accept_fraction = 1.0}])");
  for (EventNumber event = 0; event < 30; ++event) {
    EXPECT_EQ(run.is_accepted(event), event >= 10 && event % 5 < 2) << "event=" << event;
  }
}

TEST(BuiltinSelection, ignore_event_number) {
  OfflineRun run("selection.accept_fraction = 0.5");
  for (EventNumber number = 0; number < 200; ++number) {
    talvik_event event = run.build_event(number);
    const uint64_t paths = get_path_mask(run.select_event(event).fired_paths);
    event.event = mix_bits(number);
    EXPECT_EQ(get_path_mask(run.select_event(event).fired_paths), paths);
  }
}

TEST(BuiltinSelection, report_configured_failures_offline) {
  OfflineRun run("selection = {throw_events = [1], crash_events = [2], hang_events = [3]}");
  for (EventNumber event = 0; event < 5; ++event) {
    EXPECT_EQ(run.select_event(run.build_event(event)).error, event >= 1 && event <= 3);
  }
}

TEST(BuiltinSelection, spend_at_least_the_extra_time) {
  for (const std::string keys :
       {"extra_time = '20ms', extra_time_mode = 'sleep'", "extra_time = '20ms'",
        "extra_time_per_mb = '2s'", "tail = [{fraction = 1.0, extra_time = '20ms'}]",
        "extra_time = '3600s', extra_time_max = '20ms'"}) {
    OfflineRun run("selection = {extra_time_distribution = 'fixed', " + keys + "}",
                   /*is_offline=*/false);
    const Time start = get_monotonic_time();
    run.is_accepted(0);
    EXPECT_GE(get_monotonic_time() - start, 20ms) << keys;
  }
}

TEST(CalorimeterTrigger, separate_clusters_from_noise) {
  const Bytes first{1, 64, 100, 2, 200};
  const Bytes second(100, 3);
  const Bytes third{70};
  const std::vector<talvik_fragment> fragments{
      {first.data(), 5}, {nullptr, 0}, {second.data(), 100}, {third.data(), 1}};
  const CalorimeterSummary summary = CalorimeterTrigger().summarize_event(fragments);
  EXPECT_THAT(summary.leading_cluster_energies, testing::ElementsAre(136, 36));
  EXPECT_EQ(summary.unclustered_energy, 303);
  EXPECT_EQ(summary.unclustered_cell_count, 102);
}

TEST(CellKernels, read_every_cell_and_no_other_in_every_variant) {
  for (const CellKernels& kernels : list_cell_kernels()) {
    for (uint32_t size = 0; size < 200; ++size) {
      for (uint32_t hit_index = 0; hit_index <= size; ++hit_index) {
        Bytes cells(size + 1, kNoiseMask);
        cells[hit_index] = kClusterThreshold;
        const std::vector<talvik_fragment> fragments(3, {cells.data(), size});
        std::vector<talvik_fragment> hits;
        ASSERT_EQ(kernels.sum_cells(fragments, hits),
                  3 * std::reduce(cells.begin(), cells.end() - 1, 0));
        ASSERT_EQ(hits.size(), hit_index < size ? 3 : 0) << kernels.name << " size=" << size;
      }
    }
  }
}

}  // namespace
}  // namespace talvik
