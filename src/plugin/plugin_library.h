#pragma once

#include "plugin/plugin_table.h"

namespace talvik {

/// Returns the path of a built-in plug-in or helper program: ../lib/talvik/`file_name`, relative to
/// the directory of the running executable, in the build tree and in an installation alike.
std::filesystem::path get_private_file_path(std::string_view file_name);

/// Loads the library at `path`, which then stays loaded, and validates its plug-in table.
/// Throws InputError on any defect.
const talvik_selection_plugin& open_selection_plugin(const std::filesystem::path& path);

/// Throws InputError with the plug-in's message if its `create` fails. Sets
/// `context.set_checksum`.
PluginInstance create_instance(const talvik_selection_plugin& plugin,
                               talvik_plugin_context context);

}  // namespace talvik
