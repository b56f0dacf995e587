#include "roles/filter/pull/payload_ranges.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace talvik {
namespace {

TEST(PayloadRangesTest, match_bitmap_after_random_removals) {
  constexpr uint32_t kSize = 60;
  Random random(1);
  for (int round = 0; round < 200; ++round) {
    PayloadRanges ranges{{0, kSize}};
    std::vector<bool> is_missing(kSize, true);
    while (!ranges.empty()) {
      const auto begin = static_cast<uint32_t>(random.draw_below(kSize));
      const auto end = std::min(static_cast<uint32_t>(begin + 1 + random.draw_below(12)), kSize);
      remove_range(ranges, {begin, end});
      std::fill(is_missing.begin() + begin, is_missing.begin() + end, false);
      PayloadRanges expected;
      for (uint32_t offset = 0; offset < kSize; ++offset) {
        if (!is_missing[offset]) continue;
        if (expected.empty() || expected.back().end != offset) expected.push_back({offset, offset});
        ++expected.back().end;
      }
      ASSERT_EQ(ranges, expected);
      ASSERT_EQ(count_bytes(ranges, 30),
                std::count(is_missing.begin(), is_missing.begin() + 30, true));
    }
  }
}

TEST(PayloadRangesTest, limit_request_by_bytes_and_by_count) {
  PayloadRanges ranges;
  for (uint32_t offset = 0; offset < 200; offset += 10) ranges.push_back({offset, offset + 4});
  EXPECT_EQ(get_first_ranges(ranges, 6), (PayloadRanges{{0, 4}, {10, 12}}));
  EXPECT_EQ(get_first_ranges(ranges, 1000).size(), kMaxRequestedRangeCount);
  EXPECT_LE(encode(FragmentRequest{.ranges = get_first_ranges(ranges, 1000)}).size(),
            kMaxDatagramBodySize);
}

}  // namespace
}  // namespace talvik
