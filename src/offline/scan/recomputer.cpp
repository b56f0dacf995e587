#include "offline/scan/recomputer.h"

#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "config/load.h"
#include "plugin/plugin_source.h"
#include "plugin/selection/library_store.h"
#include "plugin/selection/menu_setup.h"

namespace talvik {
namespace {

talvik_trigger get_trigger(const StoredEventView& event) {
  const FragmentHeader& fragment = *event.fragments.front();
  return {fragment.event, fragment.trigger_time_ns, fragment.run,
          event.trailer.context ? event.trailer.context->trigger_type : TriggerType{0}};
}

/// Presents the sources without a fragment as masked.
Verdict select_fragments(Selector& selector, const talvik_trigger& trigger, uint16_t source_count,
                         std::span<const FragmentHeader* const> fragments) {
  std::vector<talvik_fragment> table(source_count);
  for (const FragmentHeader* fragment : fragments) {
    table.at(fragment->source) = {fragment + 1, fragment->payload_size};
  }
  return selector.select_event(
      {trigger.event, trigger.time_ns, trigger.run, source_count, table.data()});
}

}  // namespace

Config parse_run_config(const RunStart& start) {
  const std::string name = fmt::format("the recorded configuration of run={}", start.run);
  try {
    Config config = parse_recorded_config(start.configuration, name);
    if (config.cluster.readouts == start.source_count) return config;
  } catch (const InputError& error) {
    throw std::runtime_error(error.what());
  }
  throw std::runtime_error(fmt::format("{} contradicts source_count={}", name, start.source_count));
}

bool is_fault_target(const Config& config, const FaultConfig& fault, NodeId node) {
  return std::ranges::count(select_nodes(config, fault.target), node) > 0;
}

uint64_t apply_run_prescales(uint64_t fired, const RunMenu& menus, RunNumber run,
                             EventNumber event) {
  return get_path_mask(apply_prescales(join_paths(fired),
                                       menus.get_prescales(menus.get_version(event)), run, event));
}

RecomputationScope find_recomputation_scope(const Config& config, const RunIndex& run) {
  using nlohmann::json;
  json builtin = json::parse(describe_source_plugin(parse_config(""), 0));
  builtin["selection"]["version"] =
      SelectionPlugin(get_selection_library_path({})).description.version;
  const json recorded = json::parse(run.start.plugins, nullptr, /*allow_exceptions=*/false);
  const auto has_same_version = [&](const char* pointer) {
    const json::json_pointer version(pointer);
    return !recorded.contains(version) || recorded[version] == builtin.at(version);
  };
  const Menu& menu = run.menus.menu;
  const bool is_builtin =
      menu.paths.empty() ? uses_builtin_selection(config) : menu.code.library.empty();
  const bool source = uses_synthetic_source(config) && has_same_version("/source/version");
  const bool selection = is_builtin && has_same_version("/selection/version");
  return {source, selection, source != uses_synthetic_source(config) || selection != is_builtin,
          menu.code.parameters};
}

Recomputer::Recomputer(const Config& config, const RecomputationScope& scope)
    : source_count_(config.cluster.readouts), has_trigger_types_(!config.trigger.types.empty()) {
  if (scope.source) oracle_.emplace(config);
  if (!scope.selection) return;
  SelectionContext context{scope.selection_parameters, source_count_};
  if (context.parameters.empty()) context.parameters = make_menu_request(config).code.parameters;
  selector_.emplace(SelectionPlugin(get_selection_library_path({})), context);
}

const FragmentHeader* Recomputer::find_wrong_fragment(const StoredEventView& event) {
  if (!oracle_ || event.fragments.empty()) return nullptr;
  const talvik_trigger trigger = get_trigger(event);
  // The sources may have known the type before its record was lost.
  if (has_trigger_types_ && trigger.type == kUnknownTriggerType) return nullptr;
  for (const FragmentHeader* stored : event.fragments) {
    const FragmentHeader& expected = oracle_->generate_fragment(stored->source, trigger);
    if (expected.payload_size != stored->payload_size ||
        std::memcmp(&expected + 1, stored + 1, stored->payload_size) != 0) {
      return stored;
    }
  }
  return nullptr;
}

std::optional<Verdict> Recomputer::select_stored_event(const StoredEventView& event) {
  if (!selector_ || event.fragments.empty()) return std::nullopt;
  return select_fragments(*selector_, get_trigger(event), source_count_, event.fragments);
}

Verdict Recomputer::select_generated_event(const talvik_trigger& trigger,
                                           std::span<const SourceId> masked_sources) {
  std::vector<const FragmentHeader*> fragments;
  for (SourceId source = 0; source < source_count_; ++source) {
    if (std::ranges::find(masked_sources, source) == masked_sources.end()) {
      fragments.push_back(&oracle_.value().generate_fragment(source, trigger));
    }
  }
  return select_fragments(selector_.value(), trigger, source_count_, fragments);
}

}  // namespace talvik
