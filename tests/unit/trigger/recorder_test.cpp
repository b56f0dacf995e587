#include "roles/trigger/record/recorder.h"

#include <gtest/gtest.h>

#include "base/checksum.h"
#include "base/file_replacement.h"
#include "format/released_lineage.h"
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

size_t count_times(const RecoveredRecord& record) {
  size_t count = 0;
  for (const TriggerChunk& chunk : record.chunks) count += chunk.time_offsets.size();
  return count;
}

class RecorderTest : public testing::Test {
 protected:
  /// Restarts the recorder after a power loss, as the successor of the process `incarnation`.
  RecoveredRecord open_run(bool is_claim_committed = true) {
    disk.lose_power();
    RecoveredRecord record;
    recorder.emplace(queue, [this](const TriggerChunk& chunk, Time) { synced.push_back(chunk); });
    recorder->open_run({1, ledger, incarnation, incarnation + 1, run_id},
                       [&](const RecoveredRecord& read, Time) { record = read; });
    ++incarnation;
    run_jobs();
    if (is_claim_committed) recorder->start_repair();
    run_jobs();
    synced = record.chunks;
    return record;
  }

  /// Commits the synced chunks that follow the ledger's.
  void commit_chunks() {
    for (const TriggerChunk& chunk : synced) {
      if (get_start_position(chunk.interval) != ledger.open.get_end()) continue;
      TriggerProgress progress = ledger.open;
      progress.interval.extend(chunk.interval);
      progress.ends_luminosity_block = chunk.ends_luminosity_block;
      progress.checksum = chunk.checksum;
      ledger.add_progress(progress);
    }
  }

  /// Writes the files of an earlier release, whose ledger has the first chunk without a checksum.
  void write_released_run(const std::vector<uint64_t>& incarnations) {
    Bytes contents;
    append_trigger_chunk(contents, create_chunk(0));
    append_trigger_chunk(contents, create_chunk(1));
    replace_file(disk, get_trigger_record_path(1, 0), contents);
    Bytes body = encode(incarnations);
    Encoder(body).write(uint32_t{0});
    Bytes lineage;
    for (int copy = 0; copy < 2; ++copy) append_record(lineage, {0x47564c54, 1}, body);
    replace_file(disk, get_trigger_lineage_path(1), lineage);
    ledger = {.open = {1, create_chunk(0).interval}};
    incarnation = 5;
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
    TriggerChunk chunk = create_chunk(0);
    chunk.record_id = 1;
    append_trigger_chunk(record, chunk);
    disk.corrupt_byte(get_trigger_record_path(1, index / kChunksPerBlock),
                      index % kChunksPerBlock * record.size() + offset);
  }

