#include "plugin/plugin_setup.h"

#include <algorithm>

#include "config/trigger_types.h"
#include "plugin/builtin_parameters.h"
#include "plugin/plugin_library.h"
#include "plugin/synthetic_oracle.h"

namespace talvik {

bool uses_synthetic_source(const Config& config) {
  for (SourceId source = 0; source < config.cluster.readouts; ++source) {
    if (!get_source_plugin(config.fragments, source).library.empty()) return false;
  }
  return !config.playback;
}

bool uses_builtin_selection(const Config& config) { return config.selection.plugin.empty(); }

std::filesystem::path get_source_library_path(const Config& config, SourceId source) {
  const std::filesystem::path library = get_source_plugin(config.fragments, source).library;
  return library.empty() ? get_private_file_path("libsynthetic_source.so") : library;
}

std::string make_source_parameters(const Config& config, SourceId source) {
  const SyntheticFragmentsConfig& fragments = config.scenario.fragments;
  const SourcePluginConfig plugin = get_source_plugin(config.fragments, source);
  if (!plugin.library.empty()) return plugin.parameters;
  SourceParameters parameters{.seed = config.scenario.seed, .event_sigma = fragments.event_sigma};
  for (const auto& [id, sizes] : list_type_sizes(config, source)) {
    parameters.sizes.push_back({id, static_cast<double>(sizes.mean_size), sizes.distribution,
                                sizes.sigma, sizes.empty_fraction,
                                get_max_payload_size(config, source, sizes)});
  }
  for (const EventClass& event_class : fragments.classes) {
    parameters.class_multipliers.push_back({event_class.fraction, event_class.size_multiplier});
  }
  for (const FragmentOverride& entry : fragments.overrides) {
    if (entry.sources.empty() || std::ranges::binary_search(entry.sources, source)) {
      parameters.timed_multipliers.push_back(
          {entry.at.count(), get_limit_ns(entry.length), 0, entry.size_multiplier});
    }
  }
  return nlohmann::json(parameters).dump();
}

uint32_t get_payload_limit(const Config& config, SourceId source) {
  const auto node = config.nodes.find({Role::kReadout, source});
  return node != config.nodes.end() ? node->second.max_payload_size
                                    : get_max_payload_size(config, source);
}

}  // namespace talvik
