#include "roles/manager/leadership/entry_size_limit.h"

#include <gtest/gtest.h>

namespace talvik {
namespace {

constexpr size_t kMaxBytes = 256 << 10;

/// Commits `count` full entries, and returns the duration of the last.
Duration commit_entries(EntrySizeLimit& limit, int count, Duration fixed_time, Duration byte_time) {
  Duration duration{};
  for (int index = 0; index < count; ++index) {
    duration = fixed_time + byte_time * static_cast<int64_t>(limit.get_max_bytes());
    limit.add_commit(limit.get_max_bytes(), duration);
  }
  return duration;
}

TEST(EntrySizeLimit, ReachMaximumAfterTwoFastCommits) {
  EntrySizeLimit limit(100ms);
  commit_entries(limit, 2, 3ms, 20ns);
  EXPECT_EQ(limit.get_max_bytes(), kMaxBytes);
}

TEST(EntrySizeLimit, FollowThroughputOfLog) {
  EntrySizeLimit limit(100ms);
  for (const Duration byte_time : {1us, 10us, 2us}) {
    const Duration duration = commit_entries(limit, 5, 3ms, byte_time);
    EXPECT_GT(duration, 25ms);
    EXPECT_LT(duration, 60ms);
  }
}

TEST(EntrySizeLimit, IgnoreDelayThatDoesNotDependOnSize) {
  for (const Duration fixed_time : {45ms, 80ms, 500ms}) {
    EntrySizeLimit limit(100ms);
    commit_entries(limit, 2, 3ms, 20ns);
    commit_entries(limit, 5, fixed_time, 20ns);
    EXPECT_EQ(limit.get_max_bytes(), kMaxBytes);
  }
}

TEST(EntrySizeLimit, GrowOnLogWithLongFixedTime) {
  EntrySizeLimit limit(100ms);
  commit_entries(limit, 40, 40ms, 20ns);
  EXPECT_EQ(limit.get_max_bytes(), kMaxBytes);
}

}  // namespace
}  // namespace talvik
