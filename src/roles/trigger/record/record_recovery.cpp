#include "roles/trigger/record/record_recovery.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/file_replacement.h"
#include "roles/trigger/record/record_repair.h"

namespace talvik {
namespace {

Bytes read_contents(FileSystem& file_system, const std::string& path) {
  return read_range(*file_system.open_file(path), 0, UINT64_MAX);
}

/// Returns the intact chunks, also those after damaged bytes.
std::vector<TriggerChunk> scan_chunks(ByteView input) {
  std::vector<TriggerChunk> chunks;
  while (!input.empty()) {
    if (std::optional<TriggerChunk> chunk = read_trigger_chunk(input)) {
      chunks.push_back(std::move(*chunk));
    } else {
      input = input.subspan(1);
    }
  }
  return chunks;
}

void write_contents(FileSystem& file_system, const std::string& path, ByteView contents) {
  const std::unique_ptr<File> file = file_system.open_file(path);
  file->write(0, contents);
  file->truncate(contents.size());
  file->sync();
}

// Valid records may be only in the page cache, even after a failed sync, so all are written again.
// A file in which records move is replaced atomically.
uint64_t write_file(FileSystem& file_system, const std::string& path,
                    const std::vector<TriggerChunk>& chunks) {
  Bytes records;
  for (const TriggerChunk& chunk : chunks) append_trigger_chunk(records, chunk);
  const Bytes contents = read_contents(file_system, path);
  const bool is_prefix = std::ranges::mismatch(records, contents).in1 == records.end();
  (is_prefix ? write_contents : replace_file)(file_system, path, records);
  return records.size();
}

/// Hides the files from `first_block` on from every reader. They keep times that exist nowhere
/// else.
void rename_superseded_files(FileSystem& file_system, const RecordOrigin& origin,
                             uint32_t first_block) {
  const std::string directory = get_run_directory_name(origin.run);
  const std::string first_path = get_trigger_record_path(origin.run, first_block);
  for (const std::string& name : file_system.list_directory(directory)) {
    const std::string path = fmt::format("{}/{}", directory, name);
    if (path < first_path || !path.ends_with(".tvt")) continue;
    file_system.rename_file(path, fmt::format("{}.superseded-{:016x}", path, origin.incarnation));
  }
  file_system.sync_directory(directory);
}

/// `restore-log` frees the number of a run that no archive has. A missing reservation alone proves
/// nothing, because `origin` may come from an outdated manager. The lineage of an earlier release
/// lacks `run_id`, so it must have the last trigger process, unless the run has stopped. A record
/// without a lineage is valid only if the ledger shows that some process has driven the run.
bool is_record_of_lost_run(const TriggerLineage& lineage, const RecordOrigin& origin) {
  if (lineage.incarnations.empty()) {
    const TriggerInterval& committed = origin.pending_blocks.open.interval;
    return origin.run_id != 0 && origin.previous_incarnation == 0 && committed.end_time == 0ns;
  }
  if (origin.is_stopped &&
      std::ranges::count(lineage.incarnations, TriggerLineage::kRunIdMarker) == 0) {
    return false;
  }
  return lineage.is_superseded_by(origin.run_id) &&
         std::ranges::count(lineage.incarnations, origin.previous_incarnation) == 0;
}

void recover_lineage(FileSystem& file_system, const RecordOrigin& origin, RecoveredRecord& record) {
  TriggerLineage& lineage = record.lineage;
  lineage = parse_lineage_file(read_contents(file_system, get_trigger_lineage_path(origin.run)));
  if (!record.is_new && is_record_of_lost_run(lineage, origin)) {
    rename_superseded_files(file_system, origin, 0);
    lineage = {};
    record.is_new = true;
  } else if (lineage.is_superseded_by(origin.previous_incarnation)) {
    rename_superseded_files(file_system, origin, lineage.confirmed_block_count);
    record.is_new = true;
  }
  if (origin.is_stopped) return;
  const uint64_t marker = origin.run_id != 0 ? TriggerLineage::kRunIdMarker : 0;
  for (const uint64_t incarnation :
       {marker, origin.run_id, origin.previous_incarnation, origin.incarnation}) {
    if (incarnation != 0 && std::ranges::count(lineage.incarnations, incarnation) == 0) {
      lineage.incarnations.push_back(incarnation);
    }
  }
  lineage.confirmed_block_count = std::max(lineage.confirmed_block_count, origin.get_first_block());
  write_lineage(file_system, origin.run, lineage);
}

}  // namespace

void write_lineage(FileSystem& file_system, RunNumber run, const TriggerLineage& lineage) {
  replace_file(file_system, get_trigger_lineage_path(run), encode_lineage_file(lineage));
}

RecoveredRecord recover_record(FileSystem& file_system, const RecordOrigin& origin) {
  const RunNumber run = origin.run;
  const uint32_t first_block = origin.get_first_block();
  const std::string directory = get_run_directory_name(run);
  RecoveredRecord record;
  record.is_new = !std::ranges::binary_search(file_system.list_directory(""), directory);
  file_system.create_directories(directory);
  recover_lineage(file_system, origin, record);
  const std::vector<std::string> names = file_system.list_directory(directory);
  ChunksByLuminosityBlock chunks;
  for (uint32_t block = std::max(first_block, 1U) - 1;; ++block) {
    const std::string path = get_trigger_record_path(run, block);
    if (std::ranges::binary_search(names, path.substr(directory.size() + 1))) {
      (block < first_block ? record.chunks : chunks[block]) =
          scan_chunks(read_contents(file_system, path));
    } else if (block >= origin.pending_blocks.open.interval.luminosity_block) {
      break;
    }
  }
  repair_chunks(origin.pending_blocks, chunks);
  for (auto& [block, block_chunks] : chunks) {
    record.file_sizes[block] =
        write_file(file_system, get_trigger_record_path(run, block), block_chunks);
    std::ranges::move(block_chunks, std::back_inserter(record.chunks));
  }
  file_system.sync_directory(directory);
  return record;
}

}  // namespace talvik
