#include "roles/storage/intake/segment_writer.h"

#include <gmock/gmock.h>

#include "support/memory_disk.h"

namespace talvik::storage {
namespace {

using testing::ElementsAre;
using testing::SizeIs;

constexpr uint64_t kGroupSize = 16 << 10;

class SegmentWriterTest : public testing::Test {
 protected:
  SegmentWriterTest() {
    writer.advance(now);
    finish_job(0);
    offsets.fill(kSegmentAlignment);
  }

  void add_writes(size_t count, uint64_t size = kGroupSize) {
    for (; count > 0; --count) {
      const size_t index = writer.select_queue();
      const auto buffer = pool.acquire_buffer(size);
      std::memset(buffer->data, 1, size);
      writer.add_write(
          {index, index, offsets.at(index), buffer,
           [this, index](bool synced, Time /*now*/) { results.emplace_back(index, synced); }});
      offsets.at(index) += size;
    }
    writer.advance(now);
  }
  bool finish_job(size_t index) {
    const bool has_job = queues.at(index)->run_job() && queues.at(index)->run_completion(now);
    writer.advance(now);
    return has_job;
  }

  Time now = Time{} + 1h;
  StorageConfig config{.reserved_space = 0,
                       .max_unsynced_size = SegmentWriter::kMaxQueueCount * kGroupSize};
  MemoryFileSystem disk;
  BufferPool pool{config.memory};
  std::vector<ManualDiskQueue*> queues;
  SegmentWriter writer{config, [this] {
                         auto queue = std::make_unique<ManualDiskQueue>(disk);
                         queues.push_back(queue.get());
                         return queue;
                       }};
  std::array<uint64_t, SegmentWriter::kMaxQueueCount> offsets{};
  std::vector<std::pair<size_t, bool>> results;  // The queue, and whether it has synced.
};

TEST_F(SegmentWriterTest, use_one_queue_without_a_backlog) {
  for (int round = 0; round < 10; ++round) {
    add_writes(3, kSegmentAlignment);
    ASSERT_TRUE(finish_job(0));
  }
  EXPECT_THAT(queues, SizeIs(1));
  EXPECT_THAT(results, SizeIs(30));
}

TEST_F(SegmentWriterTest, keep_at_most_max_unsynced_size_in_flight_in_independent_queues) {
  add_writes(12);
  EXPECT_EQ(writer.get_queued_bytes(), 8 * kGroupSize);
  EXPECT_TRUE(finish_job(3) && finish_job(3) && finish_job(1));
  EXPECT_THAT(results, ElementsAre(std::pair(3, true), std::pair(3, true), std::pair(1, true)));
}

TEST_F(SegmentWriterTest, write_a_large_batch_before_the_further_groups_of_other_queues) {
  add_writes(1);
  add_writes(1, 2 * config.max_unsynced_size);
  add_writes(6);
  EXPECT_FALSE(finish_job(2));
  EXPECT_TRUE(finish_job(0));
  EXPECT_FALSE(finish_job(0));
  EXPECT_TRUE(finish_job(1) && finish_job(2) && finish_job(0));
}

TEST_F(SegmentWriterTest, refuse_the_writes_of_all_queues_after_one_failure) {
  add_writes(8);
  disk.inject_fault = [](std::string_view operation, const std::string& /*path*/) {
    return operation == "sync" ? std::optional(std::errc::io_error) : std::nullopt;
  };
  finish_job(2);
  disk.inject_fault = nullptr;
  EXPECT_THAT(results, SizeIs(2));
  now += 1s;
  for (const size_t index : {0, 1, 3}) {
    EXPECT_FALSE(writer.is_writable());
    EXPECT_TRUE(finish_job(index));
  }
  EXPECT_THAT(results, testing::AllOf(SizeIs(8), testing::Each(testing::Pair(testing::_, false))));
  EXPECT_EQ(writer.get_unsynced_bytes(), 0);
  writer.advance(now += 1s);
  EXPECT_TRUE(finish_job(0) && writer.is_writable());
}

}  // namespace
}  // namespace talvik::storage
