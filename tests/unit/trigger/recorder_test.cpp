#include "roles/trigger/record/recorder.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "support/memory_disk.h"

namespace talvik {
namespace {

constexpr uint32_t kChunksPerBlock = 4;

/// Chunk `index` lasts 10 ms and has two events.
TriggerChunk create_chunk(uint32_t index) {
  return {
      1,
      {index / kChunksPerBlock, index * 10ms, (index + 1) * 10ms, 2ULL * index, 2ULL * index + 2},
      {index, 1000 + index},
      (index + 1) % kChunksPerBlock == 0};
}

class RecorderTest : public testing::Test {
 protected:
  /// Restarts the recorder after a power loss, as the successor of the process `incarnation`.
  RecoveredRecord open_run(const PendingLuminosityBlocks& origin = {.open = {1}},
                           bool is_stopped = false) {
    disk.lose_power();
    RecoveredRecord record;
    recorder.emplace(queue, [](const TriggerChunk&, Time) {});
    recorder->open_run({1, origin, incarnation, incarnation + 1, is_stopped, run_id},
                       [&](const RecoveredRecord& read, Time) { record = read; });
    ++incarnation;
    run_jobs();
    return record;
  }

  void run_jobs() {
    for (recorder->advance({}); queue.run_job(); recorder->advance({})) queue.run_completion({});
  }

  void write_chunks(uint32_t first, uint32_t end) {
    for (uint32_t index = first; index < end; ++index) {
      recorder->append(create_chunk(index));
      run_jobs();
    }
  }

  void damage_chunk(uint32_t index, size_t offset = 20) {
    Bytes record;
    append_record(record, kTriggerRecordFormat, encode(create_chunk(0)));
    disk.corrupt_byte(get_trigger_record_path(1, index / kChunksPerBlock),
                      index % kChunksPerBlock * record.size() + offset);
  }

