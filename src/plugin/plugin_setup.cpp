#include "plugin/plugin_setup.h"

#include <algorithm>

#include "plugin/builtin_parameters.h"
#include "plugin/selector.h"
#include "plugin/synthetic_oracle.h"

namespace talvik {
namespace {

int64_t get_limit_ns(std::optional<Duration> limit) {
  return limit.value_or(Duration::max()).count();
}

ExtraTimeParameters make_extra_time_parameters(const SelectionConfig& selection) {
  constexpr double kBytesPerMegabyte = 1e6;
  ExtraTimeParameters parameters{
      .mean_ns = static_cast<double>(selection.extra_time.count()),
      .distribution = selection.extra_time_distribution,
      .sigma = selection.extra_time_sigma,
      .ns_per_byte = static_cast<double>(selection.extra_time_per_mb.count()) / kBytesPerMegabyte,
      .max_ns = get_limit_ns(selection.extra_time_max),
      .sleep = selection.extra_time_mode == ExtraTimeMode::kSleep};
  for (const SelectionTail& tail : selection.tails) {
    parameters.tail_means_ns.push_back(
        {tail.fraction, static_cast<double>(tail.extra_time.count())});
  }
  return parameters;
}

std::string make_builtin_selection_parameters(const Config& config, SelectionMode mode) {
  const SelectionConfig& selection = config.selection;
  SelectionParameters parameters{.seed = config.seed,
                                 .offline = mode == SelectionMode::kOffline,
                                 .accept_fraction = selection.accept_fraction,
                                 .extra_time = make_extra_time_parameters(selection),
                                 .throws = {selection.throw_fraction, selection.throw_events},
                                 .crashes = {selection.crash_fraction, selection.crash_events},
                                 .hangs = {selection.hang_fraction, selection.hang_events}};
  for (const EventClass& event_class : config.fragments.classes) {
    parameters.class_accept_fractions.push_back(
        {event_class.fraction, event_class.accept_fraction.value_or(selection.accept_fraction)});
  }
  for (const SelectionOverride& entry : selection.overrides) {
    parameters.timed_accept_fractions.push_back({entry.at.count(), get_limit_ns(entry.length),
                                                 entry.every.value_or(Duration{}).count(),
                                                 entry.accept_fraction});
  }
  return nlohmann::json(parameters).dump();
}

}  // namespace

bool uses_synthetic_source(const Config& config) {
  for (SourceId source = 0; source < config.cluster.readouts; ++source) {
    if (!get_source_plugin(config.fragments, source).library.empty()) return false;
  }
  return true;
}

bool uses_builtin_selection(const Config& config) { return config.selection.plugin.empty(); }

std::filesystem::path get_source_library_path(const Config& config, SourceId source) {
  const std::filesystem::path library = get_source_plugin(config.fragments, source).library;
  return library.empty() ? get_private_file_path("libsynthetic_source.so") : library;
}

std::string make_source_parameters(const Config& config, SourceId source) {
  const FragmentsConfig& fragments = config.fragments;
  const SourcePluginConfig plugin = get_source_plugin(fragments, source);
  if (!plugin.library.empty()) return plugin.parameters;
  const FragmentSizes& sizes = get_source_sizes(fragments, source);
  SourceParameters parameters{.seed = config.seed,
                              .mean_size = static_cast<double>(sizes.mean_size),
                              .distribution = sizes.distribution,
                              .sigma = sizes.sigma,
                              .empty_fraction = sizes.empty_fraction,
                              .event_sigma = fragments.event_sigma};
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
                                    : get_max_payload_size(config.fragments, source);
}

SelectionSetup make_selection_setup(const Config& config, SelectionMode mode) {
  SelectionSetup setup{.library_path = config.selection.plugin,
                       .parameters = config.selection.parameters,
                       .source_count = config.cluster.readouts};
  if (uses_builtin_selection(config)) {
    setup.library_path = get_private_file_path("libbuiltin_selection.so");
    setup.parameters = make_builtin_selection_parameters(config, mode);
  }
  for (const MenuPath& path : config.selection.paths) {
    setup.prescales.push_back({path.name, path.prescale});
  }
  return setup;
}

}  // namespace talvik
