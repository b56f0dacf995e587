#pragma once

#include <filesystem>
#include <memory>

#include "format/fragment.h"

namespace talvik {

/// Returns the path of a built-in plug-in or helper program: ../lib/talvik/`file_name`, relative to
/// the directory of the running executable, in the build tree and in an installation alike.
std::filesystem::path get_private_file_path(std::string_view file_name);

/// These load the library at `path`, which then stays loaded, and validate its plug-in table. They
/// throw InputError on any defect.
const talvik_source_plugin& open_source_plugin(const std::filesystem::path& path);
const talvik_selection_plugin& open_selection_plugin(const std::filesystem::path& path);

using PluginInstance = std::unique_ptr<void, void (*)(void*)>;

/// These throw InputError with the plug-in's message if its `create` fails. They set
/// `context.set_checksum`.
PluginInstance create_instance(const talvik_source_plugin& plugin, talvik_plugin_context context);
PluginInstance create_instance(const talvik_selection_plugin& plugin,
                               talvik_plugin_context context);

}  // namespace talvik
