#pragma once

#include <memory>
#include <mutex>

#include "plugin/selection/sealed_library.h"
#include "wire/menu_messages.h"

namespace talvik {

/// Finds the bytes of a requested selection library on a filter's host. It keeps copies of the last
/// few, so that a filter that restarts after the file was replaced still runs the same code.
class LibraryStore {
 public:
  using Library = std::shared_ptr<const SealedLibrary>;

  /// Reads the built-in library at once, and throws InputError if it cannot. `own_path` is this
  /// host's `selection.plugin`. An empty `cache_directory` disables the copies.
  LibraryStore(std::filesystem::path own_path, std::filesystem::path cache_directory);

  /// Throws InputError if no file has the requested digest. It blocks on the disk, and is
  /// thread-safe. It deletes no copy whose digest is in `pinned_digests`.
  Library find_library(const RequestedSelection& request,
                       const std::vector<LibraryDigest>& pinned_digests);

 private:
  void cache_library(const SealedLibrary& library,
                     const std::vector<LibraryDigest>& pinned_digests) const;
  std::filesystem::path get_cache_path(const LibraryDigest& digest) const;

  std::filesystem::path own_path_;
  std::filesystem::path cache_directory_;
  Library builtin_library_;
  std::mutex cache_mutex_;
};

/// True if a symbolic link in `code.library` no longer leads to the `target` that a menu has
/// recorded, and that file still has `code.digest`.
bool is_link_switched(const SelectionCode& code, const std::filesystem::path& target);

/// Returns `library`, or the path of the built-in selection if it is empty.
std::filesystem::path get_selection_library_path(const std::filesystem::path& library);

}  // namespace talvik
