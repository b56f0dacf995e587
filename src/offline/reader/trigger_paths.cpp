#include "offline/reader/trigger_paths.h"

#include <fmt/ranges.h>

#include <nlohmann/json.hpp>
#include <set>

#include "base/types.h"

namespace talvik {

TriggerPaths::TriggerPaths(const std::string& plugins) {
  try {
    const auto document = nlohmann::json::parse(plugins);
    uint64_t bit = 1;
    for (const nlohmann::json& path : document.at("selection").at("paths")) {
      paths_.push_back({bit, path.at("name"), path.at("streams")});
      bit <<= 1;
    }
  } catch (const nlohmann::json::exception&) {
    paths_.clear();
  }
}

std::vector<std::string> TriggerPaths::list_paths(uint64_t mask) const {
  std::vector<std::string> names;
  for (const Path& path : paths_) {
    if ((path.bit & mask) != 0) names.push_back(path.name);
  }
  return names;
}

std::vector<std::string> TriggerPaths::list_streams(uint64_t mask) const {
  std::set<std::string> streams;
  for (const Path& path : paths_) {
    if ((path.bit & mask) != 0) streams.insert(path.streams.begin(), path.streams.end());
  }
  return {streams.begin(), streams.end()};
}

uint64_t TriggerPaths::get_stream_mask(const std::string& stream) const {
  uint64_t mask = 0;
  for (const Path& path : paths_) {
    if (std::ranges::count(path.streams, stream) > 0) mask |= path.bit;
  }
  if (mask == 0) {
    throw InputError(fmt::format("stream={} is unknown; the run has the streams [{}]", stream,
                                 fmt::join(list_streams(), ", ")));
  }
  return mask;
}

}  // namespace talvik
