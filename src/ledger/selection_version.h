// The contents of the `version` of a Menu or SelectionDescription (docs/formats.md).
#pragma once

#include <string>
#include <vector>

namespace talvik {

struct SelectionVersion {
  std::string plugin_version;
  /// One "FILE_NAME=BUILD_ID" for each shared library that the plug-in has loaded; sorted.
  std::vector<std::string> dependencies;
};

/// Without dependencies, it returns `version.plugin_version`.
std::string format_selection_version(const SelectionVersion& version);
SelectionVersion parse_selection_version(const std::string& text);

}  // namespace talvik
