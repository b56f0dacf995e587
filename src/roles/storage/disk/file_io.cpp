#include "roles/storage/disk/file_io.h"

#include <filesystem>

#include "base/log.h"

namespace talvik::storage {
namespace {

/// Returns nothing if `path` does not exist.
Bytes read_from_disk(FileSystem& disk, const std::string& path) {
  const std::unique_ptr<File> file = open_existing_file(disk, path);
  if (!file) return {};
  file->drop_cache();
  return read_range(*file, 0, UINT64_MAX);
}

}  // namespace

bool is_disk_full(const std::system_error& error) {
  return error.code() == std::errc::no_space_on_device || error.code().value() == EDQUOT;
}

bool is_file_fault(const std::system_error& error) {
  // ext4 and XFS report a bad checksum as EBADMSG, and a corrupt structure as EUCLEAN.
  constexpr std::array kCodes = {EIO, EBADMSG, EUCLEAN, ENODATA, EACCES, EPERM, EISDIR, ELOOP};
  return std::ranges::count(kCodes, error.code().value()) > 0;
}

bool try_logged_operation(const std::function<void()>& operation) {
  return try_operation(operation, [](const std::system_error& error) {
    spdlog::warn("disk operation failed: {}", error.what());
    return true;
  });
}

void sync_if_writable(const std::function<void()>& operation) {
  try_operation(operation, [](const std::system_error& error) {
    return error.code() == std::errc::read_only_file_system;
  });
}

std::unique_ptr<File> open_existing_file(FileSystem& disk, const std::string& path) {
  try {
    return disk.open_file(path, OpenMode::kReadOnly);
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::no_such_file_or_directory) throw;
    return nullptr;
  }
}

Bytes read_uncached_file(FileSystem& disk, const std::string& path) {
  Bytes contents;
  try_operation([&] { contents = read_from_disk(disk, path); }, is_file_fault);
  return contents;
}

void check_disk_readable(FileSystem& disk) {
  bool is_readable = false;
  const auto read_files = [&] {
    for_each_despite_errors(std::array{kLabelPath, kProbePath}, [&](const char* path) {
      is_readable = is_readable || !read_from_disk(disk, path).empty();
    });
  };
  try_operation(read_files, [&](const auto& /*error*/) { return is_readable; });
}

void quarantine_file(FileSystem& disk, const std::string& path, std::string_view reason) {
  check_disk_readable(disk);
  const std::filesystem::path source = path;
  const std::vector<std::string> names = disk.list_directory(source.parent_path());
  std::filesystem::path target;
  for (int attempt = 1;
       target.empty() || std::ranges::binary_search(names, target.filename().string()); ++attempt) {
    target = fmt::format("{}{}{}", path, kQuarantineSuffix, attempt);
  }
  disk.rename_file(path, target);
  spdlog::warn("{} {}, and is kept as {}", path, reason, target.string());
}

Bytes read_ledger_file(FileSystem& disk, uint64_t file_index) {
  const std::unique_ptr<File> file = open_existing_file(disk, get_ledger_file_path(file_index));
  return file ? read_range(*file, 0, UINT64_MAX) : Bytes{};
}

void replace_ledger_file(FileSystem& disk, uint64_t file_index, ByteView contents) {
  const std::string path = get_ledger_file_path(file_index);
  try {
    replace_file(disk, path, contents);
  } catch (const std::system_error& error) {
    if (!is_disk_full(error)) throw;
    disk.remove_file(get_replacement_path(path));
    // An interrupted write in place is harmless if it changes no byte before the first damage.
    const Bytes existing = read_ledger_file(disk, file_index);
    const std::optional<LedgerFile> parsed = parse_ledger_file(existing, file_index);
    const size_t common_size = std::min(parsed ? parsed->valid_size : 0, contents.size());
    if (existing.empty() ||
        !std::ranges::equal(ByteView(existing).first(common_size), contents.first(common_size))) {
      throw;
    }
    // After a failed sync, pages are clean but not durable, so equal bytes are written too.
    const std::unique_ptr<File> file = disk.open_file(path, OpenMode::kExisting);
    file->write(0, contents);
    file->truncate(contents.size());
    file->sync();
    disk.sync_directory(get_ledger_directory(file_index));
  }
}

}  // namespace talvik::storage
