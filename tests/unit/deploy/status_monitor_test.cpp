#include "deploy/status_monitor.h"

#include <gtest/gtest.h>

namespace talvik {
namespace {

TEST(PollPlanTest, bound_the_sum_of_the_polls_of_all_hosts) {
  for (const size_t host_count : {2, 20, 188, 1900}) {
    Config config;
    config.hosts.resize(host_count);
    for (uint16_t index = 0; index < 1900; ++index) config.nodes[{Role::kFilter, index}] = {};
    const auto get_total_rate = [&](StatusDetail detail) {
      const PollPlan plan = create_host_poll_plan(config, {{Role::kFilter, 0}}, detail);
      return static_cast<double>(host_count) / to_seconds(plan.interval + plan.spread / 2);
    };
    EXPECT_LT(get_total_rate(StatusDetail::kSummary), 101) << host_count;
    EXPECT_LT(get_total_rate(StatusDetail::kStorage), 51) << host_count;
    EXPECT_LT(get_total_rate(StatusDetail::kNodes) * 1900, 40'001) << host_count;
  }
}

}  // namespace
}  // namespace talvik