  MemoryFileSystem disk;
  ManualDiskQueue queue{disk};
  std::optional<Recorder> recorder;
  uint64_t incarnation = 0;
  uint64_t run_id = 1000;
};

TEST_F(RecorderTest, keep_every_chunk_after_a_damaged_one) {
  constexpr uint32_t kCount = 7;
  for (uint32_t damaged = 0; damaged + 1 < kCount; ++damaged) {
    for (const size_t offset : {0, 5, 11, 20}) {  // The checksum, magic, size and body.
      disk = {};
      open_run();
      write_chunks(0, kCount);
      damage_chunk(damaged, offset);
      std::vector<TriggerChunk> expected;
      for (uint32_t index = 0; index <= kCount; ++index) expected.push_back(create_chunk(index));
      expected[damaged].time_offsets.clear();
      expected[damaged].interval.dead_times = {{kTriggerId, 10ms}};

      EXPECT_TRUE(open_run().chunks.at(damaged).replaces_damage);
      write_chunks(kCount, kCount + 1);
      EXPECT_EQ(encode(open_run().chunks), encode(expected)) << damaged << " " << offset;
      EXPECT_TRUE(open_run().chunks.at(damaged).replaces_damage);
    }
  }
}

TEST_F(RecorderTest, cut_off_a_torn_last_chunk) {
  open_run();
  write_chunks(0, 3);
  damage_chunk(2);
  const RecoveredRecord record = open_run();
  EXPECT_EQ(record.chunks.size(), 2);
  EXPECT_TRUE(std::ranges::none_of(record.chunks, &TriggerChunk::replaces_damage));
  write_chunks(2, 3);
  EXPECT_EQ(open_run().chunks.size(), 3);
}

TEST_F(RecorderTest, leave_a_committed_block_unchanged) {
  open_run();
  write_chunks(0, 6);
  damage_chunk(1);
  const Bytes contents = disk.get_files().at(get_trigger_record_path(1, 0))->contents;
  const RecoveredRecord record = open_run({.open = {1, create_chunk(3).interval.start_next(true)}});
  EXPECT_EQ(record.chunks.size(), 5);
  EXPECT_TRUE(std::ranges::none_of(record.chunks, &TriggerChunk::replaces_damage));
  EXPECT_EQ(disk.get_files().at(get_trigger_record_path(1, 0))->contents, contents);
}

TEST_F(RecorderTest, keep_only_confirmed_blocks_after_a_process_on_another_disk) {
  for (const bool is_lineage_damaged : {false, true}) {
    disk = {};
    open_run();
    write_chunks(0, 5);
    recorder->confirm_blocks(1);
    write_chunks(5, 10);
    if (is_lineage_damaged) disk.corrupt_byte(get_trigger_lineage_path(1), 20);
    const size_t file_count = disk.get_files().size();
    ++incarnation;
    const RecoveredRecord record =
        open_run({.open = {1, create_chunk(3).interval.start_next(true)}});
    EXPECT_TRUE(record.is_new);
    EXPECT_EQ(record.chunks.size(), kChunksPerBlock);
    EXPECT_FALSE(disk.get_files().contains(get_trigger_record_path(1, 2)));
    EXPECT_EQ(disk.get_files().size(), file_count);
  }
}

TEST_F(RecorderTest, keep_the_record_after_a_process_whose_claim_was_not_committed) {
  open_run();
  write_chunks(0, 3);
  open_run();
  --incarnation;
  EXPECT_EQ(open_run().chunks.size(), 3);
}

TEST_F(RecorderTest, adopt_no_record_of_a_lost_run_with_the_same_number) {
  open_run();
  write_chunks(0, 6);
  recorder->confirm_blocks(1);
  write_chunks(6, 7);
  incarnation = 0;  // The status of an outdated manager, for the same run.
  EXPECT_EQ(open_run().chunks.size(), 7);

  const size_t file_count = disk.get_files().size();
  incarnation = 0;
  ++run_id;
  const RecoveredRecord record = open_run();
  EXPECT_TRUE(record.is_new);
  EXPECT_TRUE(record.chunks.empty());
  EXPECT_EQ(record.lineage.confirmed_block_count, 0);
  EXPECT_EQ(disk.get_files().size(), file_count);
  write_chunks(0, 2);
  EXPECT_EQ(open_run().chunks.size(), 2);
}

TEST_F(RecorderTest, keep_no_confirmed_block_of_a_lost_run_on_a_disk_that_returns) {
  open_run();
  write_chunks(0, 6);
  recorder->confirm_blocks(1);
  write_chunks(6, 7);
  incarnation += 10;  // The new run has begun on another disk.
  ++run_id;
  const RecoveredRecord record = open_run();
  EXPECT_TRUE(record.chunks.empty());
  EXPECT_EQ(record.lineage.confirmed_block_count, 0);
}

TEST_F(RecorderTest, keep_no_block_of_a_lost_run_on_a_disk_that_returns_after_the_stop) {
  open_run();
  write_chunks(0, 6);
  recorder->confirm_blocks(1);
  write_chunks(6, 7);
  incarnation += 10;
  ++run_id;
  const size_t chunk_count = open_run({.open = {1}}, true).chunks.size();
  EXPECT_EQ(chunk_count, 0);
}

TEST_F(RecorderTest, keep_confirmed_blocks_of_the_same_run_on_a_disk_that_returns_after_the_stop) {
  for (const uint64_t listed_run_id : {0, 1000}) {  // An earlier release lists none.
    disk = {};
    run_id = listed_run_id;
    open_run();
    write_chunks(0, 6);
    recorder->confirm_blocks(1);
    write_chunks(6, 7);
    incarnation += 10;
    run_id = 1000;
    EXPECT_EQ(open_run({.open = {1}}, true).chunks.size(), kChunksPerBlock);
  }
}

TEST_F(RecorderTest, adopt_no_record_of_a_lost_run_without_a_lineage) {
  open_run();
  write_chunks(0, 3);
  disk.remove_file(get_trigger_lineage_path(1));
  disk.sync_directory(get_run_directory_name(1));
  incarnation = 0;
  ++run_id;
  const size_t chunk_count = open_run().chunks.size();
  EXPECT_EQ(chunk_count, 0);
}

TEST_F(RecorderTest, keep_a_record_without_a_lineage) {
  open_run();
  write_chunks(0, 3);
  disk.remove_file(get_trigger_lineage_path(1));
  disk.sync_directory(get_run_directory_name(1));
  const RecoveredRecord record = open_run();
  EXPECT_FALSE(record.is_new);
  EXPECT_EQ(record.chunks.size(), 3);
}

// A known issue, so the check is expected to fail: journal/bugs/failing-seeds.md, seed 60025727.
TEST_F(RecorderTest, adopt_no_superseded_record_with_two_damaged_lineage_copies) {
  open_run();
  write_chunks(0, 1);
  const std::string path = get_trigger_lineage_path(1);
  const size_t file_size = disk.get_files().at(path)->contents.size();
  disk.corrupt_byte(path, file_size / 4);
  disk.corrupt_byte(path, 3 * file_size / 4);
  ++incarnation;  // A process has run on another disk.
  const size_t chunk_count = open_run().chunks.size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(chunk_count, 0), "chunk_count");
}

// Otherwise a power loss could tear the first record of a write and spare the second.
TEST_F(RecorderTest, merge_waiting_chunks_into_one_record) {
  open_run();
  for (uint32_t index = 0; index < 6; ++index) recorder->append(create_chunk(index));
  run_jobs();
  const std::vector<TriggerChunk> chunks = open_run().chunks;
  ASSERT_EQ(chunks.size(), 2);
  EXPECT_TRUE(chunks[0].ends_luminosity_block);
  EXPECT_EQ(chunks[1].time_offsets, (std::vector<uint32_t>{4, 1004, 10'000'005, 10'001'005}));
}

}  // namespace
}  // namespace talvik
