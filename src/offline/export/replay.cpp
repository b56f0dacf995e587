#include "offline/export/replay.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <iomanip>
#include <sstream>
#include <utility>

#include "offline/export/playback_sample.h"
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

/// Selects stored events in groups, which share a hand-over to the worker, and prints their rows.
class Replayer {
 public:
  Replayer(const RunReader& run, const ReplayOptions& options, std::FILE* output)
      : menu_(run.get_info(), run.read_menus(), options),
        worker_(get_selection_library_path(menu_.get_code().library),
                {.parameters = menu_.get_code().parameters,
                 .source_count = run.get_info().source_count,
                 .playback = find_playback(run.get_info().plugins, run.get_info().configuration)},
                menu_.list_files()),
        online_names_(run.list_paths()),
        finder_(run),
        output_(output) {
    menu_.set_selection(worker_.get_description());
  }

  void add_event(StoredEvent event) {
    std::optional<EventContext> context = get_event_context(event);
    if (!context) context = finder_.find_context(event.event);
    for (const ByteView payload : event.fragments) group_size_ += get_fragment_size(payload.size());
    group_.emplace_back(std::move(event), std::move(*context));
    // Events that are far apart each hold a read buffer of their own.
    if (group_.size() == 1 || group_.back().first.memory != group_.end()[-2].first.memory)
      ++buffer_count_;
    if (group_size_ >= kGroupSize || group_.size() == kMaxGroupEventCount ||
        buffer_count_ == kMaxGroupBufferCount) {
      select_group();
    }
  }

  /// Prints the rows of all added events.
  void select_group() {
    const auto group = std::exchange(group_, {});
    group_size_ = buffer_count_ = 0;
    std::vector<OfflineEvent> events;
    events.reserve(group.size());
    for (const auto& [event, context] : group) {
      events.push_back({{event.event, *event.trigger_time_ns, event.run, context.trigger_type},
                        context.luminosity_block,
                        event.fragments});
    }
    if (events.empty()) return;
    worker_.select_events(events, [&](size_t index, const Verdict& verdict) {
      compare_verdict(group[index].first, group[index].second, verdict);
    });
  }

  const ReplayCounts& get_counts() const { return counts_; }

 private:
  static constexpr size_t kGroupSize = 16 << 20;
  static constexpr size_t kMaxGroupEventCount = 2048;
  static constexpr size_t kMaxGroupBufferCount = 8;

  void compare_verdict(const StoredEvent& event, const EventContext& context,
                       const Verdict& verdict) {
    if (const std::string& version = context.conditions_version;
        !version.empty() && version != verdict.conditions_version &&
        counts_.different_conditions++ == 0) {
      counts_.first_conditions_difference =
          fmt::format(R"(event={} of luminosity_block={} had "{}" online and "{}" here)",
                      event.event, context.luminosity_block, version, verdict.conditions_version);
    }
    const std::string online =
        format_verdict(event.path_indices, event.selection_error, online_names_);
    const PathList kept = menu_.select_kept_paths(verdict.fired_paths, event.event);
    const std::string replayed =
        format_verdict(kept, verdict.error, worker_.get_description().path_names);
    fmt::print(output_, "{},{},{},{:d}\n", event.event, online, replayed, online == replayed);
    ++counts_.replayed;
    if (online != replayed) ++counts_.different;
  }

  ReplayMenu menu_;
  OfflineWorker worker_;
  std::vector<std::string> online_names_;
  ContextFinder finder_;
  std::FILE* output_;
  std::vector<std::pair<StoredEvent, EventContext>> group_;
  size_t group_size_ = 0;  ///< In bytes.
  size_t buffer_count_ = 0;
  ReplayCounts counts_;
};

}  // namespace

ReplayCounts replay_run(const RunReader& run, const ReplayOptions& options, std::FILE* output) {
  Replayer replayer(run, options, output);
  const std::unique_ptr<EventReader> reader = run.open_events(options.span, options.stream);
  const auto read_event = [&] {
    try {
      return reader->read_event();
    } catch (const std::runtime_error&) {
      replayer.select_group();  // The events before a damaged one get their rows.
      throw;
    }
  };
  uint64_t skipped_count = 0;
  fmt::print(output, "event,online_paths,replay_paths,match\n");
  while (std::optional<StoredEvent> event = read_event()) {
    if (!event->selected || event->reduced || !event->trigger_time_ns ||
        (event->selection_error && !options.include_errors)) {
      ++skipped_count;
    } else {
      replayer.add_event(std::move(*event));
    }
  }
  replayer.select_group();
  ReplayCounts counts = replayer.get_counts();
  counts.skipped = skipped_count;
  return counts;
}

}  // namespace talvik
