#include "offline/export/replay_menu.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>
#include <utility>

#include "config/load.h"
#include "config/syntax/toml_depth.h"
#include "config/syntax/units.h"
#include "ledger/selection_version.h"
#include "plugin/selection/library_store.h"
#include "plugin/selection/menu_setup.h"
#include "plugin/selection/sealed_library.h"

namespace talvik {
namespace {

using nlohmann::json;

constexpr std::string_view kParametersKey = "selection.parameters";

/// Keys on which the verdicts of the built-in selection depend, each with its JSON pointer in
/// SelectionParameters.
constexpr auto kBuiltinKeys = std::to_array<std::pair<const char*, const char*>>({
    {"seed", "/seed"},
    {"selection.accept_fraction", "/accept_fraction"},
    {"selection.accept_fraction", "/class_accept_fractions"},
    {"selection.override", "/timed_accept_fractions"},
    {"selection.throw_fraction", "/throws/fraction"},
    {"selection.throw_events", "/throws/events"},
    {"selection.crash_fraction", "/crashes/fraction"},
    {"selection.crash_events", "/crashes/events"},
    {"selection.hang_fraction", "/hangs/fraction"},
    {"selection.hang_events", "/hangs/events"},
});

std::vector<std::string> filter_overrides(std::vector<std::string> overrides,
                                          std::string_view key) {
  std::erase_if(overrides, [key](const std::string& text) { return !text.starts_with(key); });
  return overrides;
}

/// Returns the members of `changed` that differ from those of `original`, as a JSON merge patch.
json find_changes(const json& original, const json& changed) {
  json patch = json::object();
  for (const auto& [key, value] : changed.items()) {
    const json previous = original.value(key, json());
    if (previous != value)
      patch[key] =
          previous.is_object() && value.is_object() ? find_changes(previous, value) : value;
  }
  return patch;
}

/// Applies `assignment`, an override of `selection.parameters` or of a value in it, to the
/// parameters of a menu, which the ledger has only as JSON.
void override_parameter(json& parameters, std::string_view assignment) try {
  const size_t equals = assignment.find('=');
  if (equals == std::string_view::npos) throw InputError("expected TABLE.KEY=VALUE");
  std::string_view path = assignment.substr(0, equals).substr(kParametersKey.size());
  if (std::cmp_greater_equal(std::ranges::count(path, '.'), kMaxTomlDepth))
    throw InputError(fmt::format("the key is nested more than {} levels deep", kMaxTomlDepth));
  json* target = &parameters;
  while (!path.empty()) {
    const std::string key(path.substr(1, path.find('.', 1) - 1));
    target = target->is_array() ? &target->at(parse_integer(key)) : &(*target)[key];
    path.remove_prefix(key.size() + 1);
  }
  const Config parsed = parse_config(
      "", "--set", {fmt::format("{}.value{}", kParametersKey, assignment.substr(equals))});
  *target = json::parse(parsed.selection.parameters).at("value");
} catch (const std::exception& error) {
  throw InputError(
      fmt::format("--set {} does not fit the run's parameters: {}", assignment, error.what()));
}

/// Returns the paths of `changed` whose prescale `overrides` sets, even to its value in `original`.
std::vector<MenuPath> list_overridden_paths(const MenuRequest& original, const MenuRequest& changed,
                                            const std::vector<std::string>& overrides) {
  const auto is_set = [&](const std::string& key) {
    return !filter_overrides(overrides, key + "=").empty();
  };
  std::vector<MenuPath> paths;
  for (size_t index = 0; index < changed.paths.size(); ++index) {
    const MenuPath& path = changed.paths[index];
    const auto previous = std::ranges::find(original.paths, path.name, &MenuPath::name);
    const std::string key = fmt::format("selection.path.{}", index);
    if (previous == original.paths.end() || previous->prescale != path.prescale ||
        is_set("selection") || is_set("selection.path") || is_set(key) ||
        is_set(key + ".prescale")) {
      paths.push_back(path);
    }
  }
  return paths;
}

}  // namespace

ReplayMenu::ReplayMenu(const RunInfo& run, RunMenu menus, const ReplayOptions& options)
    : run_(run.run), menus_(std::move(menus)) {
  const std::string name = "the recorded configuration";
  SelectionCode& code = menus_.menu.code;
  Config recorded = parse_recorded_config(run.configuration, name);
  // An event class without an `accept_fraction` has that of the menu, and not that of the file.
  if (code.library.empty() && !code.parameters.empty()) {
    const double fraction = json::parse(code.parameters).at("accept_fraction");
    recorded =
        parse_config(recorded.text, name, {fmt::format("selection.accept_fraction={}", fraction)});
  }
  const MenuRequest original = make_menu_request(recorded);
  std::vector<std::string> file_overrides = options.overrides;
  std::erase_if(file_overrides, [](const auto& text) {
    return text.starts_with(std::string(kParametersKey) + '.');
  });
  const MenuRequest changed = make_menu_request(parse_config(recorded.text, name, file_overrides));
  if (code.parameters.empty()) code = original.code;  // Its release recorded no menu.

  // The run's menu may come from `configure`, so only the overridden values replace its own.
  json parameters = json::parse(code.parameters);
  const bool was_builtin = code.library.empty();
  const json file_parameters = json::parse(changed.code.parameters);
  parameters.merge_patch(find_changes(json::parse(original.code.parameters), file_parameters));
  for (const auto& [key, pointer] : kBuiltinKeys) {
    // An override that repeats the file's value is no change of the file.
    if (was_builtin && changed.code.library.empty() &&
        !filter_overrides(options.overrides, key).empty())
      parameters[json::json_pointer(pointer)] = file_parameters.at(json::json_pointer(pointer));
  }
  for (const std::string& assignment : options.overrides) {
    if (assignment.starts_with("selection=")) parameters = file_parameters;
    if (assignment.starts_with(kParametersKey)) override_parameter(parameters, assignment);
  }
  if (!options.plugin.empty()) {
    code.library = std::filesystem::absolute(options.plugin);
  } else if (!filter_overrides(options.overrides, "selection=").empty() ||
             !filter_overrides(options.overrides, "selection.plugin").empty()) {
    code.library = changed.code.library;
  } else {
    if (is_link_switched(code, menus_.menu.library_target))
      code.library = menus_.menu.library_target;
    if (code.digest != LibraryDigest{} && compute_library_digest(code.library) != code.digest) {
      throw InputError(
          fmt::format("{} is no longer the library of run={}, which had sha256={}; name a library "
                      "with --plugin",
                      code.library, run.run, format_digest(code.digest)));
    }
    required_dependencies_ = parse_selection_version(menus_.menu.version).dependencies;
    requires_same_version_ = !was_builtin && parameters == json::parse(code.parameters);
  }
  if (was_builtin && !code.library.empty())
    parameters =
        json::parse(parse_config(recorded.text, name, options.overrides).selection.parameters);
  // A selection may hash the text of its parameters, so unchanged ones keep their formatting.
  if (parameters.dump() != json::parse(code.parameters).dump()) code.parameters = parameters.dump();
  overridden_paths_ = list_overridden_paths(original, changed, options.overrides);
}

std::vector<std::string> ReplayMenu::list_files() const {
  return list_selection_files(format_selection_version({"", required_dependencies_}));
}

void ReplayMenu::set_selection(const SelectionDescription& selection) {
  const std::vector<std::string> loaded = parse_selection_version(selection.version).dependencies;
  for (const std::string& dependency : required_dependencies_) {
    // Before ledger version 6, the checksum did not follow a build id.
    const auto match = std::ranges::lower_bound(loaded, dependency);
    if (match != loaded.end() && (*match == dependency || match->starts_with(dependency + '+')))
      continue;
    throw InputError(fmt::format(
        "the run's selection had the dependency {}, but here it loads other contents or "
        "none; to replay with that, name the selection with --plugin {}",
        dependency, get_code().library));
  }
  std::vector<MenuPath>& paths = menus_.menu.paths;
  const std::string recorded_version = parse_selection_version(menus_.menu.version).plugin_version;
  const std::string version = parse_selection_version(selection.version).plugin_version;
  const bool has_same_paths = std::ranges::equal(paths, selection.path_names, {}, &MenuPath::name);
  if (requires_same_version_ && (version != recorded_version || !has_same_paths)) {
    throw InputError(fmt::format(
        R"(the run's selection had version="{}", but here it has version="{}"{}; to replay with )"
        "that, name the selection with --plugin {}",
        recorded_version, version, has_same_paths ? "" : " and other paths", get_code().library));
  }
  for (const std::string& name : selection.path_names) {
    menu_indices_.push_back(std::ranges::find(paths, name, &MenuPath::name) - paths.begin());
    if (menu_indices_.back() == paths.size()) paths.push_back({name});
  }
  resolve_menu({get_code(), overridden_paths_}, selection);  // Throws for an unknown path.
}

PathList ReplayMenu::select_kept_paths(PathView fired, EventNumber event) {
  if (const size_t version = menus_.get_version(event);
      std::exchange(version_, version) != version) {
    const std::vector<MenuPath>& paths = menus_.menu.paths;
    prescales_ = menus_.get_prescales(version);
    for (const MenuPath& path : overridden_paths_) {
      prescales_.at(std::ranges::find(paths, path.name, &MenuPath::name) - paths.begin()) =
          path.prescale;
    }
  }
  PathList kept(fired.begin(), fired.end());
  // A prescale hashes the index of its path, which may differ in another library.
  std::erase_if(kept, [&](uint16_t path) {
    return apply_prescales(std::array{menu_indices_.at(path)}, prescales_, run_, event).empty();
  });
  return kept;
}

}  // namespace talvik
