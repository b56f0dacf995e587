#include "plugin/selection/library_store.h"

#include <map>

#include "base/log.h"
#include "base/paths.h"
#include "plugin/plugin_library.h"

namespace talvik {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxCachedLibraries = 8;
static_assert(kMaxCachedLibraries > SelectionRequest::kMaxCount);

// The dependencies are beside `target`, unless `link` itself is a link into another directory.
LibraryStore::Library load_former_target(const fs::path& link, const fs::path& target) {
  std::error_code error;
  const bool leaves_directory = is_symlink(link, error) && canonical(link, error).parent_path() !=
                                                               canonical(link.parent_path(), error);
  return std::make_shared<SealedLibrary>(
      leaves_directory ? link : target.parent_path() / link.filename(), target);
}

}  // namespace

fs::path get_selection_library_path(const fs::path& library) {
  return library.empty() ? get_private_file_path("libbuiltin_selection.so") : library;
}

bool is_link_switched(const SelectionCode& code, const fs::path& target) try {
  std::error_code error;
  return !target.empty() && fs::canonical(code.library, error) != target &&
         compute_library_digest(target) == code.digest;
} catch (const InputError&) {
  return false;
}

LibraryStore::LibraryStore(fs::path own_path, fs::path cache_directory)
    : own_path_(std::move(own_path)),
      cache_directory_(std::move(cache_directory)),
      builtin_library_(std::make_shared<SealedLibrary>(get_selection_library_path({}))) {}

LibraryStore::Library LibraryStore::find_library(const RequestedSelection& request,
                                                 const std::vector<LibraryDigest>& pinned_digests) {
  const SelectionCode& code = request.code;
  if (code.library.empty()) return builtin_library_;
  const std::lock_guard lock(cache_mutex_);
  const fs::path path = code.library;
  try {
    std::error_code error;
    const bool is_switched = is_link_switched(code, request.library_target);
    const bool uses_own_path = !is_switched && !exists(path, error) && exists(own_path_, error);
    Library library = is_switched
                          ? load_former_target(path, request.library_target)
                          : std::make_shared<SealedLibrary>(uses_own_path ? own_path_ : path);
    // That directory may hold the dependencies of another release.
    if (uses_own_path && library->uses_origin()) library = std::make_shared<SealedLibrary>(path);
    if (library->get_digest() != code.digest) {
      throw InputError(fmt::format(
          "{} has sha256={:.16}, but the menu has sha256={:.16}", library->get_path().string(),
          format_digest(library->get_digest()), format_digest(code.digest)));
    }
    cache_library(*library, pinned_digests);
    return library;
  } catch (const InputError&) {
    if (request.is_candidate || cache_directory_.empty() || !exists(get_cache_path(code.digest)))
      throw;
    auto copy = std::make_shared<SealedLibrary>(path, get_cache_path(code.digest));
    if (copy->get_digest() != code.digest) throw;
    return copy;
  }
}

void LibraryStore::cache_library(const SealedLibrary& library,
                                 const std::vector<LibraryDigest>& pinned_digests) const {
  if (cache_directory_.empty()) return;
  try {
    create_directories(cache_directory_);
    const Bytes bytes = library.read_original_bytes();
    replace_file(get_cache_path(library.get_digest()),
                 {reinterpret_cast<const char*>(bytes.data()), bytes.size()});
    std::multimap<fs::file_time_type, fs::path> copies;
    for (const auto& entry : fs::directory_iterator(cache_directory_)) {
      const bool is_pinned = std::ranges::any_of(pinned_digests, [&](const LibraryDigest& digest) {
        return get_cache_path(digest) == entry.path();
      });
      copies.emplace(is_pinned ? fs::file_time_type::max() : entry.last_write_time(), entry.path());
    }
    for (; copies.size() > kMaxCachedLibraries; copies.erase(copies.begin()))
      fs::remove(copies.begin()->second);
  } catch (const std::system_error& error) {
    spdlog::warn("cannot keep a copy of {}: {}", library.get_path().string(), error.what());
  }
}

fs::path LibraryStore::get_cache_path(const LibraryDigest& digest) const {
  return cache_directory_ / (format_digest(digest) + ".so");
}

}  // namespace talvik
