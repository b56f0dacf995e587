#include "service/control/target_proxy.h"

#include <gtest/gtest.h>

#include <thread>

namespace talvik {
namespace {

constexpr Duration kStatusCost = 1ms;

struct SlowTarget final : ControlTarget {
  ClusterStatus get_cluster_status(Time /*now*/) const override {
    call_times.push_back(get_monotonic_time());
    std::this_thread::sleep_for(kStatusCost);
    return {.run_time = call_times.back().time_since_epoch()};
  }
  void submit_command(const Command&, std::function<void(CommandResult)>, Time) override {}

  mutable std::vector<Time> call_times;
};

TEST(TargetProxyTest, give_many_clients_a_fresh_status_for_one_percent_of_the_thread) {
  EventLoop loop;
  SlowTarget target;
  const TargetProxy proxy(loop, target);
  std::thread loop_thread([&] { loop.run(); });
  {
    std::array<std::jthread, 16> clients;
    for (std::jthread& client : clients) {
      client = std::jthread([&] {
        for (int count = 0; count < 3; ++count) {
          const Duration request_time = get_monotonic_time().time_since_epoch();
          EXPECT_GE(proxy.get_status().value().run_time, request_time);
        }
      });
    }
  }
  loop.stop();
  loop_thread.join();
  ASSERT_GE(target.call_times.size(), 3);
  EXPECT_LT(target.call_times.size(), 48);
  for (size_t index = 1; index < target.call_times.size(); ++index) {
    EXPECT_GE(target.call_times[index] - target.call_times[index - 1], 100 * kStatusCost);
  }
}

}  // namespace
}  // namespace talvik
