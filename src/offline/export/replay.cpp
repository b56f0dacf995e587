#include "offline/export/replay.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <iomanip>
#include <sstream>
#include <utility>

#include "offline/export/replay_menu.h"
#include "offline/reader/events/event_context.h"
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

/// Finds the context of events that were stored without it, in ascending order.
class ContextFinder {
 public:
  explicit ContextFinder(const RunReader& run) : run_(run) {}

  EventContext find_context(EventNumber event) {
    EventContext context{.trigger_type = kUnknownTriggerType};
    if (blocks_.empty()) blocks_ = run_.read_luminosity_blocks();
    const auto block =
        std::ranges::upper_bound(blocks_, event, {}, &LuminosityBlockInfo::end_event);
    context.luminosity_block = block != blocks_.end() ? block->luminosity_block : blocks_.size();
    if (!run_.get_info().has_outcomes) return context;
    if (!outcomes_) outcomes_ = run_.open_outcomes({event});
    while (rows_.event.empty() || rows_.event.back() < event) {
      rows_ = outcomes_->read_rows(kRowCount);
      if (rows_.event.empty()) return context;
    }
    const size_t row = std::ranges::lower_bound(rows_.event, event) - rows_.event.begin();
    if (rows_.trigger_time_ns[row] < 0) return context;
    return {static_cast<uint32_t>(rows_.luminosity_block[row]), rows_.trigger_type[row]};
  }

 private:
  static constexpr size_t kRowCount = 4096;

  const RunReader& run_;
  std::vector<LuminosityBlockInfo> blocks_;
  std::unique_ptr<OutcomeReader> outcomes_;
  OutcomeColumns rows_;
};

}  // namespace

ReplayCounts replay_run(const RunReader& run, const ReplayOptions& options, std::FILE* output) {
  const RunInfo& info = run.get_info();
  ReplayMenu menu(info, run.read_menus(), options);
  OfflineWorker worker(get_selection_library_path(menu.get_code().library),
                       {menu.get_code().parameters, info.source_count}, menu.list_files());
  const std::vector<std::string> online_names = run.list_paths();
  const SelectionDescription& selection = worker.get_description();
  menu.set_selection(selection);
  const std::unique_ptr<EventReader> reader = run.open_events(options.span, options.stream);
  ContextFinder finder(run);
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
    std::optional<EventContext> context = get_event_context(*event);
    if (!context) context = finder.find_context(event->event);
    const Verdict verdict = worker.select_event(
        {event->event, *event->trigger_time_ns, event->run, context->trigger_type},
        context->luminosity_block, event->fragments);
    if (const std::string& version = context->conditions_version;
        !version.empty() && version != verdict.conditions_version &&
        counts.different_conditions++ == 0) {
      counts.first_conditions_difference =
          fmt::format(R"(event={} of luminosity_block={} had "{}" online and "{}" here)",
                      event->event, context->luminosity_block, version, verdict.conditions_version);
    }
    const PathList kept = menu.select_kept_paths(verdict.fired_paths, event->event);
    const std::string replayed = format_verdict(kept, verdict.error, selection.path_names);
    fmt::print(output, "{},{},{},{:d}\n", event->event, online, replayed, online == replayed);
    ++counts.replayed;
    if (online != replayed) ++counts.different;
  }
  return counts;
}

}  // namespace talvik
