// Helps to write a source plug-in of ABI 2 in C++17.
#ifndef TALVIK_SOURCE_HPP
#define TALVIK_SOURCE_HPP

#include <cstdio>
#include <exception>

#include "talvik/source.h"

namespace talvik {

/// Implements `read_fragments` for a source that produces one fragment at a time. Calls
/// `bool write_fragment(talvik_fragment_header*)`, with room for a fragment of the maximum size,
/// until that returns false or the first buffer of `batch` is full. Returns the fragment count.
template <class Writer>
size_t fill_batch(const talvik_fragment_batch& batch, Writer&& write_fragment) {
  const talvik_buffer& buffer = batch.buffers[0];
  size_t count = 0;
  size_t offset = 0;
  while (count < batch.max_fragment_count && offset + batch.max_fragment_size <= buffer.size) {
    auto* fragment =
        reinterpret_cast<talvik_fragment_header*>(static_cast<char*>(buffer.data) + offset);
    if (!write_fragment(fragment)) break;
    batch.fragments[count++] = fragment;
    offset += sizeof *fragment + (size_t{fragment->payload_size} + 7) / 8 * 8;
  }
  return count;
}

/// Returns a table with the required functions. Set the optional ones in the result. `Source` has
/// these members, and its constructor reports failure by throwing:
///   explicit Source(const talvik_source_context& context);
///   size_t read_fragments(const talvik_fragment_batch& batch, int64_t now_ns);
template <class Source>
constexpr talvik_source_plugin_v2 make_source_plugin_v2(const char* name, const char* version) {
  talvik_source_plugin_v2 plugin{};
  plugin.abi_version = TALVIK_ABI_VERSION_2;
  plugin.struct_size = sizeof plugin;
  plugin.name = name;
  plugin.version = version;
  plugin.create = [](const talvik_source_context* context, char* error,
                     size_t error_capacity) -> void* {
    try {
      return new Source(*context);
    } catch (const std::exception& exception) {
      std::snprintf(error, error_capacity, "%s", exception.what());
      return nullptr;
    }
  };
  plugin.destroy = [](void* instance) { delete static_cast<Source*>(instance); };
  plugin.read_fragments = [](void* instance, const talvik_fragment_batch* batch, int64_t now_ns) {
    return static_cast<Source*>(instance)->read_fragments(*batch, now_ns);
  };
  return plugin;
}

}  // namespace talvik

#endif
