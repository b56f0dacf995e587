#include "roles/storage/disk/space_manager.h"

#include <algorithm>

#include "roles/storage/disk/file_io.h"
#include "roles/storage/disk/segment_io.h"

namespace talvik::storage {
namespace {

/// Bounds the delay of the other jobs on the queue.
constexpr size_t kMaxRemovalsPerJob = 16;
constexpr Duration kMeasurementInterval = 5s;

/// `name` may also be that of a quarantined segment, which has a further suffix.
bool holds_only_pruned_batches(FileSystem& disk, const LedgerSummary& ledger, RunNumber run,
                               std::string_view name) {
  constexpr std::string_view kSuffix = ".tve";
  const auto segment = parse_segment_name(name.substr(0, name.find(kSuffix) + kSuffix.size()));
  const EventNumber pruned_end =
      ledger.skip_pruned_batches(run, segment ? segment->lowest_event : 0);
  if (pruned_end == UINT64_MAX || (segment && segment->highest_event < pruned_end)) return true;
  if (!segment || segment->lowest_event >= pruned_end || !name.ends_with(kSuffix)) return false;
  // A segment keeps its name when a rewrite removes its later batches.
  const auto file = disk.open_file(SegmentPath{run, *segment}.to_string(), OpenMode::kReadOnly);
  const std::optional<SegmentIndex> index = read_segment_index(*file, run);
  return index && std::ranges::all_of(index->entries, [&](const SegmentEntry& entry) {
           return entry.first_event < pruned_end;
         });
}

/// Returns true if no file of `run` is left to remove.
bool remove_files_of_run(FileSystem& disk, const LedgerSummary& ledger, RunNumber run) {
  if (!ledger.is_pruned(run) && ledger.retention.get_prune(run).block_count == 0 &&
      ledger.get_pruned_end(run) == 0)
    return true;
  const std::string directory = get_event_directory(run);
  const std::vector<std::string> names = disk.list_directory(directory);
  if (names.empty() && ledger.is_pruned(run)) {
    disk.remove_file(directory);
    disk.sync_directory(kEventDirectory);
    return false;
  }
  size_t removal_count = 0;
  const auto remove_files = [&] {
    for_each_despite_errors(names, [&](const std::string& name) {
      if (removal_count == kMaxRemovalsPerJob ||
          !holds_only_pruned_batches(disk, ledger, run, name))
        return;
      disk.remove_file((directory + "/").append(name));
      ++removal_count;
    });
  };
  // A file that cannot be removed is reported once it is the only one left.
  try_operation(remove_files, [&](const auto& /*error*/) { return removal_count > 0; });
  disk.sync_directory(directory);
  return removal_count == 0;
}

/// Returns true if no file is left to remove.
bool remove_some_files(FileSystem& disk, const LedgerSummary& ledger) {
  bool is_finished = true;
  const auto visit_runs = [&] {
    for_each_despite_errors(list_runs(disk), [&](RunNumber run) {
      is_finished = is_finished && remove_files_of_run(disk, ledger, run);
    });
  };
  try_operation(visit_runs, [&](const auto& /*error*/) { return !is_finished; });
  return is_finished;
}

uint64_t sum_file_sizes(FileSystem& disk) {
  uint64_t size_bytes = 0;
  for (const RunNumber run : list_runs(disk)) {
    for (const SegmentPath& path : list_segments(disk, run)) {
      size_bytes += disk.open_file(path.to_string(), OpenMode::kReadOnly)->get_size();
    }
  }
  return size_bytes;
}

}  // namespace

SpaceManager::PruneState SpaceManager::get_prune_state() const {
  const LedgerSummary& ledger = context_.get_pruning_ledger();
  EventNumber end_sum = 0;
  for (const LuminosityBlockPrune& prune : ledger.retention.block_prunes)
    end_sum += prune.end_event + prune.block_count;
  return {ledger.retention.last_retired_run, ledger.pruned_runs.size(), end_sum};
}

void SpaceManager::prune_files() {
  job_running_ = true;
  submit_job(
      queue_,
      [ledger = context_.get_pruning_ledger()](FileSystem& disk) {
        return remove_some_files(disk, ledger);
      },
      [this, state = get_prune_state()](std::optional<bool> finished, Time now) {
        job_running_ = false;
        if (!finished) next_prune_time_ = now + kRetryInterval;
        if (!finished.value_or(false)) return;
        deleted_ = state;
        measurement_needed_ = true;
        next_measurement_time_ = now;
      });
}

void SpaceManager::measure_files() {
  job_running_ = true;
  measurement_needed_ = false;
  submit_job(queue_, sum_file_sizes, [this](std::optional<uint64_t> size_bytes, Time now) {
    job_running_ = false;
    is_measured_ = size_bytes.has_value();
    measurement_needed_ |= size_bytes.value_or(0) == 0;  // An operator may restore files.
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
