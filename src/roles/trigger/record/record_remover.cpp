#include "roles/trigger/record/record_remover.h"

#include "format/segment_file.h"

namespace talvik {
namespace {

constexpr Duration kRemovalInterval = 10ms;

/// Returns false if there was nothing to remove.
bool remove_one_file(FileSystem& disk, RunNumber last_retired_run) {
  for (const std::string& directory : disk.list_directory("")) {
    const std::optional<RunNumber> run = parse_run_directory_name(directory);
    if (!run || *run > last_retired_run) continue;
    const std::vector<std::string> names = disk.list_directory(directory);
    disk.remove_file(names.empty() ? directory : directory + "/" + names.back());
    return true;
  }
  return false;
}

}  // namespace

void RecordRemover::remove_records(RunNumber last_retired_run, Time now) {
  if (last_retired_run <= last_removed_run_ || now < next_job_time_) return;
  next_job_time_ = kNever;
  const auto is_finished = std::make_shared<bool>(false);
  // Nothing is synced: after a power loss, the next process removes what has returned.
  disk_.submit([=](FileSystem& disk) { *is_finished = !remove_one_file(disk, last_retired_run); },
               [=, this](std::error_code /*error*/, Time completion_time) {
                 if (*is_finished) last_removed_run_ = last_retired_run;
                 next_job_time_ = completion_time + kRemovalInterval;
               });
}

}  // namespace talvik
