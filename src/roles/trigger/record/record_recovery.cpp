#include "roles/trigger/record/record_recovery.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/file_replacement.h"
#include "format/released_lineage.h"
#include "roles/trigger/record/record_repair.h"

namespace talvik {
namespace {

Bytes read_contents(FileSystem& file_system, const std::string& path) {
  return read_range(*file_system.open_file(path), 0, UINT64_MAX);
}

/// Returns the file of `chunks`, and sets their checksums to those in that file.
Bytes encode_chunks(std::vector<TriggerChunk>& chunks) {
  Bytes contents;
  uint64_t checksum = 0;
  for (TriggerChunk& chunk : chunks)
    checksum = chunk.checksum = append_trigger_chunk(contents, chunk, checksum);
  return contents;
}

void write_contents(FileSystem& file_system, const std::string& path, ByteView contents) {
  const std::unique_ptr<File> file = file_system.open_file(path);
  file->write(0, contents);
  file->truncate(contents.size());
  file->sync();
}

/// True if the file begins with `records`, and has no further intact chunk.
bool has_only_records(FileSystem& file_system, const std::string& path, ByteView records) {
  const Bytes contents = read_contents(file_system, path);
  return std::ranges::mismatch(records, contents).in1 == records.end() &&
         scan_trigger_chunks(ByteView(contents).subspan(records.size())).empty();
}

/// True if `chunk` ends or begins at `checksum`, even if earlier bytes of its file are damaged.
bool has_checksum(const TriggerChunk& chunk, uint64_t checksum) {
  return ends_at_checksum(chunk, checksum) || chunk.previous_checksum == checksum;
}

/// The files of one run.
class RunFiles {
 public:
  RunFiles(FileSystem& file_system, const RecordOrigin& origin)
      : file_system_(file_system),
        origin_(origin),
        directory_(get_run_directory_name(origin.run)),
        names_(file_system.list_directory(directory_)) {}

  size_t count_blocks() const {
    return std::ranges::count_if(names_, [](const auto& name) { return name.ends_with(".tvt"); });
  }
  bool has_block(uint32_t block) const {
    return has_file(get_trigger_record_path(origin_.run, block));
  }
  std::vector<TriggerChunk> read_chunks(uint32_t block) const {
    return scan_trigger_chunks(read_file(get_trigger_record_path(origin_.run, block)));
  }

  /// True if the file with `chunks` is of the history in which `progress` was committed.
  bool is_committed(std::span<const TriggerChunk> chunks, const TriggerProgress& progress) const {
    const auto matches = [&](const TriggerChunk& chunk) {
      return progress.checksum != 0
                 ? has_checksum(chunk, progress.checksum)
                 : chunk.record_id >> 32 == origin_.get_record_id(0) >> 32 && chunk.record_id != 0;
    };
    return std::ranges::any_of(chunks, matches) ||
           (progress.checksum == 0 && is_valid_released_file(chunks));
  }

 private:
  bool has_file(const std::string& path) const {
    return std::ranges::binary_search(names_, path.substr(directory_.size() + 1));
  }
  Bytes read_file(const std::string& path) const {
    return has_file(path) ? read_contents(file_system_, path) : Bytes{};
  }

  /// For a run that was open at the upgrade. The ledger must show that a process has driven it.
  bool is_valid_released_file(std::span<const TriggerChunk> chunks) const {
    const bool has_begun = origin_.previous_incarnation != 0 || origin_.run_id == 0 ||
                           origin_.pending_blocks.open.interval.end_time > 0ns;
    return has_begun && !chunks.empty() && std::ranges::none_of(chunks, &TriggerChunk::record_id) &&
           count_released_blocks(read_file(get_trigger_lineage_path(origin_.run)),
                                 origin_.previous_incarnation) == kAllLuminosityBlocks;
  }

