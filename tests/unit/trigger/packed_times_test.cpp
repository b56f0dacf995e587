#include "wire/packed_times.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace talvik {
namespace {

std::vector<Duration> draw_trigger_times(size_t count, Duration unit) {
  Random random(1);
  std::vector<Duration> times{10h};
  while (times.size() < count)
    times.push_back(times.back() + from_seconds(random.draw_exponential(1e-5)) / unit * unit);
  return times;
}

TEST(PackedTimes, restore_any_sequence) {
  for (uint64_t seed = 0; seed < 2000; ++seed) {
    Random random(seed);
    const uint64_t shift = random.draw_below(64);
    std::vector<Duration> times(random.draw_below(20));
    for (Duration& time : times) time = Duration(random.draw_bits() >> shift);
    if (seed % 2 == 0) std::ranges::sort(times);
    ASSERT_EQ(unpack_times(pack_times(times)), times) << "seed=" << seed;
  }
}

TEST(PackedTimes, need_under_two_bytes_for_each_trigger_at_100_khz) {
  EXPECT_LT(pack_times(draw_trigger_times(4000, 1ns)).bits.size(), 4000 * 1.9);
  EXPECT_LT(pack_times(draw_trigger_times(4000, 25ns)).bits.size(), 4000 * 1.3);
}

TEST(PackedTimes, refuse_count_beyond_the_bits_and_excessive_width) {
  PackedTimes packed = pack_times(draw_trigger_times(10, 1ns));
  packed.bits.pop_back();
  EXPECT_FALSE(unpack_times(packed));
  EXPECT_FALSE(unpack_times({.count = UINT32_MAX, .bits = Bytes(8, 0xff)}));
  EXPECT_FALSE(unpack_times({.count = 2, .low_bit_count = 64, .bits = Bytes(32, 0xff)}));
}

}  // namespace
}  // namespace talvik
