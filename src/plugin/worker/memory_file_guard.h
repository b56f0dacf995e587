#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/system.h"

namespace talvik {

/// Covers files on tmpfs and other file systems without writeback, where a store through a shared
/// mapping sets no timestamp. See journal/shared-mappings.md.
class MemoryFileGuard {
 public:
  /// Call it before taking the checksum that identifies `path`. Ignores other file systems.
  /// With a read lease, opening `path` for writing kills this process, and returns only once its
  /// forked copies have exited too. Without one, is_overwritten reads the file.
  void add_file(const std::string& path);
  /// It is thread-safe.
  bool is_overwritten() const;

 private:
  struct UnleasedFile {
    FileDescriptor file;
    std::optional<uint64_t> checksum;
  };

  std::vector<UnleasedFile> unleased_files_;
};

}  // namespace talvik
