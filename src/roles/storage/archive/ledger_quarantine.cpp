#include "roles/storage/archive/ledger_quarantine.h"

#include <algorithm>

#include "base/log.h"
#include "roles/storage/disk/file_io.h"

namespace talvik::storage {
namespace {

struct QuarantinedFile {
  uint64_t file_index = 0;
  std::string path;
};

/// Returns them in the order of the ledger.
std::vector<QuarantinedFile> list_quarantined_files(FileSystem& disk) {
  std::vector<QuarantinedFile> files;
  for (const std::string& directory_name : disk.list_directory(kLedgerDirectory)) {
    const std::string directory = fmt::format("{}/{}", kLedgerDirectory, directory_name);
    for (const std::string& name : disk.list_directory(directory)) {
      const size_t suffix = name.find(kQuarantineSuffix);
      if (suffix == std::string::npos) continue;
      if (const auto file_index = parse_ledger_file_name(name.substr(0, suffix)))
        files.push_back({*file_index, fmt::format("{}/{}", directory, name)});
    }
  }
  return files;
}

/// Returns false if the file is of another history than the archive, which makes the later ones so.
bool restore_file(FileSystem& disk, const QuarantinedFile& quarantined,
                  const LedgerSummary& archived, QuarantineCheck& check) {
  const uint64_t file_index = quarantined.file_index;
  const std::string path = get_ledger_file_path(file_index);
  const Bytes current_contents = read_ledger_file(disk, file_index);
  const std::optional<LedgerFile> current = parse_ledger_file(current_contents, file_index);
  const size_t current_count = current ? current->entries.size() : 0;
  if (current_count == kLedgerFileEntries) return true;

  const std::unique_ptr<File> source = disk.open_file(quarantined.path, OpenMode::kReadOnly);
  source->sync();
  source->drop_cache();
  const Bytes contents = read_range(*source, 0, UINT64_MAX);
  const std::optional<LedgerFile> file = parse_ledger_file(contents, file_index);
  if (!file || file->entries.empty()) return true;
  if (const size_t count = std::min(current_count, file->entries.size());
      count > 0 && !std::ranges::equal(current->entries[count - 1], file->entries[count - 1]))
    return false;
  if (file->entries.size() <= current_count) return true;
  if (const auto next = parse_ledger_summary(read_ledger_file(disk, file_index + 1))) {
    if (next->position != file->end) return file->entries.size() < kLedgerFileEntries;
  }
  const LedgerPosition& start = file->summary.position;
  if (start.sequence == archived.position.sequence && start != archived.position) return false;
  if (start.sequence > archived.position.sequence && !is_same_ledger(archived, file->summary))
    return false;
  if (file->summary.ledger_id != 0 && archived.ledger_id != 0 &&
      file->summary.ledger_id != archived.ledger_id)
    return false;

  disk.rename_file(quarantined.path, path);
  check.restored_sequence = file->end.sequence;
  spdlog::info("{} is readable again, and is restored as {}", quarantined.path, path);
  disk.sync_directory(get_ledger_directory(file_index));
  return true;
}

}  // namespace

QuarantineCheck restore_quarantined_ledger_files(FileSystem& disk, const LedgerSummary& archived) {
  QuarantineCheck check;
  const auto record_failure = [&](const auto& /*error*/) { return check.has_failed = true; };
  std::vector<QuarantinedFile> files;
  try_operation([&] { files = list_quarantined_files(disk); }, record_failure);
  bool is_same_history = true;
  for (const QuarantinedFile& file : files) {
    if (!is_same_history || file.file_index < archived.retention.get_first_kept_file()) continue;
    try_operation([&] { is_same_history = restore_file(disk, file, archived, check); },
                  record_failure);
  }
  return check;
}

}  // namespace talvik::storage
