#include "roles/trigger/record/recorder.h"

#include "base/log.h"

#include <utility>

namespace talvik {
namespace {

constexpr Duration kRetryDelay = 100ms;
constexpr Duration kSpaceQueryInterval = 1s;
constexpr Duration kMaxMergedLength = 4s;  // Time offsets are 32 bits of nanoseconds.

bool has_all_times(const TriggerChunk& chunk) {
  return chunk.time_offsets.size() == chunk.interval.end_event - chunk.interval.first_event;
}

/// Extends `chunk` by `next`, or returns false if one chunk cannot describe both.
bool merge_chunk(TriggerChunk& chunk, const TriggerChunk& next) {
  TriggerInterval& interval = chunk.interval;
  if (chunk.ends_luminosity_block || !has_all_times(chunk) || !has_all_times(next) ||
      next.interval.end_time - interval.start_time > kMaxMergedLength ||
      (interval.paused_time > 0ns) != (next.interval.paused_time > 0ns)) {
    return false;
  }
  const auto shift =
      static_cast<uint32_t>((next.interval.start_time - interval.start_time).count());
  if (!chunk.types.empty() || !next.types.empty()) {
    chunk.types.resize(chunk.time_offsets.size());
    chunk.types.insert(chunk.types.end(), next.types.begin(), next.types.end());
    chunk.types.resize(chunk.time_offsets.size() + next.time_offsets.size());
  }
  for (const uint32_t offset : next.time_offsets) chunk.time_offsets.push_back(shift + offset);
  interval.extend(next.interval);
  chunk.uncertainty += next.uncertainty;
  chunk.ends_luminosity_block = next.ends_luminosity_block;
  chunk.ends_run = next.ends_run;
  chunk.corrections = next.corrections;
  return true;
}

}  // namespace

/// The files of one run.
struct Recorder::Files {
  RecordOrigin origin;
  RecordEnd end;
  std::unique_ptr<File> file;  // Of `end.luminosity_block`.
  bool are_renamed = false;
  std::map<uint32_t, Bytes> repaired_files;  // Not yet written.

  // After a failure, the next call writes the same record, or a longer one, at the same offset.
  void write_chunk(FileSystem& file_system, TriggerChunk& chunk) {
    if (end.replacement && !are_renamed) {
      rename_superseded_files(file_system, origin);
      are_renamed = true;
    }
    const uint32_t block = chunk.interval.luminosity_block;
    if (block != end.luminosity_block) {
      file.reset();
      end = {.luminosity_block = block, .previous_checksum = end.previous_checksum};
    }
    if (!file) {
      std::unique_ptr<File> opened =
          file_system.open_file(get_trigger_record_path(chunk.run, block));
      file_system.sync_directory(get_run_directory_name(chunk.run));
      file = std::move(opened);
    }
    if (end.replacement) file->write(0, *end.replacement);
    Bytes record;
    chunk.record_id = origin.get_record_id(origin.incarnation);
    chunk.previous_checksum = end.previous_checksum;
    chunk.checksum = append_trigger_chunk(record, chunk, end.file_checksum);
    file->write(end.file_size, record);
    file->sync();
    end = {block, end.file_size + record.size(), chunk.checksum, chunk.checksum};
  }
};

Recorder::Recorder(DiskQueue& disk, ChunkCallback on_synced)
    : disk_(disk), on_synced_(std::move(on_synced)) {}

void Recorder::open_run(const RecordOrigin& origin, ReadCallback on_read) {
  on_read_ = std::move(on_read);
  files_ = std::make_shared<Files>(Files{origin});
  unwritten_.clear();
  repair_state_ = RepairState::kDone;
}

void Recorder::start_repair() {
  if (needs_repair()) repair_state_ = RepairState::kStarted;
}

void Recorder::append(TriggerChunk chunk) { unwritten_.push_back(std::move(chunk)); }

void Recorder::advance(Time now) {
  if (now >= space_query_time_) submit_space_query();
  const bool is_repairing = repair_state_ == RepairState::kStarted;
  if (has_job_ || now < retry_time_ || (!on_read_ && !is_repairing && unwritten_.empty())) return;
  has_job_ = true;
  if (!wait_start_) wait_start_ = now;
  if (on_read_) return submit_read();
  is_repairing ? submit_repair() : submit_write();
}

Duration Recorder::get_wait_time(Time now) const { return now - wait_start_.value_or(now); }

void Recorder::submit_space_query() {
  space_query_time_ = kNever;
  auto free_bytes = std::make_shared<std::optional<uint64_t>>();
  disk_.submit(
      [free_bytes](FileSystem& file_system) { *free_bytes = file_system.get_free_bytes(); },
      [this, free_bytes](std::error_code /*error*/, Time now) {
        free_bytes_ = *free_bytes;
        space_query_time_ = now + kSpaceQueryInterval;
      });
}

void Recorder::submit_read() {
  auto record = std::make_shared<RecoveredRecord>();
  disk_.submit(
      [files = files_, record](FileSystem& file_system) {
        *record = recover_record(file_system, files->origin);
        files->end = record->end;
        files->repaired_files = std::move(record->repaired_files);
      },
      [this, files = files_, record](std::error_code error, Time now) {
        if (!finish_job(*files, error, now)) return;
        if (!files->repaired_files.empty()) repair_state_ = RepairState::kAwaitsClaim;
        std::exchange(on_read_, nullptr)(*record, now);
      });
}

void Recorder::submit_repair() {
  disk_.submit(
      [files = files_](FileSystem& file_system) {
        write_repaired_files(file_system, files->origin.run, files->repaired_files);
        files->repaired_files.clear();
      },
      [this, files = files_](std::error_code error, Time now) {
        if (finish_job(*files, error, now)) repair_state_ = RepairState::kDone;
      });
}

void Recorder::submit_write() {
  while (unwritten_.size() > 1 && merge_chunk(unwritten_[0], unwritten_[1])) {
    unwritten_.erase(unwritten_.begin() + 1);
  }
  auto chunk = std::make_shared<TriggerChunk>(unwritten_.front());
  disk_.submit(
      [files = files_, chunk](FileSystem& file_system) { files->write_chunk(file_system, *chunk); },
      [this, files = files_, chunk](std::error_code error, Time now) {
        if (!finish_job(*files, error, now)) return;
        unwritten_.pop_front();
        on_synced_(*chunk, now);
      });
}

// Returns true if the job succeeded and its `files` are still open.
bool Recorder::finish_job(const Files& files, std::error_code error, Time now) {
  has_job_ = false;
  const std::string previous_error = std::exchange(error_, error ? error.message() : "");
  if (error) {
    if (error_ != previous_error)
      spdlog::error("trigger record of run={}: {}", files.origin.run, error_);
    retry_time_ = now + kRetryDelay;
    return false;
  }
  wait_start_.reset();
  return &files == files_.get();
}

}  // namespace talvik
