#include "offline/reader/trigger_paths.h"

#include <fmt/format.h>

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

PathList TriggerPaths::list_all_indices() const {
  PathList indices(paths_.size());
  std::iota(indices.begin(), indices.end(), 0);
  return indices;
}

std::vector<std::string> TriggerPaths::list_paths(PathView indices) const {
  std::vector<std::string> names;
  for (const uint16_t index : indices) {
    if (index < paths_.size()) names.push_back(paths_[index].name);
  }
  return names;
}

std::vector<std::string> TriggerPaths::list_tags(PathView indices) const {
  std::set<std::string> tags;
  for (const uint16_t index : indices) {
    if (index < paths_.size())
      tags.insert(paths_[index].streams.begin(), paths_[index].streams.end());
  }
  return {tags.begin(), tags.end()};
}

std::vector<std::string> TriggerPaths::list_streams() const {
  std::set<std::string> streams = {kErrorStream, kIncompleteStream, kUntaggedStream};
  for (const MenuPath& path : paths_) streams.insert(path.streams.begin(), path.streams.end());
  return {streams.begin(), streams.end()};
}

std::vector<std::string> TriggerPaths::list_streams(const StoredEvent& event) const {
  if (event.selection_error && event.path_indices.empty()) return {kErrorStream};
  if (!event.selected) return {kIncompleteStream};
  std::vector<std::string> streams = list_tags(event.path_indices);
  const auto is_untagged = [this](uint16_t index) {
    return index >= paths_.size() || paths_[index].streams.empty();
  };
  if ((streams.empty() || std::ranges::any_of(event.path_indices, is_untagged)) &&
      std::ranges::count(streams, kUntaggedStream) == 0) {
    streams.emplace_back(kUntaggedStream);
  }
  // It has the paths of an earlier verdict, and may lack their products.
  if (event.selection_error && std::ranges::count(streams, kErrorStream) == 0)
    streams.emplace_back(kErrorStream);
  std::ranges::sort(streams);
  return streams;
}

void TriggerPaths::check_stream(const std::string& stream) const {
  const std::vector<std::string> streams = list_streams();
  if (std::ranges::binary_search(streams, stream)) return;
  throw InputError(fmt::format("stream={} is unknown; the run has the streams [{}]", stream,
                               fmt::join(streams, ", ")));
}

MenuStream TriggerPaths::get_stream(const std::string& stream) const {
  const auto settings = std::ranges::find(streams_, stream, &MenuStream::name);
  return settings == streams_.end() ? MenuStream{stream} : *settings;
}

}  // namespace talvik
