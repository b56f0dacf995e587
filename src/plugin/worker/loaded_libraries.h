#pragma once

#include <set>
#include <span>
#include <string>
#include <vector>

namespace talvik {

/// Identifies the shared libraries that a plug-in brings into this process.
class LoadedLibraries {
 public:
  /// Records what the process has loaded before the plug-in: the C and C++ runtime.
  LoadedLibraries();

  /// Returns the libraries loaded since then, as in SelectionVersion::dependencies. It leaves out
  /// `plugin_path`, and each file name that matches one of the shell patterns `unchecked_patterns`.
  std::vector<std::string> list_dependencies(const std::string& plugin_path,
                                             std::span<const std::string> unchecked_patterns) const;

 private:
  std::set<std::string> initial_paths_;
};

}  // namespace talvik
