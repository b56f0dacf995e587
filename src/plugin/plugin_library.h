#pragma once

#include "plugin/plugin_table.h"

namespace talvik {

/// Returns the path of a built-in plug-in or helper program: ../lib/talvik/`file_name`, relative to
/// the directory of the running executable, in the build tree and in an installation alike.
std::filesystem::path get_private_file_path(std::string_view file_name);

/// True if the selection at `path` is a script, and not a library.
inline bool is_python_script(const std::filesystem::path& path) {
  return path.extension() == ".py";
}

}  // namespace talvik
