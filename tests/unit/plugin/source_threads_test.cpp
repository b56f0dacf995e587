// Also built with ThreadSanitizer, in tests/threads.
#include "source_threads.h"

#include <gtest/gtest.h>

#include <latch>

namespace talvik {
namespace {

constexpr size_t kSize = 1'000'000'000;

TEST(SourceThreadsTest, run_each_task_once_before_the_return) {
  SourceThreads threads(3);
  for (int round = 0; round < 500; ++round) {
    std::vector<int> counts(round % 20);
    threads.run_tasks(
        counts.size(), [&](size_t index) { ++counts[index]; }, kSize, Time(round * 100ms));
    ASSERT_EQ(counts, std::vector(counts.size(), 1));
  }
}

TEST(SourceThreadsTest, use_further_threads_only_at_a_high_rate) {
  SourceThreads threads(3);
  const std::thread::id caller = std::this_thread::get_id();
  threads.run_tasks(
      100, [&](size_t) { EXPECT_EQ(std::this_thread::get_id(), caller); }, kSize, Time(1s));
  std::latch started_tasks(4);
  threads.run_tasks(
      4, [&](size_t) { started_tasks.arrive_and_wait(); }, kSize, Time(1100ms));
  EXPECT_TRUE(started_tasks.try_wait());
}

}  // namespace
}  // namespace talvik
