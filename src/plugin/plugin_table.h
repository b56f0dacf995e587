// The steps of loading that all kinds of plug-ins share. Each throws InputError on any defect.
#pragma once

#include <algorithm>
#include <cstring>
#include <filesystem>
#include <functional>
#include <memory>

#include "format/fragment.h"

namespace talvik {

/// Loads the library at `path`, which then stays loaded. Returns nullptr if it has no symbol
/// `name`.
void* find_plugin_symbol(const std::filesystem::path& path, const char* name);
/// Reports a `table` that is null or does not start with `abi_version`.
void check_abi_version(const void* table, const std::filesystem::path& path, const char* entry_name,
                       uint32_t abi_version);

/// Returns the result of the library's function `entry_name`, or nullptr if it has no such
/// function. The table of an older plug-in may be shorter than `Table`.
template <class Table>
const void* find_plugin_table(const std::filesystem::path& path, const char* entry_name,
                              uint32_t abi_version) {
  const auto get_table = reinterpret_cast<const Table* (*)()>(find_plugin_symbol(path, entry_name));
  if (get_table == nullptr) return nullptr;
  const void* table = get_table();
  check_abi_version(table, path, entry_name, abi_version);
  return table;
}

/// Reports `defect` unless `is_valid`.
void check_plugin_table(bool is_valid, const std::filesystem::path& path, std::string_view defect);

/// Checks the fields that every table has.
template <class Table>
void check_common_fields(const Table& table, const std::filesystem::path& path) {
  check_plugin_table(table.name && table.version && table.create && table.destroy, path,
                     "name, version, create and destroy must not be NULL");
}

/// Returns a table of ABI 2, with zeros in the fields beyond its `struct_size`.
template <class Table>
Table copy_sized_table(const void* source, const std::filesystem::path& path) {
  Table table{};
  std::memcpy(&table, source, offsetof(Table, name));
  std::memcpy(&table, source, std::min<size_t>(table.struct_size, sizeof table));
  check_common_fields(table, path);
  return table;
}

using PluginInstance = std::unique_ptr<void, void (*)(void*)>;

/// The error of `call_plugin_create`. A later call may succeed, once the plug-in's device is ready.
struct PluginCreateError : InputError {
  using InputError::InputError;
};

/// Returns the result of `create(error, error_capacity)`, or throws with the plug-in's message.
PluginInstance call_plugin_create(const char* name,
                                  const std::function<void*(char*, size_t)>& create,
                                  void (*destroy)(void*));

/// The `set_checksum` of a plug-in's context.
void set_fragment_checksum(FragmentHeader* header);

}  // namespace talvik
