// POSIX record locks on whole files. The kernel releases a lock when its process ends, or closes
// any descriptor of the file. A child does not inherit it.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>

#include "base/system.h"

namespace talvik {

/// The file in the data directory of a node that its process locks.
inline constexpr const char* kNodeLockName = "node.lock";

class FileLock {
 public:
  enum class Mode : uint8_t { kUnlocked, kShared, kExclusive };

  /// Opens or creates `path`, unlocked. Throws std::system_error on failure.
  explicit FileLock(const std::filesystem::path& path);
  explicit FileLock(FileDescriptor file) : file_(std::move(file)) {}

  /// Returns false at once if another process holds a conflicting lock. Throws std::system_error on
  /// any other failure.
  bool set_mode(Mode mode);
  /// Like find_lock_holder, but throws std::system_error on failure.
  std::optional<pid_t> find_holder() const;
  int get_descriptor() const { return file_.get(); }

 private:
  FileDescriptor file_;
};

/// Returns a process that has locked `path`; its id is 0 if it is in another PID namespace. The
/// calling process must not hold a lock on `path`. Sets `error` if `path` exists and cannot be
/// opened.
std::optional<pid_t> find_lock_holder(const std::filesystem::path& path, std::error_code& error);
/// Likewise, for a caller that may take a failure for an unlocked file.
std::optional<pid_t> find_lock_holder(const std::filesystem::path& path);

}  // namespace talvik
