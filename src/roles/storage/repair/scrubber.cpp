#include "roles/storage/repair/scrubber.h"

#include <algorithm>
#include <utility>

#include "roles/storage/disk/file_io.h"
#include "roles/storage/disk/segment_io.h"

namespace talvik::storage {
namespace {

/// One step reads about this much, which bounds the delay of the other jobs on its queue.
constexpr uint64_t kStepBytes = 4 << 20;

struct StepResult {
  uint64_t read_bytes = 0;
  bool pass_finished = false;
};

}  // namespace

/// The position in the list of all published segments.
class Scrubber::Pass {
 public:
  /// True once after a step found damage, also if its rewrite then failed: a partial rewrite may
  /// already have removed batches.
  bool take_damage_flag() { return std::exchange(found_damage_, false); }

  bool has_unrepaired_damage() const { return !unrepaired_paths_.empty(); }

  StepResult run_step(FileSystem& disk) {
    if (segments_.empty()) return list_next_run(disk);
    // The position moves on first, so that a file that always fails does not end the scrub.
    const SegmentPath path = segments_.back();
    segments_.pop_back();
    uint64_t offset = std::exchange(offset_, 0);
    StepResult result;
    const auto verify_file = [&] {
      const std::unique_ptr<File> file = open_existing_file(disk, path.to_string());
      if (!file) {
        offset = 0;
        return;
      }
      file->drop_cache();
      found_damage_ = !verify_range(*file, path.run, offset, result.read_bytes);
      file->drop_cache();
    };
    if (!try_operation(verify_file, is_file_fault)) {
      segments_.push_back(path);  // The scrub waits here for as long as the whole disk fails.
      check_disk_readable(disk);
      segments_.pop_back();
      found_damage_ = true;
    }
    if (found_damage_) {
      if (!has_readable_index(disk, path)) {
        unrepaired_paths_.erase(path.to_string());  // The inventory counts its batches.
      } else {
        unrepaired_paths_.insert(path.to_string());
      }
      rewrite_segment(disk, path, {});
      unrepaired_paths_.erase(path.to_string());
    } else if (offset != 0) {
      segments_.push_back(path);
      offset_ = offset;
    } else {
      unrepaired_paths_.erase(path.to_string());
    }
    return result;
  }

 private:
  StepResult list_next_run(FileSystem& disk) {
    const std::vector<RunNumber> runs = list_runs(disk);
    const auto next = std::ranges::upper_bound(runs, run_);
    run_ = next == runs.end() ? 0 : *next;
    if (run_ != 0) {
      segments_ = list_segments(disk, run_);
      remove_redundant_quarantined_files(disk, run_);
    }
    std::erase_if(unrepaired_paths_, [&](const std::string& path) {
      bool exists = true;
      try_operation([&] { exists = open_existing_file(disk, path) != nullptr; }, is_file_fault);
      return !exists;
    });
    return {.pass_finished = run_ == 0};
  }

  static bool verify_gap(File& file, uint64_t offset, uint64_t end, uint64_t& read_bytes) {
    for (; offset < end; offset += kStepBytes) {
      const Bytes bytes = read_range(file, offset, std::min(kStepBytes, end - offset));
      read_bytes += bytes.size();
      if (!is_all_zero(bytes)) return false;
    }
    return true;
  }

  /// Verifies batches from `offset` on, and sets it to the next one, or to 0 after the last.
  static bool verify_range(File& file, RunNumber run, uint64_t& offset, uint64_t& read_bytes) {
    const std::optional<SegmentIndex> index = read_segment_index(file, run);
    if (!index) return false;
    read_bytes = 2 * kSegmentAlignment;
    Bytes buffer;
    uint64_t gap_offset = kSegmentAlignment;
    for (const SegmentEntry& entry : index->entries) {
      const uint64_t previous_end = std::exchange(gap_offset, entry.offset + entry.size);
      if (entry.offset < offset) continue;
      if (read_bytes >= kStepBytes) {
        offset = entry.offset;
        return true;
      }
      read_bytes += entry.size;
      if (!verify_gap(file, previous_end, entry.offset, read_bytes) ||
          !read_batch(file, run, entry, buffer)) {
        return false;
      }
    }
    offset = 0;
    return verify_gap(file, gap_offset, index->header.index_offset, read_bytes);
  }

  RunNumber run_ = 0;
  std::vector<SegmentPath> segments_;  // The rest of `run_`; the last one is being verified.
  uint64_t offset_ = 0;
  bool found_damage_ = false;
  std::set<std::string> unrepaired_paths_;  // Damaged files whose rewrite failed.
};

Scrubber::Scrubber(const StorageConfig& config, DiskQueue& maintenance_queue,
                   std::function<void()> report_loss)
    : config_(config),
      queue_(maintenance_queue),
      report_loss_(std::move(report_loss)),
      pass_(std::make_shared<Pass>()) {}

Time Scrubber::advance(Time now) {
  if (job_running_) return kNever;
  if (now < next_step_time_) return next_step_time_;
  job_running_ = true;
  submit_job(
      queue_, [pass = pass_](FileSystem& disk) { return pass->run_step(disk); },
      [this](std::optional<StepResult>& step, Time time) {
        job_running_ = false;
        has_unrepaired_damage_ = pass_->has_unrepaired_damage();
        if (pass_->take_damage_flag()) report_loss_();
        next_step_time_ = time + (!step ? kRetryInterval
                                  : step->pass_finished
                                      ? config_.scrub_interval
                                      : get_transfer_time(step->read_bytes, config_.scrub_rate));
      });
  return kNever;
}

}  // namespace talvik::storage
