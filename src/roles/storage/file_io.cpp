#include "roles/storage/file_io.h"

namespace talvik::storage {

std::unique_ptr<File> open_existing_file(FileSystem& disk, const std::string& path) {
  try {
    return disk.open_file(path, OpenMode::kExisting);
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::no_such_file_or_directory) throw;
    return nullptr;
  }
}

Bytes read_ledger_file(FileSystem& disk, uint64_t file_index) {
  const std::unique_ptr<File> file = open_existing_file(disk, get_ledger_file_path(file_index));
  return file ? read_range(*file, 0, UINT64_MAX) : Bytes{};
}

void replace_ledger_file(FileSystem& disk, uint64_t file_index, ByteView contents) {
  replace_file(disk, get_ledger_file_path(file_index), contents);
}

}  // namespace talvik::storage
