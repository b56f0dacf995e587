#include <gtest/gtest.h>

#include "base/checksum.h"
#include "offline/transfer/raw_salvager.h"

namespace talvik {
namespace {

class RawSalvageTest : public testing::Test {
 protected:
  static constexpr size_t kCount = 4;
  static constexpr size_t kSize = get_fragment_size(5);

  /// The front end has sent the last fragment with a wrong checksum.
  RawSalvageTest() {
    for (size_t index = 0; index < kCount; ++index) {
      auto* header = new (&payload[index * kSize])
          FragmentHeader{.payload_size = 5, .event = index, .run = 1, .source = 2};
      header->checksum = compute_fragment_checksum(*header) + (index + 1 == kCount ? 1 : 0);
    }
    contents = {1, 2, kCount, kCount * kSize, compute_crc64(payload)};
  }

  Bytes damage_byte(size_t offset) const {
    Bytes copy = payload;
    copy.at(offset) ^= 0x40;
    return copy;
  }

  Bytes payload = Bytes(kCount * kSize);
  RawContents contents;
};

TEST_F(RawSalvageTest, restore_batch_whose_copies_are_damaged_in_different_fragments) {
  for (size_t first = 0; first < payload.size(); ++first) {
    for (size_t second = 0; second < payload.size(); ++second) {
      if (first / kSize == second / kSize) continue;
      const SalvagedRawBatch batch =
          merge_raw_copies({damage_byte(first), {}, damage_byte(second)}, contents);
      ASSERT_TRUE(batch.is_complete) << first << " " << second;
      ASSERT_EQ(batch.payload, payload);
    }
  }
}

TEST_F(RawSalvageTest, keep_fragments_behind_a_size_that_is_damaged_in_each_copy) {
  const Bytes copy = damage_byte(offsetof(FragmentHeader, payload_size));
  const SalvagedRawBatch batch = merge_raw_copies({copy, copy}, contents);
  EXPECT_FALSE(batch.is_complete);
  EXPECT_EQ(extract_intact_raw_fragments(batch.payload, contents),
            Bytes(&payload[kSize], &payload[3 * kSize]));
  // The result is itself a copy, which a later transfer can complete.
  EXPECT_TRUE(merge_raw_copies({batch.payload, damage_byte(kSize)}, contents).is_complete);
}

}  // namespace
}  // namespace talvik
