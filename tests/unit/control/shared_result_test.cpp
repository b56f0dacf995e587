#include "service/control/shared_result.h"

#include <gtest/gtest.h>

#include <thread>

namespace talvik {
namespace {

TEST(SharedResultTest, give_waiting_threads_one_value_that_is_newer_than_their_calls) {
  SharedResult<Time> result;
  std::atomic<int> running_count = 0;
  std::atomic<int> computation_count = 0;
  const auto compute_value = [&] {
    const Time start_time = get_monotonic_time();
    EXPECT_EQ(++running_count, 1);
    ++computation_count;
    std::this_thread::sleep_for(20ms);
    --running_count;
    return start_time;
  };
  {
    std::array<std::jthread, 16> clients;
    for (std::jthread& client : clients) {
      client = std::jthread([&] {
        for (int count = 0; count < 5; ++count) {
          const Time call_time = get_monotonic_time();
          EXPECT_GE(*result.get_fresh_value(compute_value), call_time);
        }
      });
    }
  }
  EXPECT_LT(computation_count, 16 * 5);
}

TEST(SharedResultTest, idle_as_long_as_the_last_computation_took) {
  SharedResult<Time> result;
  const Time end_time = *result.get_fresh_value([] {
    for (const Duration end = get_thread_cpu_time() + 10ms; get_thread_cpu_time() < end;) continue;
    return get_monotonic_time();
  });
  EXPECT_GE(*result.get_fresh_value(get_monotonic_time), end_time + 10ms);
}

TEST(SharedResultTest, compute_again_after_an_exception) {
  SharedResult<int> result;
  EXPECT_THROW(result.get_fresh_value([]() -> int { throw InputError("failure"); }), InputError);
  EXPECT_EQ(*result.get_fresh_value([] { return 7; }), 7);
}

}  // namespace
}  // namespace talvik
