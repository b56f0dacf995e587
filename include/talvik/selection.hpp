// Helps to write a selection plug-in of ABI 2 in C++17.
#ifndef TALVIK_SELECTION_HPP
#define TALVIK_SELECTION_HPP

#include <algorithm>
#include <cstdio>
#include <functional>
#include <future>
#include <iterator>
#include <list>
#include <stdexcept>
#include <string>
#include <type_traits>
#include <utility>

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

/// Keeps the conditions of the `Capacity` luminosity blocks that were used last. While a backlog
/// drains, a worker alternates between old blocks and the current one.
template <class Conditions, size_t Capacity = 4>
class ConditionsCache {
 public:
  /// Returns the conditions of the block, from `load()` if they are not cached. The reference is
  /// valid until the next call.
  template <class Loader>
  const Conditions& get_conditions(uint32_t run, uint32_t luminosity_block, const Loader& load) {
    const Key key(run, luminosity_block);
    if (const auto match = find_entry(key); match != entries_.end()) {
      entries_.splice(entries_.begin(), entries_, match);
    } else {
      if (!adopt_prefetch(key)) entries_.emplace_front(key, load());
      if (entries_.size() > Capacity) entries_.pop_back();
    }
    return entries_.front().second;
  }

  /// Starts `load()` for a later block on another thread, so that no event waits for it.
  /// get_conditions takes its result if `is_current(result)` then holds. If not, or if `load` has
  /// thrown, it loads the block again. Does nothing while a prefetch runs, or for a block that does
  /// not follow that of the last prefetch. The destructor waits for `load`, so declare the cache
  /// after the members that `load` uses.
  template <class Loader>
  void prefetch_conditions(uint32_t run, uint32_t luminosity_block, Loader load,
                           std::function<bool(const Conditions&)> is_current) {
    const Key key(run, luminosity_block);
    if (key <= prefetch_key_ || find_entry(key) != entries_.end()) return;
    if (prefetch_.valid() &&
        prefetch_.wait_for(std::chrono::seconds(0)) == std::future_status::timeout)
      return;
    prefetch_ = std::async(std::move(load));  // It is deferred if no thread can be created.
    prefetch_key_ = key;
    is_current_ = std::move(is_current);
  }

 private:
  using Key = std::pair<uint32_t, uint32_t>;
  using Entries = std::list<std::pair<Key, Conditions>>;

  typename Entries::iterator find_entry(const Key& key) {
    return std::find_if(entries_.begin(), entries_.end(),
                        [&](const auto& entry) { return entry.first == key; });
  }

  bool adopt_prefetch(const Key& key) {
    if (key != prefetch_key_ || !prefetch_.valid()) return false;
    try {
      Conditions conditions = prefetch_.get();
      if (!is_current_(conditions)) return false;
      entries_.emplace_front(key, std::move(conditions));
      return true;
    } catch (const std::exception&) {
      return false;  // The conditions may have been published since.
    }
  }

  Entries entries_;  // The latest first.
  Key prefetch_key_;
  std::function<bool(const Conditions&)> is_current_;
  std::future<Conditions> prefetch_;
};

namespace detail {

template <class Selection, class = void>
inline constexpr bool kLoadsConditions = false;
template <class Selection>
inline constexpr bool kLoadsConditions<
    Selection,
    std::void_t<decltype(std::declval<Selection&>().load_conditions(uint32_t{}, uint32_t{}))>> =
    true;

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
///   // Optional. Returns the version. See talvik_selection_plugin_v2.
///   std::string load_conditions(uint32_t run, uint32_t luminosity_block);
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
  if constexpr (detail::kLoadsConditions<Selection>) {
    using Version = decltype(std::declval<Selection&>().load_conditions(uint32_t{}, uint32_t{}));
    static_assert(std::is_convertible_v<Version, std::string>,
                  "load_conditions must return the version of the conditions as a std::string");
    plugin.load_conditions = [](void* instance, talvik_conditions* conditions, char* error,
                                size_t error_capacity) -> int {
      const auto load_conditions = [&] {
        const std::string loaded_version = static_cast<Selection*>(instance)->load_conditions(
            conditions->run, conditions->luminosity_block);
        // The host refuses a version that leaves no room for the NUL.
        loaded_version.copy(conditions->version, sizeof conditions->version);
      };
      return detail::call_selection(load_conditions, error, error_capacity);
    };
  }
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
