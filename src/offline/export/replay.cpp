#include "offline/export/replay.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <iomanip>
#include <sstream>
#include <utility>

#include "config/load.h"
#include "plugin/selector.h"

namespace talvik {
namespace {

Selector create_selector(const RunInfo& run, const ReplayOptions& options) {
  Config config =
      parse_config(parse_recorded_config(run.configuration, "the recorded configuration").text,
                   "the recorded configuration", options.overrides);
  if (!options.plugin.empty()) {
    config.selection.plugin = std::filesystem::absolute(options.plugin);
    std::vector<MenuPath> recorded_paths = std::exchange(config.selection.paths, {});
    const std::vector<std::string> names = Selector(config).get_path_names();
    std::erase_if(recorded_paths,
                  [&](const MenuPath& path) { return std::ranges::count(names, path.name) == 0; });
    config.selection.paths = std::move(recorded_paths);
  }
  return Selector(config);
}

Verdict select_event(Selector& selector, const StoredEvent& event) {
  std::vector<talvik_fragment> fragments;
  fragments.reserve(event.fragments.size());
  for (const ByteView payload : event.fragments) {
    fragments.push_back({payload.data(), static_cast<uint32_t>(payload.size())});
  }
  return selector.select_event({event.event, event.trigger_time_ns.value_or(0), event.run,
                                static_cast<uint32_t>(fragments.size()), fragments.data()});
}

/// Returns the sorted names of the paths that pass, as a CSV field. Plug-ins may number them
/// differently.
std::string format_verdict(Verdict verdict, const std::vector<std::string>& path_names) {
  if (verdict.error) return "selection_error";
  std::vector<std::string_view> names;
  for (size_t path = 0; path < path_names.size(); ++path) {
    if ((verdict.paths >> path & 1) != 0) names.emplace_back(path_names[path]);
  }
  std::ranges::sort(names);
  std::string field = fmt::format("{}", fmt::join(names, " "));
  if (field.find_first_of(",\"\r\n") == std::string::npos) return field;
  std::ostringstream quoted;
  quoted << std::quoted(field, '"', '"');
  return quoted.str();
}

}  // namespace

ReplayCounts replay_run(const RunReader& run, const ReplayOptions& options, std::FILE* output) {
  Selector selector = create_selector(run.get_info(), options);
  const std::vector<std::string> online_names = run.list_paths();
  const std::vector<std::string> replay_names = selector.get_path_names();
  const std::unique_ptr<EventReader> reader = run.open_events(options.span, options.stream);
  ReplayCounts counts;
  fmt::print(output, "event,online_paths,replay_paths,match\n");
  while (const std::optional<StoredEvent> event = reader->read_event()) {
    if (!event->selected || event->reduced || !event->trigger_time_ns ||
        (event->selection_error && !options.include_errors)) {
      ++counts.skipped;
      continue;
    }
    const std::string online = format_verdict({event->paths, event->selection_error}, online_names);
    const std::string replayed = format_verdict(select_event(selector, *event), replay_names);
    fmt::print(output, "{},{},{},{:d}\n", event->event, online, replayed, online == replayed);
    ++counts.replayed;
    if (online != replayed) ++counts.different;
  }
  return counts;
}

}  // namespace talvik
