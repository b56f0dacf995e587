#pragma once

#include <filesystem>

#include "base/system.h"
#include "ledger/menu.h"

namespace talvik {

/// A copy of a library in memory that nothing can change.
struct SealedLibrary {
  /// Throws InputError if `file_path` cannot be read.
  explicit SealedLibrary(const std::filesystem::path& file_path);

  /// Returns the directories in which the library would search for its dependencies relative to its
  /// own ($ORIGIN), if it were loaded from `path`.
  std::vector<std::string> list_origin_directories() const;

  std::filesystem::path path;
  FileDescriptor file;
  LibraryDigest digest{};
};

/// Throws InputError if `path` cannot be read.
LibraryDigest compute_library_digest(const std::filesystem::path& path);

/// Returns the DT_RUNPATH or DT_RPATH of the 64-bit ELF file `library`, or else an empty string.
std::string read_run_path(ByteView library);

}  // namespace talvik
