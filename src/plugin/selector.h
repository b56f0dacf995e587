#pragma once

#include "config/config.h"
#include "plugin/interface/selection_pool.h"
#include "plugin/plugin_library.h"

namespace talvik {

/// Everything that a process needs to create a Selector.
struct SelectionSetup {
  std::string library_path;
  std::string parameters;
  uint32_t source_count = 0;
  uint32_t filter_index = 0;
  std::vector<MenuPath> prescales;
  TALVIK_FIELDS(library_path, parameters, source_count, filter_index, prescales)
};

/// Offline, the built-in selection skips its extra time and reports an error for an event that is
/// configured to crash or hang, so its verdicts equal the online ones.
enum class SelectionMode : uint8_t { kOnline, kOffline };

SelectionSetup make_selection_setup(const Config& config, SelectionMode mode);

/// One instance of the selection plug-in in this process, with the configured prescales. Each
/// thread needs its own. The constructors throw InputError if the plug-in cannot be created.
class Selector {
 public:
  /// For audit and replay.
  explicit Selector(const Config& config)
      : Selector(make_selection_setup(config, SelectionMode::kOffline)) {}
  explicit Selector(const SelectionSetup& setup);

  Verdict select_event(const talvik_event& event);
  /// Describes the latest Verdict::error.
  const std::string& get_last_error() const { return last_error_; }
  /// Entry i names bit i of Verdict::paths.
  std::vector<std::string> get_path_names() const;
  const talvik_selection_plugin& get_plugin() const { return *plugin_; }

 private:
  uint64_t apply_prescales(uint64_t paths, const talvik_event& event) const;

  const talvik_selection_plugin* plugin_;
  PluginInstance instance_;
  std::vector<uint32_t> prescales_;  // Indexed by path.
  std::string last_error_;
};

}  // namespace talvik
