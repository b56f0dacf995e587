#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "base/system.h"

namespace talvik {

struct SpawnOptions {
  std::vector<std::string> arguments;    ///< Those after the program name.
  std::vector<std::string> environment;  ///< "NAME=VALUE" entries; they override inherited ones.
  std::filesystem::path log_path;        ///< Standard output and error are appended to it.
  /// Runs in the child before exec, so it must be async-signal-safe. Returns false on failure.
  std::function<bool()> prepare;
};

/// Starts this executable in a new process group. The child receives SIGKILL when the calling
/// thread ends.
pid_t spawn_talvik(const SpawnOptions& options);

/// Returns the read end and the write end, both closed on exec.
std::pair<FileDescriptor, FileDescriptor> create_pipe();

/// Returns a text such as "exited with status 2" for a status from waitpid.
std::string describe_wait_status(int wait_status);

/// Returns the last non-empty line of a log file, or "" if there is none.
std::string read_last_line(const std::filesystem::path& log_path);

}  // namespace talvik
