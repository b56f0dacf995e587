#include "talvik/counter.h"

#include "support/check_property.h"

namespace talvik {
namespace {

TEST(Counter, extend_through_wraps_and_resets) {
  check_property([] {
    const auto bit_count = draw_between(2U, 40U);
    const uint64_t period = uint64_t{1} << bit_count;
    const auto origin = draw_between(period, uint64_t{1} << 62);
    const auto count = draw_between(0, 5 * period);
    const uint64_t reference = origin + count - period / 2 + draw_between(1, period - 1);
    RC_ASSERT(talvik_extend_counter(count % period, bit_count, origin, reference) ==
              origin + count);
  });
}

TEST(Counter, return_no_number_below_the_origin) {
  EXPECT_EQ(talvik_extend_counter(0xffffff, 24, 100, 100), 100 + 0xffffff);
}

}  // namespace
}  // namespace talvik
