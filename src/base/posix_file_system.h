#pragma once

#include <filesystem>

#include "base/disk.h"

namespace talvik {

/// Creates `directory` durably if it does not exist. Throws std::system_error if that fails.
std::unique_ptr<FileSystem> create_file_system(const std::filesystem::path& directory);

}  // namespace talvik
