// Builds the C tables of plugin.h from C++17 classes. A constructor reports failure by throwing.
#ifndef TALVIK_PLUGIN_HPP
#define TALVIK_PLUGIN_HPP

#include <cstdio>
#include <exception>
#include <iterator>

#include "talvik/plugin.h"

namespace talvik {

template <class Instance>
void* create_plugin_instance(const talvik_plugin_context* context, char* error,
                             size_t error_capacity) {
  try {
    return new Instance(*context);
  } catch (const std::exception& exception) {
    std::snprintf(error, error_capacity, "%s", exception.what());
    return nullptr;
  }
}

template <class Instance>
void destroy_plugin_instance(void* instance) {
  delete static_cast<Instance*>(instance);
}

/// `Source` has these members:
///   explicit Source(const talvik_plugin_context& context);
///   void add_triggers(const talvik_trigger* triggers, size_t count, int64_t now_ns);
///   bool read_fragment(talvik_fragment_header* fragment, int64_t now_ns);
template <class Source>
constexpr talvik_source_plugin make_source_plugin(const char* name, const char* version) {
  return {TALVIK_ABI_VERSION,
          name,
          version,
          create_plugin_instance<Source>,
          destroy_plugin_instance<Source>,
          [](void* instance, const talvik_trigger* triggers, size_t count, int64_t now_ns) {
            static_cast<Source*>(instance)->add_triggers(triggers, count, now_ns);
          },
          [](void* instance, talvik_fragment_header* fragment, int64_t now_ns) {
            return static_cast<Source*>(instance)->read_fragment(fragment, now_ns) ? 1 : 0;
          }};
}

/// `path_names` is an array of `const char*` with static lifetime. `Selection` has these members:
///   explicit Selection(const talvik_plugin_context& context);
///   uint64_t select_event(const talvik_event& event);  // Returns the paths; throws on failure.
template <class Selection, class PathNames>
constexpr talvik_selection_plugin make_selection_plugin(const char* name, const char* version,
                                                        const PathNames& path_names) {
  return {TALVIK_ABI_VERSION,
          name,
          version,
          static_cast<uint32_t>(std::size(path_names)),
          std::data(path_names),
          create_plugin_instance<Selection>,
          destroy_plugin_instance<Selection>,
          [](void* instance, const talvik_event* event, uint64_t* paths) {
            *paths = static_cast<Selection*>(instance)->select_event(*event);
            return 0;
          }};
}

}  // namespace talvik

#endif
