#include <fmt/core.h>
#include <gtest/gtest.h>

#include "config/load.h"
#include "config/membership.h"

namespace talvik {
namespace {

Config parse_farm(int filter_count, std::string_view further_keys = "") {
  return parse_config(fmt::format(R"(
      [cluster]
      filters = {}
      {}
      [[host]]
      address = "127.0.0.2"
      nodes = ["trigger", "manager", "etcd", "readout", "storage:0", "filter:0-24"]
      [[host]]
      address = "127.0.0.3"
      nodes = ["storage:1", "filter:25-{}"])",
                                  filter_count, further_keys, filter_count - 1));
}

TEST(Aggregators, give_only_a_large_farm_equal_groups_by_default) {
  EXPECT_EQ(parse_farm(999).cluster.aggregators, 0);
  const Config config = parse_farm(1500);
  std::vector<int> group_sizes(config.cluster.aggregators);
  for (uint16_t filter = 0; filter < 1500; ++filter) {
    ++group_sizes.at(get_aggregator(config.cluster, filter).index);
  }
  EXPECT_EQ(group_sizes, std::vector(20, 75));
}

TEST(Aggregators, run_unlisted_aggregator_on_the_host_of_its_first_filter) {
  const Config config = parse_farm(1500);
  EXPECT_EQ(config.nodes.at({Role::kAggregator, 0}).endpoint.host, "127.0.0.2");
  EXPECT_EQ(format_node_selector(config.hosts[0].nodes.back()), "aggregator:0");
  const NodeConfig& second = config.nodes.at({Role::kAggregator, 1});
  EXPECT_EQ(second.endpoint.host, "127.0.0.3");
  EXPECT_EQ(second.endpoint.port, 21002);
  EXPECT_EQ(second.data_directory, "/var/lib/talvik/aggregator-1");
}

TEST(Aggregators, add_filters_by_reload_unless_that_adds_aggregators) {
  EXPECT_NO_THROW(check_membership_change(parse_farm(1000), parse_farm(1500)));
  EXPECT_THROW(check_membership_change(parse_farm(999), parse_farm(1500)), InputError);
  const Config without_aggregators = parse_farm(1500, "aggregators = 0");
  EXPECT_NO_THROW(check_membership_change(parse_farm(999), without_aggregators));
  EXPECT_EQ(find_changed_setting(parse_farm(999), without_aggregators), std::nullopt);
}

}  // namespace
}  // namespace talvik
