#include "plugin/loader.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "plugin/fragment_faults.h"
#include "plugin/plugin_source.h"
#include "plugin/selector.h"

namespace talvik {
namespace {

nlohmann::json describe_path(const SelectionConfig& selection, const std::string& name) {
  const auto match = std::ranges::find(selection.paths, name, &MenuPath::name);
  const MenuPath path = match != selection.paths.end() ? *match : MenuPath{name};
  return {{"name", path.name}, {"prescale", path.prescale}, {"streams", path.streams}};
}

template <class Plugin>
nlohmann::json describe_plugin(const Plugin& plugin) {
  return {{"name", plugin.name}, {"version", plugin.version}};
}

}  // namespace

std::unique_ptr<FragmentSource> load_fragment_source(const Config& config, SourceId source) {
  return add_fragment_faults(create_plugin_source(config, source), config, source);
}

std::string describe_plugins(const Config& config) {
  const Selector selector(config);
  const auto [source_name, source_version] = identify_source_plugin(config, 0);
  nlohmann::json description{{"source", {{"name", source_name}, {"version", source_version}}},
                             {"selection", describe_plugin(selector.get_plugin())}};
  for (const std::string& name : selector.get_path_names()) {
    description["selection"]["paths"].push_back(describe_path(config.selection, name));
  }
  return description.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

}  // namespace talvik
