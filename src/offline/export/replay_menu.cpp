#include "offline/export/replay_menu.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>
#include <utility>

#include "config/load.h"
#include "ledger/selection_version.h"
#include "plugin/selection/menu_setup.h"
#include "plugin/selection/sealed_library.h"

namespace talvik {
namespace {

using nlohmann::json;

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

}  // namespace

ReplayMenu::ReplayMenu(const RunInfo& run, RunMenu menus, const ReplayOptions& options)
    : menus_(std::move(menus)) {
  const std::string name = "the recorded configuration";
  const Config recorded = parse_recorded_config(run.configuration, name);
  const MenuRequest original = make_menu_request(recorded);
  const MenuRequest changed =
      make_menu_request(parse_config(recorded.text, name, options.overrides));
  SelectionCode& code = menus_.menu.code;
  if (code.parameters.empty()) code = original.code;  // Its release recorded no menu.

  // The run's menu may come from `configure`, so only the overridden values replace its own.
  json parameters = json::parse(code.parameters);
  parameters.merge_patch(
      find_changes(json::parse(original.code.parameters), json::parse(changed.code.parameters)));
  if (!filter_overrides(options.overrides, "selection.parameters=").empty())
    parameters = json::object();
  parameters.merge_patch(json::parse(
      parse_config("", name, filter_overrides(options.overrides, "selection.parameters"))
          .selection.parameters));
  const bool was_builtin = code.library.empty();
  if (!options.plugin.empty()) {
    code.library = std::filesystem::absolute(options.plugin);
  } else if (!filter_overrides(options.overrides, "selection.plugin").empty()) {
    code.library = changed.code.library;
  } else if (code.digest != LibraryDigest{} &&
             compute_library_digest(code.library) != code.digest) {
    throw InputError(fmt::format(
        "{} is no longer the library of run={}, which had sha256={}; name a library with --plugin",
        code.library, run.run, format_digest(code.digest)));
  } else {
    required_dependencies_ = parse_selection_version(menus_.menu.version).dependencies;
  }
  if (was_builtin && !options.plugin.empty())
    parameters =
        json::parse(parse_config(recorded.text, name, options.overrides).selection.parameters);
  code.parameters = parameters.dump();
  if (!filter_overrides(options.overrides, "selection.path").empty())
    overridden_paths_ = changed.paths;
}

void ReplayMenu::set_selection(const SelectionDescription& selection) {
  const std::vector<std::string> loaded = parse_selection_version(selection.version).dependencies;
  for (const std::string& dependency : required_dependencies_) {
    if (std::ranges::binary_search(loaded, dependency)) continue;
    throw InputError(
        fmt::format("the run's selection had the dependency {}, but here it loads another build or "
                    "none; to replay with that, name the selection with --plugin {}",
                    dependency, get_code().library));
  }
  path_names_ = selection.path_names;
  if (overridden_paths_) menus_ = {resolve_menu({get_code(), *overridden_paths_}, selection)};
}

const std::vector<double>& ReplayMenu::get_prescales(EventNumber event) {
  const size_t version = menus_.get_version(event);
  if (std::exchange(version_, version) == version) return prescales_;
  std::map<std::string, double> by_name;
  for (const MenuPath& path : menus_.get_menu(version).paths) by_name[path.name] = path.prescale;
  prescales_.clear();
  for (const std::string& name : path_names_)
    prescales_.push_back(by_name.try_emplace(name, 1).first->second);
  return prescales_;
}

}  // namespace talvik
