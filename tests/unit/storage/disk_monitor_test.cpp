#include "roles/storage/disk/disk_monitor.h"

#include <gtest/gtest.h>

#include "base/paths.h"
#include "base/posix_file_system.h"
#include "base/system.h"
#include "roles/storage/disk/file_io.h"
#include "support/memory_disk.h"

namespace talvik::storage {
namespace {

/// Keeps three queues busy with jobs of 6 s, of which one ends every 2 s. Returns the longest time
/// for which the disk was reported as stalled without interruption.
Duration measure_longest_stall(bool first_queue_hangs) {
  MemoryFileSystem disk;
  DiskMonitor monitor([&] { return std::make_unique<ManualDiskQueue>(disk); }, 1);
  std::vector<ManualDiskQueue*> manual_queues;
  std::vector<std::unique_ptr<DiskQueue>> queues;
  for (int index = 0; index < 3; ++index) {
    auto queue = std::make_unique<ManualDiskQueue>(disk);
    manual_queues.push_back(queue.get());
    queues.push_back(monitor.monitor_queue(std::move(queue)));
  }
  Duration stall_time{};
  Duration longest_stall_time{};
  for (int step = 0; step < 600; ++step) {
    const Time now = Time{} + step * 100ms;
    const int index = step / 20 % 3;
    if (step % 20 == 0 && !(first_queue_hangs && index == 0 && step > 60)) {
      manual_queues[index]->run_job();
      manual_queues[index]->run_completion(now);
      queues[index]->submit([](FileSystem& /*disk*/) {}, nullptr);
    }
    stall_time = monitor.sample_health(now) == DiskHealth::kStalled ? stall_time + 100ms : 0ns;
    longest_stall_time = std::max(longest_stall_time, stall_time);
  }
  return longest_stall_time;
}

TEST(DiskMonitorTest, end_stall_whenever_the_oldest_operation_returns) {
  EXPECT_LT(measure_longest_stall(false), 4s);
}

TEST(DiskMonitorTest, report_queue_that_hangs_beside_slow_queues) {
  EXPECT_GT(measure_longest_stall(true), 40s);
}

TEST(DiskMonitorTest, fail_while_the_directory_shows_the_disk_of_another_process) {
  MemoryFileSystem disk;
  disk.open_file("identity");
  std::vector<ManualDiskQueue*> queues;
  const auto create_queue = [&] {
    auto queue = std::make_unique<ManualDiskQueue>(disk);
    queues.push_back(queue.get());
    return queue;
  };
  Time now;
  const auto run_probe = [&](DiskMonitor& monitor) {
    monitor.advance(now += 1min);
    queues.back()->run_job();
    queues.back()->run_completion(now);
    return monitor.sample_health(now);
  };
  DiskMonitor previous_monitor(create_queue, 1);
  run_probe(previous_monitor);
  const Bytes previous_probe = read_uncached_file(disk, "probe");
  DiskMonitor monitor(create_queue, 2);
  EXPECT_EQ(run_probe(monitor), DiskHealth::kWorking);
  const Bytes own_probe = read_uncached_file(disk, "probe");
  disk.open_file("probe")->write(0, Bytes{7});  // Damage is not another disk.
  EXPECT_EQ(run_probe(monitor), DiskHealth::kWorking);

  disk.open_file("probe")->write(0, previous_probe);
  for (int count = 0; count < 3; ++count) EXPECT_EQ(run_probe(monitor), DiskHealth::kFailing);
  EXPECT_TRUE(monitor.is_unmounted());
  disk.open_file("probe")->write(0, own_probe);
  EXPECT_EQ(run_probe(monitor), DiskHealth::kWorking);
  EXPECT_TRUE(monitor.take_loss_flag());
}

TEST(DiskMonitorTest, write_nothing_to_another_disk_without_a_probe_file) {
  class InlineQueue final : public DiskQueue {
   public:
    explicit InlineQueue(const std::filesystem::path& directory)
        : disk_(create_file_system(directory)) {}
    void submit(Job job, Completion completion) override {
      const bool succeeded = try_logged_operation([&] { job(*disk_); });
      if (completion)
        completion(succeeded ? std::error_code() : make_error_code(std::errc::io_error), {});
    }

   private:
    std::unique_ptr<FileSystem> disk_;
  };
  const std::filesystem::path root = std::filesystem::temp_directory_path() /
                                     ("talvik-monitor-" + std::to_string(draw_system_random()));
  const std::filesystem::path directory = root / "storage-0";
  const auto create_queue = [&] { return std::make_unique<InlineQueue>(directory); };
  DiskMonitor monitor(create_queue, 1);
  const std::unique_ptr<DiskQueue> queue = monitor.monitor_queue(create_queue());
  const auto create_file = [&] {
    queue->submit([](FileSystem& disk) { disk.open_file("ledger"); }, nullptr);
    return exists(directory / "ledger");
  };
  const Time probe_time = Time{} + 1h;
  replace_file(directory / "identity", "storage:0 of cluster production");
  monitor.advance(probe_time);

  rename(directory, root / "own");
  create_directory(directory);
  replace_file(directory / "identity", "storage:0 of cluster other");
  EXPECT_FALSE(create_file());  // Before the next probe.
  monitor.advance(probe_time);
  EXPECT_TRUE(monitor.has_other_disk());
  EXPECT_FALSE(create_file());
  EXPECT_FALSE(exists(directory / "probe"));

  // A copy has another inode, like a disk that returns as another device.
  remove_all(directory);
  copy(root / "own", directory);
  monitor.advance(probe_time);
  EXPECT_FALSE(monitor.has_other_disk());
  EXPECT_TRUE(create_file());
  remove_all(root);
}

}  // namespace
}  // namespace talvik::storage
