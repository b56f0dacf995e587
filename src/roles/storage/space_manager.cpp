#include "roles/storage/space_manager.h"

#include <algorithm>

#include "roles/storage/segment_io.h"

namespace talvik::storage {
namespace {

/// Bounds the delay of the other jobs on the queue.
constexpr size_t kMaxRemovalsPerJob = 16;
constexpr Duration kMeasurementInterval = 5s;

/// Returns true if no file of `pruned_runs` is left.
bool remove_some_files(FileSystem& disk, const std::vector<RunNumber>& pruned_runs) {
  const std::vector<RunNumber> runs = list_runs(disk);
  const auto run = std::ranges::find_first_of(runs, pruned_runs);
  if (run == runs.end()) return true;
  const std::string directory = get_event_directory(*run);
  std::vector<std::string> names = disk.list_directory(directory);
  if (names.empty()) {
    disk.remove_file(directory);
    disk.sync_directory(kEventDirectory);
    return false;
  }
  names.resize(std::min(names.size(), kMaxRemovalsPerJob));
  for (const std::string& name : names) disk.remove_file((directory + "/").append(name));
  disk.sync_directory(directory);
  return false;
}

uint64_t sum_file_sizes(FileSystem& disk) {
  uint64_t size_bytes = 0;
  for (const RunNumber run : list_runs(disk)) {
    for (const SegmentPath& path : list_segments(disk, run)) {
      size_bytes += disk.open_file(path.to_string(), OpenMode::kExisting)->get_size();
    }
  }
  return size_bytes;
}

}  // namespace

void SpaceManager::prune_files() {
  job_running_ = true;
  const std::vector<RunNumber>& runs = context_.get_pruning_ledger().pruned_runs;
  submit_job(
      queue_, [runs](FileSystem& disk) { return remove_some_files(disk, runs); },
      [this, run_count = runs.size()](std::optional<bool> finished, Time now) {
        job_running_ = false;
        if (!finished) next_prune_time_ = now + kRetryInterval;
        if (!finished.value_or(false)) return;
        pruned_count_ = run_count;
        measurement_needed_ = true;
        next_measurement_time_ = now;
      });
}

void SpaceManager::measure_files() {
  job_running_ = true;
  measurement_needed_ = false;
  submit_job(queue_, sum_file_sizes, [this](std::optional<uint64_t> size_bytes, Time now) {
    job_running_ = false;
    measurement_needed_ |= !size_bytes;
    stored_bytes_ = size_bytes.value_or(stored_bytes_);
    next_measurement_time_ = now + kMeasurementInterval;
  });
}

Time SpaceManager::advance(Time now) {
  if (job_running_ || (!is_pruning() && !measurement_needed_)) return kNever;
  const Time due_time = is_pruning() ? next_prune_time_ : next_measurement_time_;
  if (now < due_time) return due_time;
  if (is_pruning()) {
    prune_files();
  } else {
    measure_files();
  }
  return kNever;
}

}  // namespace talvik::storage
