#include "offline/reader/events/reorder_buffer.h"

#include <gtest/gtest.h>

#include <set>

#include "base/random.h"

namespace talvik {
namespace {

TEST(ReorderBufferTest, agree_with_multiset_for_dense_repeated_and_distant_keys) {
  Random random(1);
  EventNumber base = 1000;
  ReorderBuffer<EventNumber> buffer(base);
  std::multiset<EventNumber> expected;
  for (int step = 0; step < 50'000; ++step) {
    ASSERT_EQ(buffer.empty(), expected.empty());
    if (expected.empty() || random.draw_below(100) < 48) {
      const EventNumber distance = random.draw_below(200) == 0 ? 1 << 23 : random.draw_below(50);
      buffer.add_value(base + distance - 5, base + distance - 5);
      expected.insert(base + distance - 5);
    } else {
      base = expected.extract(expected.begin()).value();
      ASSERT_EQ(buffer.get_lowest_key(), base);
      ASSERT_EQ(buffer.remove_lowest(), base);
    }
  }
}

}  // namespace
}  // namespace talvik