  MemoryFileSystem disk;
  ManualDiskQueue queue{disk};
  std::optional<Recorder> recorder;
  std::vector<TriggerChunk> synced;
  PendingLuminosityBlocks ledger{.open = {1}};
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
      expected[damaged].interval.dead_times = {{BusyCause::kUnmeasured, 10ms}};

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

TEST_F(RecorderTest, keep_the_committed_chunks_around_a_damaged_one) {
  for (const uint32_t committed_count : {2, 3}) {
    for (uint32_t damaged = 0; damaged < 2; ++damaged) {
      disk = {};
      ledger = {.open = {1}};
      open_run();
      write_chunks(0, committed_count);
      commit_chunks();
      write_chunks(committed_count, 3);
      damage_chunk(damaged);
      EXPECT_EQ(count_times(open_run()), 4);
      write_chunks(3, 4);
      EXPECT_EQ(count_times(open_run()), 6);
      commit_chunks();
      EXPECT_EQ(compute_crc64(disk.get_files().at(get_trigger_record_path(1, 0))->contents),
                ledger.closed.at(0).checksum);
    }
  }
}

TEST_F(RecorderTest, keep_the_chunks_before_a_damaged_last_committed_one) {
  open_run();
  write_chunks(0, 3);
  commit_chunks();
  damage_chunk(2);
  const RecoveredRecord record = open_run();
  EXPECT_EQ(count_times(record), 4);
  EXPECT_TRUE(record.is_missing);  // Another copy of the disk may have the committed checksum.
  write_chunks(3, 4);
  EXPECT_EQ(count_times(open_run()), 6);
}

TEST_F(RecorderTest, leave_a_committed_block_unchanged) {
  for (const uint32_t decided_block_count : {0, 1}) {
    disk = {};
    ledger = {.open = {1}};
    open_run();
    write_chunks(0, 4);
    commit_chunks();
    ledger.release_below(decided_block_count);
    write_chunks(4, 6);
    damage_chunk(1);
    const Bytes contents = disk.get_files().at(get_trigger_record_path(1, 0))->contents;
    EXPECT_EQ(count_times(open_run()), 10);
    write_chunks(6, 7);
    EXPECT_EQ(disk.get_files().at(get_trigger_record_path(1, 0))->contents, contents);
  }
}

TEST_F(RecorderTest, write_no_replacement_of_a_closed_block_on_an_empty_disk) {
  open_run();
  write_chunks(0, 6);
  commit_chunks();
  disk = {};
  EXPECT_TRUE(open_run().is_missing);
  write_chunks(6, 7);
  EXPECT_FALSE(disk.get_files().contains(get_trigger_record_path(1, 0)));
  const RecoveredRecord record = open_run();
  EXPECT_FALSE(record.is_missing);
  EXPECT_EQ(count_times(record), 2);
}

TEST_F(RecorderTest, keep_only_matching_blocks_after_a_process_on_another_disk) {
  open_run();
  write_chunks(0, 5);
  commit_chunks();
  write_chunks(5, 10);
  MemoryFileSystem replaced_disk = std::exchange(disk, {});
  open_run();
  write_chunks(5, 6);
  commit_chunks();

  disk = std::move(replaced_disk);
  const RecoveredRecord record = open_run();
  EXPECT_TRUE(record.is_missing);
  EXPECT_EQ(count_times(record), 2 * kChunksPerBlock);
  write_chunks(6, 7);
  EXPECT_FALSE(disk.get_files().contains(get_trigger_record_path(1, 2)));
  EXPECT_EQ(disk.get_files().size(), 4);  // Two are renamed.
  EXPECT_EQ(count_times(open_run()), 2 * kChunksPerBlock + 2);
}

TEST_F(RecorderTest, keep_the_record_after_a_process_whose_claim_was_not_committed) {
  open_run();
  write_chunks(0, 3);
  open_run();
  --incarnation;
  EXPECT_EQ(open_run().chunks.size(), 3);
}

TEST_F(RecorderTest, change_no_file_for_the_status_of_an_outdated_manager) {
  open_run();
  write_chunks(0, 1);
  commit_chunks();
  const PendingLuminosityBlocks outdated = ledger;
  write_chunks(1, 2);
  commit_chunks();
  disk = {};
  open_run();
  write_chunks(2, 6);
  commit_chunks();
  const PendingLuminosityBlocks latest = std::exchange(ledger, outdated);
  EXPECT_TRUE(open_run().is_missing);
  ledger = latest;
  EXPECT_EQ(count_times(open_run()), 8);
}

TEST_F(RecorderTest, repair_no_closed_block_for_the_status_of_an_outdated_manager) {
  open_run();
  write_chunks(0, 1);
  commit_chunks();
  const PendingLuminosityBlocks outdated = ledger;
  write_chunks(1, 10);
  commit_chunks();
  damage_chunk(3);
  const PendingLuminosityBlocks latest = std::exchange(ledger, outdated);
  open_run(/*is_claim_committed=*/false);
  --incarnation;
  EXPECT_EQ(compute_crc64(disk.get_files().at(get_trigger_record_path(1, 1))->contents),
            latest.closed.at(1).checksum);
}

TEST_F(RecorderTest, adopt_no_record_of_a_lost_run_with_the_same_number) {
  for (const uint64_t previous_incarnation : {0, 10}) {  // With 10, it has begun on another disk.
    disk = {};
    open_run();
    write_chunks(0, 7);
    incarnation = previous_incarnation;
    ++run_id;
    const RecoveredRecord record = open_run();
    EXPECT_TRUE(record.is_missing);
    EXPECT_TRUE(record.chunks.empty());
    write_chunks(0, 2);
    EXPECT_EQ(disk.get_files().size(), 3);
    EXPECT_EQ(open_run().chunks.size(), 2);
  }
}

TEST_F(RecorderTest, take_no_end_of_the_run_from_the_blocks_of_a_lost_run) {
  open_run();
  write_chunks(0, 4);
  MemoryFileSystem lost_run_disk = std::exchange(disk, {});
  ++run_id;
  open_run();
  write_chunks(0, 4);
  commit_chunks();
  ledger.release_below(1);
  EXPECT_EQ(open_run().chunks.size(), 4);
  disk = std::move(lost_run_disk);
  EXPECT_TRUE(open_run().chunks.empty());
}

TEST_F(RecorderTest, continue_the_record_of_an_earlier_release) {
  write_released_run({4, 5});
  EXPECT_EQ(count_times(open_run()), 4);
  write_chunks(2, 3);
  EXPECT_EQ(count_times(open_run()), 6);
  commit_chunks();
  EXPECT_EQ(count_times(open_run()), 6);
}

TEST_F(RecorderTest, continue_a_released_record_after_a_process_that_wrote_no_chunk) {
  write_released_run({4, 5});
  open_run();
  EXPECT_EQ(count_times(open_run()), 4);
}

TEST_F(RecorderTest, adopt_no_superseded_record_of_an_earlier_release) {
  for (const size_t damaged_copy_count : {0, 1, 2}) {
    disk = {};
    write_released_run({4});
    const std::string path = get_trigger_lineage_path(1);
    const size_t copy_size = disk.get_files().at(path)->contents.size() / 2;
    for (size_t copy = 0; copy < damaged_copy_count; ++copy)
      disk.corrupt_byte(path, copy * copy_size + copy_size / 2);
    EXPECT_EQ(count_times(open_run()), 0) << damaged_copy_count;
  }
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
