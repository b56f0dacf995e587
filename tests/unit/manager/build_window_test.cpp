#include "roles/manager/scheduling/build_window.h"

#include <gtest/gtest.h>

#include <functional>

namespace talvik {
namespace {

constexpr uint32_t kBlockEvents = 10;
constexpr double kBaseSeconds = 0.05;

/// A farm under a backlog, which keeps its window full.
class BuildWindowTest : public testing::Test {
 protected:
  /// `get_rate` maps the events in flight to the events built per second. Returns the mean rate.
  double run_farm(Duration duration, const std::function<double(double)>& get_rate) {
    double built_count = 0;
    for (const Time end_time = now + duration; now < end_time; built_count += kBlockEvents) {
      const auto block_count = 1 + static_cast<int64_t>(window.get_size() / kBlockEvents);
      const int64_t event_count = block_count * kBlockEvents;
      const Duration interval =
          from_seconds(kBlockEvents / get_rate(static_cast<double>(event_count)));
      window.add_build(kBlockEvents, block_count * interval, {block_count, event_count},
                       kBaseSeconds, now += interval);
    }
    return built_count / to_seconds(duration);
  }

  BuildWindow window{0.75};
  Time now;
};

TEST_F(BuildWindowTest, open_for_builds_that_are_slow_for_reasons_of_their_own) {
  const auto get_rate = [](double count) { return std::min(count / (6 * kBaseSeconds), 10'000.0); };
  run_farm(2s, [](double count) { return std::min(count / kBaseSeconds, 10'000.0); });
  run_farm(5s, get_rate);
  EXPECT_GT(run_farm(30s, get_rate), 9000);
}

TEST_F(BuildWindowTest, keep_the_queue_of_a_saturated_resource_short) {
  const auto get_rate = [](double count) { return std::min(count / kBaseSeconds, 10'000.0); };
  run_farm(2s, get_rate);
  for (int second = 0; second < 30; ++second) {
    EXPECT_GT(run_farm(1s, get_rate), 9900);
    EXPECT_LT(window.get_size(), 4 * 10'000 * kBaseSeconds);
  }
}

TEST_F(BuildWindowTest, shorten_the_queue_within_seconds_after_capacity_falls_to_a_tenth) {
  run_farm(2s, [](double count) { return std::min(count / kBaseSeconds, 10'000.0); });
  run_farm(7s, [](double count) { return std::min(count / kBaseSeconds, 1000.0); });
  EXPECT_LT(window.get_size(), 4 * 1000 * kBaseSeconds);
}

TEST_F(BuildWindowTest, avoid_the_collapse_of_a_farm_that_slows_with_concurrency) {
  const auto get_rate = [](double count) {
    return std::min({count / kBaseSeconds, 10'000.0, 10'000 * 1500 / count});
  };
  run_farm(2s, get_rate);
  EXPECT_GT(run_farm(30s, get_rate), 9500);
}

TEST_F(BuildWindowTest, keep_the_size_across_an_idle_period) {
  const auto get_rate = [](double count) { return std::min(count / kBaseSeconds, 10'000.0); };
  run_farm(2s, get_rate);
  now += 1h;
  EXPECT_GT(run_farm(200ms, get_rate), 9900);
}

}  // namespace
}  // namespace talvik
