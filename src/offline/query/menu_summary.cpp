#include "offline/query/menu_summary.h"

#include <nlohmann/json.hpp>

#include "ledger/selection_version.h"

namespace talvik {
namespace {

using nlohmann::json;

json format_menu(const Menu& menu) {
  const json parameters = json::parse(menu.code.parameters, nullptr, /*allow_exceptions=*/false);
  const SelectionVersion version = parse_selection_version(menu.version);
  return {{"name", menu.name},
          {"version", version.plugin_version},
          {"dependencies", version.dependencies},
          {"library", menu.code.library},
          {"sha256", menu.code.library.empty() ? "" : format_digest(menu.code.digest)},
          {"parameters", parameters.is_discarded() ? json() : parameters}};
}

json format_changes(const RunMenu& menus) {
  json changes = json::array();
  for (size_t index = 0; index < menus.changes.size(); ++index) {
    json prescales = json::object();
    for (const auto& [path, prescale] : menus.changes[index].prescales) {
      if (path < menus.menu.paths.size()) prescales[menus.menu.paths[path].name] = prescale;
    }
    changes.push_back(
        {{"luminosity_block", menus.changes[index].luminosity_block},
         {"first_event",
          index < menus.first_events.size() ? json(menus.first_events[index]) : json()},
         {"prescales", prescales}});
  }
  return changes;
}

}  // namespace

void add_menu_summary(const RunIndex& run, const LuminosityBlockSelection& selection,
                      json& summary) {
  const RunMenu& menus = run.menus;
  const std::vector<MenuPath>& paths = menus.menu.paths;
  summary["prescale_changes"] = format_changes(menus);
  summary["menu"] = summary["paths"] = nullptr;
  if (paths.empty()) return;  // Its release counted no paths.
  summary["menu"] = format_menu(menus.menu);
  std::vector<PathCount> totals(paths.size());
  for (const LuminositySummary& block : run.luminosity_blocks)
    add_path_counts(totals, block.path_counts);
  uint64_t index = selection.first_block;
  uint64_t path_count = 0;
  json next_block;
  for (json& row : summary.at("luminosity_blocks")) {
    const LuminositySummary& block = run.luminosity_blocks.at(index++);
    json& rows = row["paths"];
    if (path_count >= selection.max_path_count) {
      if (next_block.is_null()) next_block = block.interval.luminosity_block;
      continue;
    }
    std::vector<PathCount> counts(paths.size());
    add_path_counts(counts, block.path_counts);
    const std::vector<double> prescales =
        menus.get_prescales(menus.get_version(block.interval.first_event));
    rows = json::object();
    for (size_t path = 0; path < paths.size(); ++path) {
      if (counts[path].fired == 0) continue;
      rows[paths[path].name] = {{"fired", counts[path].fired},
                                {"kept", counts[path].kept},
                                {"prescale", prescales[path]}};
    }
    path_count += rows.size();
  }
  if (!next_block.is_null()) summary["next_paths_block"] = next_block;
  for (size_t path = 0; path < paths.size(); ++path) {
    summary["paths"][paths[path].name] = {{"fired", totals[path].fired},
                                          {"kept", totals[path].kept}};
  }
}

}  // namespace talvik
