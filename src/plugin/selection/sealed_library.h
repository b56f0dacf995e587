#pragma once

#include <filesystem>

#include "base/system.h"
#include "ledger/menu.h"
#include "plugin/selection/origin_expansion.h"

namespace talvik {

/// A copy of a library in memory that nothing can change. Loaded from its descriptor, it finds the
/// same dependencies as a file at `path` would.
class SealedLibrary {
 public:
  /// Throws InputError if `path` cannot be read.
  explicit SealedLibrary(const std::filesystem::path& path) : SealedLibrary(path, path) {}
  /// Reads `copy_path` instead of `path`.
  SealedLibrary(std::filesystem::path path, const std::filesystem::path& copy_path);

  const std::filesystem::path& get_path() const { return path_; }
  int get_descriptor() const { return file_.get(); }
  const LibraryDigest& get_digest() const { return digest_; }
  bool uses_origin() const { return !inverse_edits_.empty(); }
  /// Returns the bytes that the digest covers.
  Bytes read_original_bytes() const;

 private:
  void expand_origin();

  std::filesystem::path path_;
  FileDescriptor file_;
  LibraryDigest digest_{};
  size_t original_size_ = 0;
  std::vector<FileEdit> inverse_edits_;
};

/// Throws InputError if `path` cannot be read.
LibraryDigest compute_library_digest(const std::filesystem::path& path);

}  // namespace talvik
