// Helps to write a selection plug-in of ABI 2 in C++17.
#ifndef TALVIK_SELECTION_HPP
#define TALVIK_SELECTION_HPP

#include <cstdio>
#include <iterator>
#include <stdexcept>
#include <string>
#include <type_traits>

#include "talvik/selection.h"

namespace talvik {

class SelectionOutput {
 public:
  explicit SelectionOutput(talvik_selection_output* output) : output_(output) {}

  void fire_path(uint32_t path) const {
    if (talvik_fire_path(output_, path) == TALVIK_OK) return;
    throw std::out_of_range("path=" + std::to_string(path) + " is not below path_count");
  }

  /// Attaches the bytes of `values`, a contiguous container. See talvik_selection_output.
  template <class Container>
  void add_product(const char* name, const Container& values) const {
    output_->add_product(output_, name, std::data(values),
                         std::size(values) * sizeof *std::data(values));
  }

 private:
  talvik_selection_output* output_;
};

namespace detail {

template <class Selection, class = void>
inline constexpr bool kIsForkSafe = false;
template <class Selection>
inline constexpr bool
    kIsForkSafe<Selection, std::void_t<decltype(&Selection::reinitialize_after_fork)>> = true;

/// Returns TALVIK_FAILED, with the message in `error`, if `function` throws.
template <class Function>
int call_selection(const Function& function, char* error, size_t error_capacity) {
  try {
    function();
    return TALVIK_OK;
  } catch (const std::exception& exception) {
    std::snprintf(error, error_capacity, "%s", exception.what());
    return TALVIK_FAILED;
  }
}

}  // namespace detail

/// Returns a table without paths; set `describe` in it. `Selection` has these members, which report
/// failure by throwing:
///   explicit Selection(const talvik_selection_context& context);
///   void select_event(const talvik_event& event, talvik::SelectionOutput output);
///   void reinitialize_after_fork();  // Optional. See talvik_selection_plugin_v2.
template <class Selection>
constexpr talvik_selection_plugin_v2 make_selection_plugin_v2(const char* name,
                                                              const char* version) {
  talvik_selection_plugin_v2 plugin{};
  plugin.abi_version = TALVIK_ABI_VERSION_2;
  plugin.struct_size = sizeof plugin;
  plugin.name = name;
  plugin.version = version;
  plugin.create = [](const talvik_selection_context* context, char* error,
                     size_t error_capacity) -> void* {
    try {
      return new Selection(*context);
    } catch (const std::exception& exception) {
      std::snprintf(error, error_capacity, "%s", exception.what());
      return nullptr;
    }
  };
  plugin.destroy = [](void* instance) { delete static_cast<Selection*>(instance); };
  plugin.select = [](void* instance, const talvik_event* event,
                     talvik_selection_output* output) -> int {
    return detail::call_selection(
        [&] { static_cast<Selection*>(instance)->select_event(*event, SelectionOutput(output)); },
        output->error, output->error_capacity);
  };
  if constexpr (detail::kIsForkSafe<Selection>) {
    plugin.reinitialize_after_fork = [](void* instance, char* error, size_t error_capacity) -> int {
      return detail::call_selection(
          [&] { static_cast<Selection*>(instance)->reinitialize_after_fork(); }, error,
          error_capacity);
    };
  }
  return plugin;
}

/// Returns a table with `path_names`, an array of `const char*` with static lifetime.
template <class Selection, class PathNames>
constexpr talvik_selection_plugin_v2 make_selection_plugin_v2(const char* name, const char* version,
                                                              const PathNames& path_names) {
  talvik_selection_plugin_v2 plugin = make_selection_plugin_v2<Selection>(name, version);
  plugin.path_count = static_cast<uint32_t>(std::size(path_names));
  plugin.path_names = std::data(path_names);
  return plugin;
}

}  // namespace talvik

#endif