  FileSystem& file_system_;
  const RecordOrigin& origin_;
  std::string directory_;
  std::vector<std::string> names_;
};

}  // namespace

void rename_superseded_files(FileSystem& file_system, const RecordOrigin& origin) {
  const std::string directory = get_run_directory_name(origin.run);
  const std::string first_path =
      get_trigger_record_path(origin.run, origin.pending_blocks.open.interval.luminosity_block);
  for (const std::string& name : file_system.list_directory(directory)) {
    const std::string path = fmt::format("{}/{}", directory, name);
    if (path < first_path || !path.ends_with(".tvt")) continue;
    file_system.rename_file(path, fmt::format("{}.superseded-{:016x}", path, origin.incarnation));
  }
  file_system.sync_directory(directory);
}

void write_repaired_files(FileSystem& file_system, RunNumber run,
                          const std::map<uint32_t, Bytes>& files) {
  for (const auto& [block, contents] : files)
    replace_file(file_system, get_trigger_record_path(run, block), contents);
}

RecoveredRecord recover_record(FileSystem& file_system, const RecordOrigin& origin) {
  const std::string directory = get_run_directory_name(origin.run);
  const bool had_directory = std::ranges::binary_search(file_system.list_directory(""), directory);
  file_system.create_directories(directory);
  const RunFiles files(file_system, origin);
  const TriggerProgress& open = origin.pending_blocks.open;
  const uint32_t open_block = open.interval.luminosity_block;
  RecoveredRecord record;
  ChunksByLuminosityBlock chunks;
  for (const TriggerProgress& closed : origin.pending_blocks.closed) {
    std::vector<TriggerChunk> block_chunks = files.read_chunks(closed.interval.luminosity_block);
    if (files.is_committed(block_chunks, closed))
      chunks[closed.interval.luminosity_block] = std::move(block_chunks);
  }

  // An empty open block has the checksum of the previous one.
  std::vector<TriggerChunk> previous_chunks;
  if (open_block > 0) previous_chunks = files.read_chunks(open_block - 1);
  if (!files.is_committed(previous_chunks, open)) previous_chunks.clear();
  std::vector<TriggerChunk> open_chunks = files.read_chunks(open_block);
  const bool is_committed = !previous_chunks.empty() || files.is_committed(open_chunks, open);
  // The last committed chunks may be damaged. What the reservation's holder wrote is still valid.
  const bool is_continued =
      is_committed ||
      (origin.previous_incarnation != 0 &&
       std::ranges::count(open_chunks, origin.get_record_id(origin.previous_incarnation),
                          &TriggerChunk::record_id) > 0);
  // After this process has claimed the run, a released lineage no longer confirms the file.
  const bool is_released = is_committed && open.checksum == 0 && !open_chunks.empty() &&
                           std::ranges::none_of(open_chunks, &TriggerChunk::record_id);
  if (is_released) open_chunks.front().record_id = origin.get_record_id(0);
  const bool is_unused = had_directory && files.count_blocks() == (files.has_block(0) ? 1 : 0) &&
                         open_chunks.empty() && open_block == 0 &&
                         open.get_end() == get_start_position(open.interval);
  record.is_missing = !is_committed && !is_unused;
  if (origin.pending_blocks.closed.empty()) record.chunks = std::move(previous_chunks);
  // A history begins on a disk with rename_superseded_files, so all later files belong to it.
  if (is_continued && files.has_block(open_block)) {
    chunks[open_block] = std::move(open_chunks);
    for (uint32_t block = open_block + 1; files.has_block(block); ++block)
      chunks[block] = files.read_chunks(block);
  }
  repair_chunks(origin.pending_blocks, chunks);

  RecordEnd& end = record.end;
  end = {.luminosity_block = open_block, .previous_checksum = open.checksum};
  if (!is_continued) end.replacement.emplace();
  for (auto& [block, block_chunks] : chunks) {
    // The file of a closed block is final: no other one could have its checksum.
    if (block >= open_block) {
      Bytes contents = encode_chunks(block_chunks);
      if (!block_chunks.empty()) {
        const TriggerChunk& last = block_chunks.back();
        end = {block, contents.size(), last.checksum, end.previous_checksum};
        if (get_end_position(last.interval, last.ends_luminosity_block) > open.get_end())
          end.previous_checksum = last.checksum;
      }
      const std::string path = get_trigger_record_path(origin.run, block);
      if (!is_continued) {
        end.replacement = std::move(contents);
      } else if (has_only_records(file_system, path, contents)) {
        // Valid records may be only in the page cache, even after a failed sync.
        write_contents(file_system, path, contents);
      } else if (is_released && block == open_block) {
        replace_file(file_system, path, contents);
      } else {
        record.repaired_files[block] = std::move(contents);
      }
    }
    std::ranges::move(block_chunks, std::back_inserter(record.chunks));
  }
  file_system.sync_directory(directory);
  return record;
}

}  // namespace talvik
