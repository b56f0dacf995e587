#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "base/system.h"

namespace talvik {

/// What a node's process gets beyond the launcher's own environment.
struct ProcessEnvironment {
  int network_namespace = -1;  ///< A descriptor that its provider owns, or -1 for the launcher's.
  std::vector<std::string> variables;  ///< "NAME=VALUE"; each replaces an inherited variable.
};

struct SpawnOptions {
  std::vector<std::string> arguments;    ///< Those after the program name.
  std::vector<std::string> environment;  ///< "NAME=VALUE" entries; they override inherited ones.
  std::filesystem::path log_path;        ///< Standard output and error are appended to it.
  /// Runs in the child before exec, so it must be async-signal-safe. Returns false on failure.
  std::function<bool()> prepare;
  /// The read end of a pipe, or -1. When its last write end closes, the child's process group
  /// receives SIGKILL.
  int owner_pipe = -1;
  /// A descriptor that the child gets as in sd_listen_fds(3), or -1.
  int inherited_descriptor = -1;
};

/// Starts the installed program in a new process group.
pid_t spawn_talvik(const SpawnOptions& options);

/// Returns the read end and the write end, both closed on exec.
std::pair<FileDescriptor, FileDescriptor> create_pipe();

/// Returns a text such as "exited with status 2" for a status from waitpid.
std::string describe_wait_status(int wait_status);

/// Returns an empty string, followed by the non-empty lines at the end of a log file.
std::vector<std::string> read_last_lines(const std::filesystem::path& log_path);

}  // namespace talvik
