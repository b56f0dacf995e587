#include "plugin/plugin_library.h"

#include <dlfcn.h>
#include <fmt/core.h>

#include <array>

namespace talvik {

void check_plugin_table(bool is_valid, const std::filesystem::path& path, std::string_view defect) {
  if (!is_valid) throw InputError(fmt::format("plug-in {}: {}", path.string(), defect));
}

void* find_plugin_symbol(const std::filesystem::path& path, const char* name) {
  // dlopen would search the library path for a name without a slash.
  void* library = dlopen(std::filesystem::absolute(path).c_str(), RTLD_NOW | RTLD_LOCAL);
  if (library == nullptr) {
    throw InputError(fmt::format("cannot load plug-in {}: {}", path.string(), dlerror()));
  }
  return dlsym(library, name);
}

void check_abi_version(const void* table, const std::filesystem::path& path, const char* entry_name,
                       uint32_t abi_version) {
  if (table == nullptr) {
    throw InputError(fmt::format("plug-in {}: {} returned NULL", path.string(), entry_name));
  }
  const uint32_t version = *static_cast<const uint32_t*>(table);
  check_plugin_table(version == abi_version, path,
                     fmt::format("abi_version={}, but this program requires abi_version={}",
                                 version, abi_version));
}

PluginInstance call_plugin_create(const char* name,
                                  const std::function<void*(char*, size_t)>& create,
                                  void (*destroy)(void*)) {
  std::array<char, 512> buffer{};
  std::string message;
  try {
    if (void* instance = create(buffer.data(), buffer.size() - 1)) return {instance, destroy};
    message = buffer[0] != '\0' ? buffer.data() : "no message";
  } catch (const std::exception& error) {
    message = error.what();
  } catch (...) {
    message = "an exception of unknown type";
  }
  throw PluginCreateError(fmt::format("plug-in {} failed in create: {}", name, message));
}

void set_fragment_checksum(FragmentHeader* header) {
  header->checksum = compute_fragment_checksum(*header);
}

std::filesystem::path get_private_file_path(std::string_view file_name) {
  const auto prefix = std::filesystem::read_symlink("/proc/self/exe").parent_path().parent_path();
  return prefix / "lib" / "talvik" / file_name;
}

}  // namespace talvik
