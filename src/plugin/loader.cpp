#include "plugin/loader.h"

#include <nlohmann/json.hpp>

#include "plugin/plugin_source.h"

namespace talvik {

std::string describe_plugins(const Config& config) {
  const auto [name, version] = identify_source_plugin(config, 0);
  const nlohmann::json description{{"source", {{"name", name}, {"version", version}}}};
  return description.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

}  // namespace talvik
