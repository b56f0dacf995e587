#include "deploy/host_scheduling.h"

#include <gtest/gtest.h>

#include <numeric>

#include "config/load.h"
#include "config/membership.h"

namespace talvik {
namespace {

const NodeId kReadout{Role::kReadout, 4};
const NodeId kFilter{Role::kFilter, 2};

Config create_large_cluster(const std::string& setting = "seed=1") {
  return parse_config("cluster = {readouts = 200, filters = 3}", "test", {setting});
}

ProcessScheduling get_scheduling(const Config& config, NodeId node) {
  return HostScheduling(config, list_nodes(config), {2, 5, 7}).get_scheduling(node);
}

TEST(HostScheduling, pin_readouts_and_filters_that_fill_the_host) {
  const Config config = create_large_cluster();
  EXPECT_EQ(get_scheduling(config, kReadout), (ProcessScheduling{5, true, 5}));
  EXPECT_EQ(get_scheduling(config, kFilter), (ProcessScheduling{1, true, 7}));
  EXPECT_EQ(get_scheduling(config, kTriggerId), ProcessScheduling{});
}

TEST(HostScheduling, pin_fewer_readouts_to_the_core_of_a_large_source) {
  const Config config =
      create_large_cluster(R"(fragments.group=[{sources = "4", mean_size = "250kB"}])");
  const HostScheduling host(config, list_nodes(config), {2, 5, 7});
  std::map<int, int> readout_counts;
  for (SourceId source = 0; source < 200; ++source)
    ++readout_counts[host.get_scheduling({Role::kReadout, source}).core.value()];
  EXPECT_EQ(host.get_scheduling(kReadout).core, 2);
  EXPECT_LT(readout_counts[2], readout_counts[5] * 2 / 3);
  EXPECT_NEAR(readout_counts[5], readout_counts[7], 1);
}

TEST(HostScheduling, pin_no_node_if_most_cores_have_no_filter) {
  const Config config = create_large_cluster("cluster.filters=1");
  EXPECT_FALSE(get_scheduling(config, kReadout).core);
  EXPECT_FALSE(get_scheduling(config, {Role::kFilter, 0}).core);
}

TEST(HostScheduling, leave_filter_with_many_slots_unpinned) {
  EXPECT_EQ(get_scheduling(create_large_cluster("selection.slots=8"), kFilter),
            (ProcessScheduling{5, true}));
}

TEST(HostScheduling, weigh_few_readouts_above_many_filters) {
  const Config config = parse_config("cluster = {readouts = 5, filters = 50}", "test", {});
  EXPECT_EQ(get_scheduling(config, kReadout).nice_increment, 0);
  EXPECT_EQ(get_scheduling(config, kFilter).nice_increment, 10);
}

TEST(HostScheduling, pin_hundreds_of_filters_in_consecutive_groups) {
  const auto get_core = [](const std::string& setting, NodeId node) {
    const Config config = parse_config(
        "cluster = {readouts = 2, filters = 150}\nselection = {slots = 8}", "test", {setting});
    std::vector<int> cores(16);
    std::iota(cores.begin(), cores.end(), 10);
    return HostScheduling(config, list_nodes(config), cores).get_scheduling(node).core;
  };
  for (uint16_t filter = 0; filter < 160; ++filter)  // The last ten are added by a reload.
    EXPECT_EQ(get_core("seed=1", {Role::kFilter, filter}), 11 + filter % 150 / 10);
  EXPECT_FALSE(get_core("seed=1", {Role::kReadout, 0}));
  for (const char* setting : {"cluster.filters=127", "cluster.readouts=19", "selection.slots=1",
                              "filter.pin_to_core=false"})
    EXPECT_FALSE(get_core(setting, kFilter)) << setting;
}

TEST(HostScheduling, prefer_keys_to_defaults) {
  EXPECT_FALSE(get_scheduling(create_large_cluster("readout.pin_to_core=false"), kReadout).core);
  EXPECT_EQ(get_scheduling(create_large_cluster("filter.nice=9"), kFilter).nice_increment, 9);
}

TEST(HostScheduling, count_only_the_nodes_of_this_host) {
  const HostScheduling host(create_large_cluster(), {kReadout}, {0, 1, 2});
  EXPECT_EQ(host.get_scheduling(kReadout), (ProcessScheduling{5, false}));
}

}  // namespace
}  // namespace talvik
