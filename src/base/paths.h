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

/// Returns the contents of the file `path`, or `std::nullopt` if it does not exist. Throws
/// std::system_error on any other failure.
std::optional<std::string> read_file_if_exists(const std::filesystem::path& path);

/// Gives `path` the `contents`, durably. After a crash it has either these or its earlier contents.
/// It writes PATH.tmp first. Throws std::system_error on failure.
void replace_file(const std::filesystem::path& path, std::string_view contents);

/// Returns the executable file `program` in PATH or in the sbin directories, which the PATH of an
/// unprivileged user lacks. A `program` with a slash is not searched for.
std::optional<std::string> find_executable(const std::string& program);

}  // namespace talvik
