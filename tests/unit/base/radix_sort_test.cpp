#include "base/radix_sort.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace talvik {
namespace {

TEST(RadixSortTest, match_comparison_sort_for_each_size_and_key_range) {
  Random random(1);
  for (const size_t size : {0, 1, 63, 64, 5000}) {
    for (const int key_bits : {1, 10, 11, 37, 64}) {
      const uint64_t min_key = key_bits < 64 ? random.draw_bits() / 2 : 0;
      std::vector<uint64_t> values(size);
      for (uint64_t& value : values) value = min_key + (random.draw_bits() >> (64 - key_bits));
      std::vector<uint64_t> expected = values;
      std::ranges::sort(expected);
      sort_by_integer_key(values, std::identity());
      EXPECT_EQ(values, expected) << "size=" << size << " key_bits=" << key_bits;
    }
  }
}

}  // namespace
}  // namespace talvik
