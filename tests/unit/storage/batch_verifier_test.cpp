#include <gtest/gtest.h>

#include "format/event_batch.h"
#include "support/batch_builder.h"

namespace talvik {
namespace {

TEST(BatchVerifier, accept_an_event_once_it_is_complete) {
  const Bytes batch = build_batch({}, 1001);
  size_t verified_size = 0;
  for (size_t size = 0; size <= batch.size(); ++size) {
    ASSERT_LE(verified_size, sizeof(BatchHeader));
    verified_size = verify_batch_fragments(ByteView(batch).first(size), verified_size).value();
  }
  EXPECT_EQ(verified_size, batch.size());
  EXPECT_TRUE(std::holds_alternative<BatchView>(parse_batch(batch, verified_size)));
}

TEST(BatchVerifier, let_no_flipped_bit_pass_the_parser) {
  Bytes batch = build_batch({}, 101);
  for (size_t bit = 0; bit < 8 * batch.size(); ++bit) {
    batch[bit / 8] ^= 1 << bit % 8;
    const size_t verified_size = verify_batch_fragments(batch, 0).value_or(0);
    EXPECT_TRUE(std::holds_alternative<std::string>(parse_batch(batch, verified_size))) << bit;
    batch[bit / 8] ^= 1 << bit % 8;
  }
}

}  // namespace
}  // namespace talvik
