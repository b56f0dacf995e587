#include "roles/trigger/record/record_remover.h"

#include <gmock/gmock.h>

#include "format/segment_file.h"
#include "format/trigger_record.h"
#include "support/memory_disk.h"

namespace talvik {
namespace {

void run_remover(MemoryFileSystem& disk, int job_count) {
  ManualDiskQueue queue(disk);
  RecordRemover remover(queue);
  for (Time now; job_count-- > 0; now += 1s) {
    remover.remove_records(2, now);
    queue.run_job();
    queue.run_completion(now);
  }
}

TEST(RecordRemoverTest, remove_only_retired_runs_after_a_power_loss_at_any_step) {
  for (int job_count = 0; job_count < 8; ++job_count) {
    MemoryFileSystem disk;
    for (const RunNumber run : {1, 2, 3}) {
      disk.create_directories(get_run_directory_name(run));
      for (const uint32_t block : {0, 1}) disk.open_file(get_trigger_record_path(run, block));
      disk.sync_directory(get_run_directory_name(run));
    }
    run_remover(disk, job_count);
    disk.lose_power();
    run_remover(disk, 8);
    EXPECT_THAT(disk.list_directory(""), testing::ElementsAre(get_run_directory_name(3)));
    EXPECT_EQ(disk.get_files().size(), 2) << "job_count=" << job_count;
  }
}

}  // namespace
}  // namespace talvik
