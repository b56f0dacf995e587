#include "plugin/plugin_library.h"

#include <dlfcn.h>
#include <fmt/core.h>

#include <array>
#include <set>

namespace talvik {
namespace {

constexpr uint32_t kMaxPathCount = 64;

void check_table(bool valid, const std::filesystem::path& path, std::string_view defect) {
  if (!valid) throw InputError(fmt::format("plug-in {}: {}", path.string(), defect));
}

template <class Plugin>
const Plugin& open_plugin(const std::filesystem::path& path, const char* entry_name) {
  // dlopen would search the library path for a name without a slash.
  void* library = dlopen(std::filesystem::absolute(path).c_str(), RTLD_NOW | RTLD_LOCAL);
  if (library == nullptr) {
    throw InputError(fmt::format("cannot load plug-in {}: {}", path.string(), dlerror()));
  }
  const auto get_plugin = reinterpret_cast<const Plugin* (*)()>(dlsym(library, entry_name));
  if (get_plugin == nullptr) {
    throw InputError(fmt::format("plug-in {} does not export {}", path.string(), entry_name));
  }
  const Plugin* plugin = get_plugin();
  if (plugin == nullptr) {
    throw InputError(fmt::format("plug-in {}: {} returned NULL", path.string(), entry_name));
  }
  check_table(plugin->abi_version == TALVIK_ABI_VERSION, path,
              fmt::format("abi_version={}, but this program requires abi_version={}",
                          plugin->abi_version, TALVIK_ABI_VERSION));
  check_table(plugin->name && plugin->version && plugin->create && plugin->destroy, path,
              "name, version, create and destroy must not be NULL");
  return *plugin;
}

template <class Plugin>
PluginInstance call_create(const Plugin& plugin, talvik_plugin_context context) {
  context.set_checksum = [](FragmentHeader* header) {
    header->checksum = compute_fragment_checksum(*header);
  };
  std::array<char, 512> buffer{};
  std::string message;
  try {
    if (void* instance = plugin.create(&context, buffer.data(), buffer.size() - 1)) {
      return {instance, plugin.destroy};
    }
    message = buffer[0] != '\0' ? buffer.data() : "no message";
  } catch (const std::exception& error) {
    message = error.what();
  } catch (...) {
    message = "an exception of unknown type";
  }
  throw InputError(fmt::format("plug-in {} failed in create: {}", plugin.name, message));
}

}  // namespace

std::filesystem::path get_private_file_path(std::string_view file_name) {
  const auto prefix = std::filesystem::read_symlink("/proc/self/exe").parent_path().parent_path();
  return prefix / "lib" / "talvik" / file_name;
}

const talvik_source_plugin& open_source_plugin(const std::filesystem::path& path) {
  const auto& plugin = open_plugin<talvik_source_plugin>(path, "talvik_get_source_plugin");
  check_table(plugin.add_triggers && plugin.read_fragment, path,
              "add_triggers and read_fragment must not be NULL");
  return plugin;
}

const talvik_selection_plugin& open_selection_plugin(const std::filesystem::path& path) {
  const auto& plugin = open_plugin<talvik_selection_plugin>(path, "talvik_get_selection_plugin");
  check_table(plugin.select && plugin.path_names, path, "select and path_names must not be NULL");
  check_table(plugin.path_count >= 1 && plugin.path_count <= kMaxPathCount, path,
              fmt::format("path_count={} is not in 1..{}", plugin.path_count, kMaxPathCount));
  std::set<std::string_view> names;
  for (const char* name : std::span(plugin.path_names, plugin.path_count)) {
    check_table(name != nullptr && names.insert(name).second, path,
                "path_names must be distinct and not NULL");
  }
  return plugin;
}

PluginInstance create_instance(const talvik_source_plugin& plugin, talvik_plugin_context context) {
  return call_create(plugin, context);
}

PluginInstance create_instance(const talvik_selection_plugin& plugin,
                               talvik_plugin_context context) {
  return call_create(plugin, context);
}

}  // namespace talvik
