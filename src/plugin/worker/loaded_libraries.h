#pragma once

#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/system.h"
#include "base/types.h"

namespace talvik {

/// Identifies the shared libraries that a plug-in brings into this process.
class LoadedLibraries {
 public:
  /// Records what the process has loaded before the plug-in: the C and C++ runtime.
  LoadedLibraries();

  /// Returns the libraries loaded since then, as in SelectionVersion::dependencies. It leaves out
  /// `plugin_path`, and each file name that matches one of the shell patterns `unchecked_patterns`.
  /// From then on, is_overwritten covers them.
  std::vector<std::string> list_dependencies(const std::string& plugin_path,
                                             std::span<const std::string> unchecked_patterns);
  /// Of the files of list_dependencies. A patched file may have kept its build id.
  uint64_t get_checksum() const { return checksum_; }
  /// True if the file of a dependency was written in place, which changes this process's code and
  /// data. It calls fstat on each file, and raises SIGBUS while such a file is empty.
  bool is_overwritten() const;

 private:
  struct Dependency {
    ByteView mapped_build_id;
    Bytes build_id;
    const volatile uint8_t* canary = nullptr;
    FileDescriptor file;
    std::optional<Duration> modification_time;
  };

  std::set<std::string> initial_paths_;
  std::vector<Dependency> dependencies_;
  uint64_t checksum_ = 0;
};

}  // namespace talvik
