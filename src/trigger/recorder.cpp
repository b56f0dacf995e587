#include "trigger/recorder.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <utility>

namespace talvik {
namespace {

constexpr Duration kRetryDelay = 100ms;

}  // namespace

/// The files of one run.
struct Recorder::Files {
  RunNumber run = 0;
  std::optional<uint32_t> open_block;
  std::unique_ptr<File> file;
  std::map<uint32_t, uint64_t> synced_sizes;  // By luminosity block; only the latest ones.

  std::vector<TriggerChunk> read_chunks(FileSystem& file_system, uint32_t first_block) {
    const std::string directory = get_run_directory_name(run);
    file_system.create_directories(directory);
    const std::vector<std::string> names = file_system.list_directory(directory);
    std::vector<TriggerChunk> chunks;
    // The block before `first_block` shows whether the run has ended.
    for (uint32_t block = std::max(first_block, 1U) - 1;; ++block) {
      const std::string path = get_trigger_record_path(run, block);
      if (std::ranges::binary_search(names, path.substr(directory.size() + 1))) {
        read_file(*file_system.open_file(path), block, chunks);
      } else if (block >= first_block) {
        break;
      }
    }
    file_system.sync_directory(directory);
    return chunks;
  }

  // The crashed process may have left a torn record, or valid records that only the page cache
  // holds. Rewriting the valid ones makes them durable even after a failed sync.
  void read_file(File& input, uint32_t block, std::vector<TriggerChunk>& chunks) {
    Bytes contents(input.get_size());
    ByteView remaining = ByteView(contents).first(input.read(0, contents));
    uint64_t valid_size = 0;
    while (const auto body = read_record(remaining, kTriggerRecordFormat)) {
      auto chunk = decode<TriggerChunk>(*body);
      if (!chunk) break;
      chunks.push_back(std::move(*chunk));
      valid_size = remaining.data() - contents.data();
    }
    input.write(0, ByteView(contents).first(valid_size));
    input.truncate(valid_size);
    input.sync();
    synced_sizes[block] = valid_size;
  }

  // After a failure, the next call writes the same records at the same offset again.
  void write_chunks(FileSystem& file_system, const std::vector<TriggerChunk>& chunks) {
    const uint32_t block = chunks.front().interval.luminosity_block;
    if (open_block != block) {
      file = file_system.open_file(get_trigger_record_path(run, block));
      file_system.sync_directory(get_run_directory_name(run));
      open_block = block;
      synced_sizes.erase(synced_sizes.begin(), synced_sizes.lower_bound(block));
    }
    Bytes records;
    for (const auto& chunk : chunks) append_record(records, kTriggerRecordFormat, encode(chunk));
    file->write(synced_sizes[block], records);
    file->sync();
    synced_sizes[block] += records.size();
  }
};

Recorder::Recorder(DiskQueue& disk, ChunkCallback on_synced)
    : disk_(disk), on_synced_(std::move(on_synced)) {}

void Recorder::open_run(RunNumber run, uint32_t first_block, ChunkCallback on_read) {
  run_ = run;
  first_block_ = first_block;
  on_read_ = std::move(on_read);
  files_ = std::make_shared<Files>(Files{.run = run});
  unwritten_.clear();
}

void Recorder::append(TriggerChunk chunk) { unwritten_.push_back(std::move(chunk)); }

void Recorder::advance(Time now) {
  if (has_job_ || now < retry_time_ || (!on_read_ && unwritten_.empty())) return;
  has_job_ = true;
  if (!wait_start_) wait_start_ = now;
  on_read_ ? submit_read() : submit_write();
}

Duration Recorder::get_wait_time(Time now) const { return now - wait_start_.value_or(now); }

void Recorder::submit_read() {
  auto chunks = std::make_shared<std::vector<TriggerChunk>>();
  disk_.submit(
      [files = files_, chunks, first_block = first_block_](FileSystem& file_system) {
        *chunks = files->read_chunks(file_system, first_block);
      },
      [this, run = run_, chunks](std::error_code error, Time now) {
        if (finish_job(run, error, now)) std::exchange(on_read_, nullptr)(*chunks, now);
      });
}

void Recorder::submit_write() {
  const uint32_t block = unwritten_.front().interval.luminosity_block;
  const auto end = std::ranges::find_if(
      unwritten_, [&](const auto& chunk) { return chunk.interval.luminosity_block != block; });
  auto chunks = std::make_shared<const std::vector<TriggerChunk>>(unwritten_.begin(), end);
  disk_.submit([files = files_,
                chunks](FileSystem& file_system) { files->write_chunks(file_system, *chunks); },
               [this, run = run_, chunks](std::error_code error, Time now) {
                 if (!finish_job(run, error, now)) return;
                 unwritten_.erase(unwritten_.begin(), unwritten_.begin() + std::ssize(*chunks));
                 on_synced_(*chunks, now);
               });
}

// Returns true if the job succeeded and its run is still open.
bool Recorder::finish_job(RunNumber run, std::error_code error, Time now) {
  has_job_ = false;
  if (error) {
    spdlog::error("trigger record of run={}: {}", run, error.message());
    retry_time_ = now + kRetryDelay;
    return false;
  }
  wait_start_.reset();
  return run == run_;
}

}  // namespace talvik
