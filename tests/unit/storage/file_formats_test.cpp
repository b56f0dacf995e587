#include <gmock/gmock.h>

#include "ledger/ledger_file.h"
#include "support/segment_parser.h"

namespace talvik {
namespace {

Bytes build_segment(const std::vector<SegmentEntry>& entries) {
  Bytes file = encode_segment_header({1, 3 * kSegmentAlignment});
  file.resize(3 * kSegmentAlignment);
  Encoder(file).write_bytes(encode_segment_index(entries));
  return file;
}

bool is_valid_segment(ByteView file) {
  return std::holds_alternative<SegmentIndex>(parse_segment(file));
}

/// Returns the encoded entry.
Bytes apply_record(LedgerSummary& summary, const LedgerRecord& record) {
  const LedgerEntry entry{.previous = summary.position, .records = {record}};
  Bytes encoded = encode(entry);
  summary.apply(entry, encoded);
  return encoded;
}

TEST(SegmentFileTest, reject_entries_outside_batch_area) {
  EXPECT_TRUE(is_valid_segment(build_segment({{0, 1, 4096, 100}, {1, 1, 8192, 4096}})));
  EXPECT_FALSE(is_valid_segment(build_segment({{0, 1, 0, 100}})));
  EXPECT_FALSE(is_valid_segment(build_segment({{0, 1, 4104, 100}})));
  EXPECT_FALSE(is_valid_segment(build_segment({{0, 1, 8192, 4097}})));
  EXPECT_FALSE(is_valid_segment(build_segment({{0, 1, 8192, UINT64_MAX}})));
  EXPECT_FALSE(is_valid_segment(build_segment({{0, 1, 4096, 4097}, {1, 1, 8192, 8}})));
}

TEST(SegmentFileTest, reject_truncated_or_extended_file) {
  Bytes file = build_segment({{0, 1, 4096, 100}});
  for (size_t size = 0; size < file.size(); ++size) {
    ASSERT_FALSE(is_valid_segment(ByteView(file).first(size))) << "size=" << size;
  }
  file.push_back(0);
  EXPECT_FALSE(is_valid_segment(file));
}

TEST(SegmentFileTest, parse_only_canonical_names) {
  const std::string name = format_segment_name({5, UINT64_MAX, 0xabc});
  EXPECT_EQ(parse_segment_name(name).value_or(SegmentName{}).highest_event, UINT64_MAX);
  EXPECT_FALSE(parse_segment_name(name + ".damaged-1"));
  EXPECT_FALSE(parse_segment_name("5-6-abc.tve"));
  EXPECT_FALSE(parse_segment_name(""));
  EXPECT_EQ(parse_run_directory_name("run-000012"), 12);
  EXPECT_FALSE(parse_run_directory_name("run-12"));
  EXPECT_EQ(parse_ledger_file_name("000001234.tvl"), 1234);
  EXPECT_FALSE(parse_ledger_file_name("replacement.tmp"));
}

TEST(LedgerFileTest, stop_at_any_damaged_byte) {
  LedgerSummary summary;
  Bytes file;
  append_ledger_summary(file, summary);
  for (RunNumber run = 1; run <= 3; ++run) {
    append_record(file, kLedgerEntryFormat, apply_record(summary, RunStart{.run = run}));
  }
  EXPECT_EQ(parse_ledger_file(file, 0).value_or(LedgerFile{}).end, summary.position);
  EXPECT_FALSE(parse_ledger_file(file, 1));
  for (size_t offset = 0; offset < file.size(); ++offset) {
    file[offset] ^= 1;
    EXPECT_LE(parse_ledger_file(file, 0).value_or(LedgerFile{}).valid_size, offset);
    file[offset] ^= 1;
  }
}

TEST(LedgerFileTest, stop_at_entry_of_another_chain) {
  Bytes file;
  append_ledger_summary(file, LedgerSummary{});
  append_record(file, kLedgerEntryFormat, encode(LedgerEntry{}));
  append_record(file, kLedgerEntryFormat, encode(LedgerEntry{.previous = {1, 12345}}));
  EXPECT_THAT(parse_ledger_file(file, 0).value_or(LedgerFile{}).entries, testing::SizeIs(1));
}

TEST(LedgerFileTest, keep_distant_relocations_in_separate_spans) {
  using testing::FieldsAre;
  LedgerSummary summary;
  apply_record(summary, Relocation{0, 1, 2, {{1, 30, 1}, {2, 5, 1}, {1, 10, 1}}});
  apply_record(summary, Relocation{2, 1, 0, {{1, 20, 1}, {1, 40, 1}}});
  apply_record(summary, Relocation{3, 1, 0, {{1, 900, 1}}});
  EXPECT_THAT(summary.relocations,
              testing::ElementsAre(FieldsAre(0, 1, 10, 40), FieldsAre(0, 2, 5, 5),
                                   FieldsAre(0, 1, 900, 900)));
  apply_record(summary, RunPrune{1});
  EXPECT_THAT(summary.relocations, testing::ElementsAre(FieldsAre(0, 2, 5, 5)));
}

TEST(LedgerFileTest, merge_decided_intervals) {
  LedgerSummary summary;
  apply_record(summary, RunStart{.run = 2});
  for (const EventNumber first_event : {20, 0}) {
    apply_record(summary, BlockOutcome{.run = 2, .first_event = first_event, .event_count = 10});
  }
  EXPECT_FALSE(summary.is_decided(2, {10, 20}));
  EXPECT_TRUE(summary.is_decided(2, {9, 20}));
  EXPECT_TRUE(summary.is_decided(2, {10, 21}));
  EXPECT_TRUE(summary.is_decided(1, {10, 20}));
  EXPECT_FALSE(summary.is_decided(3, {0, 1}));
  apply_record(summary, BlockOutcome{.run = 2, .first_event = 10, .event_count = 10});
  EXPECT_THAT(summary.decided, testing::SizeIs(1));
  EXPECT_FALSE(summary.is_decided(2, {30, 31}));
  apply_record(summary, RunStateChange{2, RunState::kStopped});
  EXPECT_TRUE(summary.is_decided(2, {30, 31}));
}

}  // namespace
}  // namespace talvik
