#pragma once

#include "base/file_lock.h"
#include "config/config.h"
#include "deploy/console.h"

namespace talvik {

/// Creates `directory` and locks it for this process until the result is closed.
/// Throws InputError if another launcher holds it, or if it is not writable. With
/// `allows_read_only`, a directory that a launcher has used may be on a read-only file system.
FileLock lock_data_directory(const std::filesystem::path& directory, bool allows_read_only = false);

/// Returns the launcher that holds the lock of `directory`. Throws InputError if that is unknown.
std::optional<pid_t> find_launcher(const std::filesystem::path& directory);

/// Returns a launcher of `directory` whose lock file a mount has hidden, or that was deleted.
std::optional<pid_t> find_hidden_launcher(const std::filesystem::path& directory);

/// Throws InputError if a node runs on a subdirectory of `directory`, or if that is unknown.
void check_no_running_node(const std::filesystem::path& directory);

/// Each readout of the launcher holds a shared lock on this file while a run needs its buffer. The
/// readouts and the watchdog inherit the descriptor, because a mount or a deletion changes the file
/// that its path names.
FileLock open_run_lock(const std::filesystem::path& directory);

using DirectoryId = std::pair<dev_t, ino_t>;
/// Returns `std::nullopt` if `directory` is inaccessible.
std::optional<DirectoryId> read_directory_id(const std::filesystem::path& directory);

enum class DirectoryState : uint8_t {
  kUnknown,  ///< It has no node's lock file.
  kRunning,  ///< A node or a launcher runs on it.
  kStopped,  ///< A manager at an address of its cluster file may belong to a later cluster.
};
DirectoryState get_directory_state(const std::filesystem::path& directory);

std::filesystem::path get_log_directory(const std::filesystem::path& directory);
inline constexpr const char* kDiscardedLogPath = "/dev/null";
/// Creates the log at `path` and returns that path, or kDiscardedLogPath on a read-only file
/// system.
std::filesystem::path prepare_log_file(const std::filesystem::path& path, Console& console);
std::filesystem::path get_cluster_file_path(const std::filesystem::path& directory);

/// Returns the cluster whose data is in `directory`, or nothing if it holds no data. Throws
/// InputError if `scenario` cannot continue it, or if files of unknown origin are in the way.
std::optional<Config> read_previous_cluster(const std::filesystem::path& directory,
                                            const Config& scenario);

/// Throws InputError if `previous`, read from `directory`, is one host's part of a cluster whose
/// nodes its own [[host]] tables place.
void check_local_cluster(const std::filesystem::path& directory, const Config& previous);

void write_cluster_file(const std::filesystem::path& directory, const Config& config);

}  // namespace talvik
