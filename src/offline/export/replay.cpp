#include "offline/export/replay.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <iomanip>
#include <sstream>
#include <utility>

#include "offline/export/replay_menu.h"
#include "plugin/selection/library_store.h"
#include "plugin/selection/offline_worker.h"

namespace talvik {
namespace {

/// Returns the sorted names of the paths that pass, as a CSV field. Plug-ins may number them
/// differently.
std::string format_verdict(PathView paths, bool has_error,
                           const std::vector<std::string>& path_names) {
  if (has_error) return "selection_error";
  std::vector<std::string_view> names;
  for (const uint16_t path : paths) {
    if (path < path_names.size()) names.emplace_back(path_names[path]);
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
  const RunInfo& info = run.get_info();
  ReplayMenu menu(info, run.read_menus(), options);
  OfflineWorker worker(get_selection_library_path(menu.get_code().library),
                       {menu.get_code().parameters, info.source_count});
  const std::vector<std::string> online_names = run.list_paths();
  const SelectionDescription& selection = worker.get_description();
  menu.set_selection(selection);
  const std::unique_ptr<EventReader> reader = run.open_events(options.span, options.stream);
  ReplayCounts counts;
  fmt::print(output, "event,online_paths,replay_paths,match\n");
  while (const std::optional<StoredEvent> event = reader->read_event()) {
    if (!event->selected || event->reduced || !event->trigger_time_ns ||
        (event->selection_error && !options.include_errors)) {
      ++counts.skipped;
      continue;
    }
    const std::string online =
        format_verdict(event->path_indices, event->selection_error, online_names);
    const Verdict verdict =
        worker.select_event({event->event, *event->trigger_time_ns, event->run}, event->fragments);
    const PathList kept = apply_prescales(verdict.fired_paths, menu.get_prescales(event->event),
                                          info.run, event->event);
    const std::string replayed = format_verdict(kept, verdict.error, selection.path_names);
    fmt::print(output, "{},{},{},{:d}\n", event->event, online, replayed, online == replayed);
    ++counts.replayed;
    if (online != replayed) ++counts.different;
  }
  return counts;
}

}  // namespace talvik
