#include "config/preferred_filters.h"

#include <gtest/gtest.h>

#include <numeric>

#include "config/load.h"

namespace talvik {
namespace {

Config parse_farm(const std::vector<std::string>& overrides = {}) {
  return parse_config("cluster = {readouts = 400, filters = 580}\ntrigger.rate = '10kHz'",
                      "farm.toml", overrides);
}

std::vector<uint64_t> list_resident_sizes(const Config& config) {
  std::vector<uint64_t> sizes(config.cluster.filters);
  for (uint16_t filter = 0; filter < config.cluster.filters; ++filter)
    sizes[filter] = get_resident_memory(config, filter);
  return sizes;
}

TEST(PreferredFiltersTest, give_a_few_filters_memory_for_the_whole_load) {
  const auto is_large = [](uint64_t size) { return size > 200'000'000; };
  EXPECT_NEAR(std::ranges::count_if(list_resident_sizes(parse_farm()), is_large), 32, 2);
}

TEST(PreferredFiltersTest, apply_a_configured_size_to_every_filter) {
  EXPECT_EQ(list_resident_sizes(parse_farm({"filter.resident_memory=4096"})),
            std::vector<uint64_t>(580, 4096));
}

TEST(PreferredFiltersTest, keep_the_sum_within_the_limit_of_a_local_cluster) {
  constexpr uint64_t kLimit = 4'000'000'000;
  LocalDeployment deployment{.data_directory = "data", .total_resident_limit = kLimit};
  deployment.cluster_name = "farm";
  deployment.base_port = 20'000;
  const std::vector<uint64_t> sizes =
      list_resident_sizes(resolve_local_cluster(parse_farm(), deployment));
  EXPECT_LE(std::reduce(sizes.begin(), sizes.end()), kLimit);
  EXPECT_GT(std::ranges::max(sizes), 10 * std::ranges::min(sizes));
}

}  // namespace
}  // namespace talvik
