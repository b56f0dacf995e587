#include "base/codec.h"

#include <gtest/gtest.h>

#include "ledger/outcome_log.h"
#include "wire/control.h"

namespace talvik {
namespace {

LedgerEntry make_entry() {
  LedgerEntry entry{.previous = {7, 9}, .epoch = 3, .previous_commit_time = 5ms};
  entry.records.emplace_back(BlockOutcome{.run = 1, .event_count = 4, .kept = {{2, 0, 1}}});
  entry.records.emplace_back(OperatorAction{.command = "stop"});
  return entry;
}

TEST(Codec, round_trips_a_ledger_entry) {
  const Bytes encoded = encode(make_entry());
  const auto decoded = decode<LedgerEntry>(encoded);
  ASSERT_TRUE(decoded);
  EXPECT_EQ(encode(*decoded), encoded);
  EXPECT_EQ(std::get<OperatorAction>(decoded->records.at(1)).command, "stop");
}

struct ExtendedMember {
  Since<7, uint32_t> added{9};
  uint8_t kept = 0;
  TALVIK_FIELDS(added, kept)
};

struct ExtendedRecord {
  static constexpr bool kHasOwnVersion = true;
  uint16_t version = 0;
  std::vector<ExtendedMember> members;
  TALVIK_FIELDS(version, members)
};

TEST(Codec, omits_a_field_below_its_first_version) {
  const ExtendedMember member{{1}, 2};
  EXPECT_EQ(encode(member, 6), Bytes{2});
  EXPECT_EQ(encode(member, 7), (Bytes{1, 0, 0, 0, 2}));
  EXPECT_EQ(encode(decode<ExtendedMember>(Bytes{2}, 6).value()), (Bytes{9, 0, 0, 0, 2}));
  EXPECT_FALSE(decode<ExtendedMember>(Bytes{2}, 7));
  EXPECT_FALSE(decode<ExtendedMember>(encode(member), 6));
}

TEST(Codec, takes_the_version_of_a_stored_struct_from_its_first_field) {
  const Bytes encoded = encode(std::vector<ExtendedRecord>{{6, {{{1}, 2}}}, {7, {{{3}, 4}}}});
  EXPECT_EQ(encoded, (Bytes{2, 0, 0, 0, 6, 0, 1, 0, 0, 0, 2, 7, 0, 1, 0, 0, 0, 3, 0, 0, 0, 4}));
  const auto records = decode<std::vector<ExtendedRecord>>(encoded).value();
  EXPECT_EQ(records.at(0).members.at(0).added.value, 9);
  EXPECT_EQ(records.at(1).members.at(0).added.value, 3);
}

TEST(Codec, rejects_every_truncation_and_trailing_bytes) {
  Bytes encoded = encode(make_entry());
  for (size_t size = 0; size < encoded.size(); ++size) {
    EXPECT_FALSE(decode<LedgerEntry>(ByteView(encoded).first(size))) << size;
  }
  encoded.push_back(0);
  EXPECT_FALSE(decode<LedgerEntry>(encoded));
}

TEST(Codec, limits_a_duration_and_writes_only_readable_ones) {
  for (const int sign : {-1, 1}) {
    const Duration excessive = sign * (kMaxEncodedDuration + 1ns);
    EXPECT_FALSE(decode<Duration>(encode(excessive.count())));
    EXPECT_EQ(decode<Duration>(encode(excessive)), sign * kMaxEncodedDuration);
  }
}

TEST(Checksum, matches_the_standard_check_values) {
  EXPECT_EQ(compute_crc32c(view_text("123456789")), 0xe3069283U);
  EXPECT_EQ(compute_crc32c(view_text("6789"), compute_crc32c(view_text("12345"))), 0xe3069283U);
  EXPECT_EQ(compute_crc64(view_text("123456789")), 0x995dc9bbdf1939faULL);
}

}  // namespace
}  // namespace talvik
