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
  DiskMonitor monitor([&] { return std::make_unique<ManualDiskQueue>(disk); });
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

}  // namespace
}  // namespace talvik::storage
