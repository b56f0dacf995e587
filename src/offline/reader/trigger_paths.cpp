#include "offline/reader/trigger_paths.h"

#include <fmt/ranges.h>

#include <nlohmann/json.hpp>
#include <numeric>
#include <set>

namespace talvik {
namespace {

Menu parse_plugin_description(const std::string& plugins) {
  try {
    const nlohmann::json selection = nlohmann::json::parse(plugins).at("selection");
    Menu menu{.name = selection.value("name", ""), .version = selection.value("version", "")};
    for (const nlohmann::json& path : selection.at("paths")) {
      menu.paths.push_back({path.at("name"), path.value("prescale", 1.0), path.at("streams")});
    }
    return menu;
  } catch (const nlohmann::json::exception&) {
    return {};
  }
}

}  // namespace

RunMenu get_run_menu(const RunIndex& run) {
  return run.menus.menu.paths.empty() ? RunMenu{parse_plugin_description(run.start.plugins)}
                                      : run.menus;
}

TriggerPaths::TriggerPaths(const std::string& plugins)
    : paths_(parse_plugin_description(plugins).paths) {}

PathList TriggerPaths::get_all_paths() const {
  PathList paths(paths_.size());
  std::iota(paths.begin(), paths.end(), 0);
  return paths;
}

std::vector<std::string> TriggerPaths::list_paths(PathView paths) const {
  std::vector<std::string> names;
  for (const uint16_t path : paths) {
    if (path < paths_.size()) names.push_back(paths_[path].name);
  }
  return names;
}

std::vector<std::string> TriggerPaths::list_streams(PathView paths) const {
  std::set<std::string> streams;
  for (const uint16_t path : paths) {
    if (path < paths_.size())
      streams.insert(paths_[path].streams.begin(), paths_[path].streams.end());
  }
  return {streams.begin(), streams.end()};
}

PathList TriggerPaths::get_stream_paths(const std::string& stream) const {
  PathList paths = get_all_paths();
  std::erase_if(
      paths, [&](uint16_t path) { return std::ranges::count(paths_[path].streams, stream) == 0; });
  if (paths.empty()) {
    throw InputError(fmt::format("stream={} is unknown; the run has the streams [{}]", stream,
                                 fmt::join(list_streams(get_all_paths()), ", ")));
  }
  return paths;
}

}  // namespace talvik
