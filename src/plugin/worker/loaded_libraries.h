#pragma once

#include <atomic>
#include <list>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/system.h"
#include "base/types.h"
#include "plugin/worker/memory_file_guard.h"

namespace talvik {

/// Identifies, by content, the shared libraries that a plug-in brings into this process, and the
/// files that it reads.
class LoadedLibraries {
 public:
  /// Records what the process has loaded before the plug-in: the C and C++ runtime. Also
  /// identifies `selection_files`, and throws InputError if it cannot read one.
  explicit LoadedLibraries(std::span<const std::string> selection_files);

  /// Call it between the load of the plug-in and `create`.
  void record_linked_libraries();
  /// Returns those files and the libraries loaded since then, as in SelectionVersion::dependencies.
  /// It leaves out `plugin_path`, and each library whose file name matches one of the shell
  /// patterns `unchecked_patterns`. From then on, is_overwritten covers them. Throws InputError
  /// if one has changed since it was loaded.
  std::vector<std::string> list_dependencies(const std::string& plugin_path,
                                             std::span<const std::string> unchecked_patterns);
  /// True if the file of a library was written in place, which changes this process's code and
  /// data, or if a selection file was written or replaced. It calls stat on each file, and raises
  /// SIGBUS while that of a library is empty. It is thread-safe.
  bool is_overwritten() const;
  /// True if a file may have been written since is_overwritten last returned false. It is
  /// async-signal-safe.
  bool has_new_stamp() const;

 private:
  struct Dependency {
    ByteView mapped_build_id;
    Bytes build_id;
    const volatile uint8_t* canary = nullptr;
    FileDescriptor file;
    uint64_t checksum = 0;  // Of the whole file.
    mutable std::atomic<uint64_t> verified_stamp;

    bool has_other_contents() const;
  };

  bool has_changed_selection_file() const;

  struct SelectionFile {
    std::string path;
    std::optional<uint64_t> stamp;
    std::string identity;
  };

  std::set<std::string> initial_paths_;
  std::map<std::string, uint64_t> linked_stamps_;  // By path, before `create`.
  std::list<Dependency> dependencies_;
  std::vector<SelectionFile> selection_files_;
  MemoryFileGuard memory_files_;
};

}  // namespace talvik
