// Blocking operations on file system paths.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

namespace talvik {

/// Calls fsync on the file or directory `path`. Throws std::system_error on failure.
void sync_path(const std::filesystem::path& path);

/// Like std::filesystem::create_directories, but syncs the parent of each new directory.
void create_durable_directories(const std::filesystem::path& path);

/// Returns the executable file `program` in PATH or in the sbin directories, which the PATH of an
/// unprivileged user lacks. A `program` with a slash is not searched for.
std::optional<std::string> find_executable(const std::string& program);

}  // namespace talvik
