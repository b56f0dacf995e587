#include "roles/storage/intake/unrecorded_batches.h"

#include "base/log.h"
#include "ledger/restoration.h"
#include "roles/storage/disk/file_io.h"
#include "roles/storage/disk/segment_io.h"

namespace talvik::storage {

// The maintenance queue runs meanwhile, but changes no segment that has an undecided batch.
void keep_unrecorded_batches(FileSystem& disk, const LedgerSummary& restored) {
  uint64_t event_count = 0;
  for (const std::string& name : disk.list_directory(kStagingDirectory)) {
    const size_t suffix = name.find(kQuarantineSuffix);
    if (!parse_staging_name(name.substr(0, suffix))) continue;
    std::unique_ptr<File> file;
    std::vector<ScannedBatch> batches;
    const auto scan_file = [&] {
      file = open_existing_file(disk, fmt::format("{}/{}", kStagingDirectory, name));
      if (file) batches = scan_batches(*file);
    };
    // A quarantined file may never be readable, and the node does not delete it.
    try_operation(scan_file, [&](const auto& /*error*/) { return suffix != std::string::npos; });
    for (const auto& [header, entry] : batches) {
      if (restored.is_decided({header.run, header.first_event, header.batch_id})) continue;
      replace_file(
          disk,
          fmt::format("{}/{}/{:012}-{:016x}.tvb", kUnrecordedDirectory,
                      get_run_directory_name(header.run), header.first_event, header.batch_id),
          read_range(*file, entry.offset, entry.size));
      event_count += header.stored_count;
    }
  }
  if (event_count == 0) return;
  spdlog::warn(
      "{} stored events have no outcome in the restored log; their batches are kept in {}/",
      event_count, kUnrecordedDirectory);
}

}  // namespace talvik::storage
