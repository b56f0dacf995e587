#include "offline/reader/luminosity/trigger_files.h"

#include "base/file_replacement.h"
#include "base/posix_file_system.h"
#include "fixture.h"

namespace talvik {
namespace {

class TriggerFilesTest : public RecordedRunTest {
 protected:
  void write_block(const std::string& node_directory, EventNumber end_event,
                   std::vector<uint32_t> time_offsets) {
    TriggerChunk chunk{.run = 1,
                       .interval = {.end_time = 1s, .end_event = end_event},
                       .time_offsets = std::move(time_offsets),
                       .ends_luminosity_block = true};
    chunk.replaces_damage = chunk.time_offsets.empty();
    Bytes contents;
    append_trigger_chunk(contents, chunk);
    replace_file(*create_file_system(directory_),
                 node_directory + "/" + get_trigger_record_path(1, 0), contents);
  }

  std::vector<uint32_t> read_time_offsets() const {
    return TriggerFiles(open_data_directory(directory_),
                        {.run = 1, .released_totals = {{0, {0, 0s, 1s, 0, 2}}}})
        .read_file(0)
        .chunks.at(0)
        .time_offsets;
  }
};

TEST_F(TriggerFilesTest, prefer_the_file_with_the_most_times) {
  write_block("trigger-0", 2, {});
  write_block("storage-0/triggers", 2, {});
  write_block("storage-1/triggers", 2, {10, 20});
  EXPECT_EQ(read_time_offsets(), (std::vector<uint32_t>{10, 20}));
}

TEST_F(TriggerFilesTest, ignore_the_times_of_other_events) {
  write_block("trigger-0", 2, {});
  write_block("storage-0/triggers", 3, {10, 20, 30});
  EXPECT_TRUE(read_time_offsets().empty());
}

Bytes encode_chunks(const std::vector<TriggerChunk>& chunks) {
  Bytes contents;
  for (const TriggerChunk& chunk : chunks) append_trigger_chunk(contents, chunk);
  return contents;
}

const TriggerChunk kFirstChunk{.run = 1, .interval = {0, 0s, 1s, 0, 2}, .time_offsets = {10, 20}};
const TriggerChunk kLastChunk{
    .run = 1, .interval = {0, 1s, 2s, 2, 3}, .time_offsets = {30}, .ends_luminosity_block = true};

TEST(TriggerIndex, read_only_the_chunks_that_the_checksum_covers) {
  const Bytes contents = encode_chunks({kFirstChunk, kLastChunk});
  TriggerIndex index{.run = 1, .checksums = {{0, compute_crc64(contents)}}};
  EXPECT_TRUE(index.parse_file(contents, 0).is_whole);
  EXPECT_TRUE(index.parse_file(encode_chunks({kFirstChunk}), 0).chunks.empty());
  TriggerChunk other = kFirstChunk;
  ++other.time_offsets[0];
  EXPECT_TRUE(index.parse_file(encode_chunks({other, kLastChunk}), 0).chunks.empty());

  index.checksums[0] = compute_crc64(encode_chunks({kFirstChunk}));
  const TriggerFile file = index.parse_file(contents, 0);
  EXPECT_TRUE(file.is_original && !file.is_whole);
  EXPECT_EQ(file.chunks.size(), 1);
}

class DamagedFileTest : public testing::Test {
 protected:
  static constexpr size_t kChunkCount = 4;

  /// Writes block 1, with one event in each chunk, and commits it.
  DamagedFileTest() {
    uint64_t checksum = 0;
    for (uint32_t event = 0; event < kChunkCount; ++event) {
      TriggerChunk chunk{.run = 1,
                         .interval = {1, 1s * event, 1s * (event + 1), event, event + 1},
                         .time_offsets = {10},
                         .ends_luminosity_block = event + 1 == kChunkCount,
                         .record_id = 5,
                         .previous_checksum = event == 0 ? index.checksums.at(0) : checksum};
      checksum = append_trigger_chunk(contents, chunk, checksum);
    }
    index.checksums[1] = checksum;
  }

  std::vector<EventNumber> read_events(size_t damaged_offset) const {
    Bytes damaged = contents;
    damaged.at(damaged_offset) ^= 1;
    const TriggerFile file = index.parse_file(damaged, 1);
    EXPECT_FALSE(file.is_whole || file.is_original);
    std::vector<EventNumber> events;
    for (const TriggerChunk& chunk : file.chunks) events.push_back(chunk.interval.first_event);
    return events;
  }

  TriggerIndex index{.run = 1, .checksums = {{0, 77}}, .closed_block_count = 2};
  Bytes contents;
};

TEST_F(DamagedFileTest, lose_only_the_damaged_chunk) {
  for (size_t offset = 0; offset < contents.size(); ++offset) {
    std::vector<EventNumber> expected{0, 1, 2, 3};
    std::erase(expected, offset * kChunkCount / contents.size());
    EXPECT_EQ(read_events(offset), expected) << offset;
  }
}

TEST_F(DamagedFileTest, read_no_chunk_of_another_history) {
  ++index.checksums[1];
  index.lost_records = {{2, 4}};
  EXPECT_EQ(read_events(contents.size() - 1), (std::vector<EventNumber>{0, 1}));
  EXPECT_TRUE(index.parse_file(contents, 1).chunks.empty());
  ++index.checksums[0];
  EXPECT_TRUE(read_events(contents.size() - 1).empty());
}

TEST(TriggerIndex, read_a_released_file_only_if_it_has_the_totals_of_the_ledger) {
  const Bytes contents = encode_chunks({kFirstChunk, kLastChunk});
  TriggerIndex index{.run = 1, .released_totals = {{0, {0, 0s, 2s, 0, 3}}}};
  EXPECT_TRUE(index.parse_file(contents, 0).is_original);
  EXPECT_EQ(index.parse_file(encode_chunks({kFirstChunk}), 0).chunks.size(), 1);
  for (const TriggerInterval& totals : std::vector<TriggerInterval>{
           {0, 0s, 2s, 0, 4}, {0, 0s, 2s, 1, 3}, {0, 0s, 3s, 0, 3}, {0, 0s, 2s, 0, 3, 1}}) {
    index.released_totals[0] = totals;
    EXPECT_TRUE(index.parse_file(contents, 0).chunks.empty());
  }
}

}  // namespace
}  // namespace talvik
