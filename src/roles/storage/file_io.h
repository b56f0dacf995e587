// Blocking helpers for disk jobs. They throw std::system_error on failure.
#pragma once

#include <optional>

#include "base/file_replacement.h"
#include "ledger/ledger_file.h"

namespace talvik::storage {

/// Returns nullptr if `path` does not exist.
std::unique_ptr<File> open_existing_file(FileSystem& disk, const std::string& path);

/// Returns the contents of a ledger file, or nothing if it does not exist.
Bytes read_ledger_file(FileSystem& disk, uint64_t file_index);

/// Creates or replaces a ledger file atomically and durably. Only one queue may call this.
void replace_ledger_file(FileSystem& disk, uint64_t file_index, ByteView contents);

}  // namespace talvik::storage
