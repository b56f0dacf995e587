#include "offline/export/run_comparison.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "offline/export/playback_sample.h"
#include "offline/reader/histograms/histogram_query.h"
#include "offline/reader/luminosity/luminosity_block_quality.h"
#include "offline/reader/outcomes/kept_outcome_stream.h"

namespace talvik {
namespace {

using nlohmann::json;

struct PathTotals {
  double fired_count = 0;
  double kept_count = 0;
  double unique_count = 0;  // No other path kept these.
  double bytes = 0;
  std::optional<double> cpu_seconds_per_event;
};

struct RunTotals {
  double selected_count = 0;
  double live_seconds = 0;
  std::vector<PathTotals> paths;
  PathTotals all_paths;  // Counts each event once.
};

void add_kept_events(const ComparedRun& run, const std::vector<EventInterval>& intervals,
                     RunTotals& totals) {
  ErrorList errors;
  KeptOutcomeStream outcomes(run.ledger, run.index, {intervals.front().first, intervals.back().end},
                             errors);
  while (const std::optional<DecidedBlock> block = outcomes.read_block()) {
    const BlockOutcome& outcome = block->outcome;
    const uint64_t whole_bytes = outcome.payload_bytes / outcome.event_count +
                                 run.index.start.source_count * sizeof(FragmentHeader);
    for (const KeptEvent& kept : outcome.kept) {
      const EventNumber event = outcome.first_event + kept.index;
      const PathList paths = kept.get_paths();
      if (paths.empty() || !intersects(intervals, {event, event + 1})) continue;
      const auto add_event = [&](PathTotals& path) {
        ++path.kept_count;
        path.unique_count += paths.size() == 1 ? 1 : 0;
        path.bytes += static_cast<double>(kept.is_reduced() ? kept.record_size : whole_bytes);
      };
      add_event(totals.all_paths);
      for (const uint16_t path : paths) add_event(totals.paths.at(path));
    }
  }
  errors.throw_first_error();
}

/// The times cover the whole run.
void add_cpu_times(const ComparedRun& run, RunTotals& totals) {
  const HistogramBlocks blocks(run.index);
  if (!blocks.has_histograms) return;
  const HistogramQuery query{.run = run.index.start.run, .limit = 0};
  const json answer = run.transfer_directory.empty()
                          ? query_histograms(run.dataset.list_archives(), blocks, query)
                          : query_histograms(run.transfer_directory, query);
  const double event_count = answer.at("filled_events");
  if (event_count == 0) return;
  const std::vector<MenuPath>& paths = run.index.menus.menu.paths;
  for (const json& row : answer.at("paths")) {
    const auto path = std::ranges::find(paths, row.at("name").get<std::string>(), &MenuPath::name);
    const double seconds = row.at("cpu_seconds").get<double>() / event_count;
    totals.paths.at(path - paths.begin()).cpu_seconds_per_event = seconds;
    std::optional<double>& sum = totals.all_paths.cpu_seconds_per_event;
    sum = sum.value_or(0) + seconds;
  }
}

/// `blocks` is sorted. If it is empty, all luminosity blocks count.
RunTotals sum_run(const ComparedRun& run, std::span<const uint16_t> blocks) {
  const RunIndex& index = run.index;
  RunTotals totals{.paths = std::vector<PathTotals>(index.menus.menu.paths.size())};
  std::vector<EventInterval> intervals;
  for (size_t number = 0; number < index.luminosity_blocks.size(); ++number) {
    if (!blocks.empty() && !std::ranges::binary_search(blocks, number)) continue;
    const LuminosityBlockEntry block =
        create_block_row(get_block_view(index, index.menus, number), {});
    if (block.first_event == block.end_event) continue;
    // The live time of events without a verdict does not count either.
    const double share = std::max(block.selected_fraction, 0.0F);
    totals.selected_count += share * static_cast<double>(block.end_event - block.first_event);
    totals.live_seconds += share * to_seconds(Duration(block.live_time_ns));
    for (size_t path = 0; path < totals.paths.size(); ++path)
      totals.paths[path].fired_count += static_cast<double>(block.fired.at(path));
    intervals.push_back({block.first_event, block.end_event});
  }
  if (totals.selected_count == 0 || totals.live_seconds <= 0 || totals.paths.empty()) {
    throw InputError(fmt::format("run={} has no ended luminosity block with path counts to compare",
                                 index.start.run));
  }
  add_kept_events(run, intervals, totals);
  add_cpu_times(run, totals);
  return totals;
}

json format_path(const PathTotals& path, double hertz_per_event) {
  const std::optional<double> seconds = path.cpu_seconds_per_event;
  return {{"fired_hz", path.fired_count * hertz_per_event},
          {"kept_hz", path.kept_count * hertz_per_event},
          {"unique_hz", path.unique_count * hertz_per_event},
          {"bytes_per_s", path.bytes * hertz_per_event},
          {"cpu_ms_per_event", seconds ? json(*seconds * 1e3) : json()}};
}

json format_run(const ComparedRun& run, const RunTotals& totals, double rate) {
  const double hertz_per_event = rate / totals.selected_count;
  json result = {{"run", run.index.start.run},
                 {"selected_events", std::llround(totals.selected_count)},
                 {"total", format_path(totals.all_paths, hertz_per_event)}};
  result["total"]["fired_hz"] = result["total"]["unique_hz"] = nullptr;
  for (size_t path = 0; path < totals.paths.size(); ++path) {
    result["paths"][run.index.menus.menu.paths[path].name] =
        format_path(totals.paths[path], hertz_per_event);
  }
  return result;
}

}  // namespace

ComparedRun::ComparedRun(Dataset source, RunNumber run, std::filesystem::path directory)
    : dataset(std::move(source)),
      ledger(dataset),
      index(ledger.read_run_index(run)),
      transfer_directory(std::move(directory)),
      playback(find_playback(index.start.plugins, index.start.configuration)) {}

json compare_runs(const ComparedRun& run, const ComparedRun& reference) {
  std::vector<uint16_t> blocks;
  if (run.playback && run.playback->run == reference.index.start.run) {
    blocks = run.playback->blocks;
    blocks.resize(std::min(blocks.size(), run.index.luminosity_blocks.size()));
  }
  const RunTotals totals = sum_run(run, {});
  const RunTotals reference_totals = sum_run(reference, blocks);
  const double rate = reference_totals.selected_count / reference_totals.live_seconds;
  return {{"input_rate_hz", rate},
          {"run", format_run(run, totals, rate)},
          {"reference", format_run(reference, reference_totals, rate)}};
}

std::string format_comparison(const json& comparison) {
  const json& run = comparison.at("run");
  const json& reference = comparison.at("reference");
  std::string text = fmt::format(
      "Run {} ({} events), and in parentheses run {} ({} events), both at an input of {:.6g} Hz\n",
      run.at("run").dump(), run.at("selected_events").dump(), reference.at("run").dump(),
      reference.at("selected_events").dump(), comparison.at("input_rate_hz").get<double>());
  constexpr std::string_view kRow = "{:<24} {:>22} {:>22} {:>22} {:>22} {:>22}\n";
  text += fmt::format(kRow, "path", "fired Hz", "kept Hz", "unique Hz", "MB/s", "CPU ms/event");
  const auto add_row = [&](std::string_view name, const json& first, const json& second) {
    const auto format_pair = [&](const char* key, double factor = 1) {
      const auto format_value = [&](const json& path) {
        const json value = path.value(key, json());
        return value.is_null() ? "-" : fmt::format("{:.5g}", value.get<double>() * factor);
      };
      return fmt::format("{} ({})", format_value(first), format_value(second));
    };
    text += fmt::format(kRow, name, format_pair("fired_hz"), format_pair("kept_hz"),
                        format_pair("unique_hz"), format_pair("bytes_per_s", 1e-6),
                        format_pair("cpu_ms_per_event"));
  };
  json all_paths = run.at("paths");
  all_paths.update(reference.at("paths"));
  for (const auto& path : all_paths.items()) {
    add_row(path.key(), run.at("paths").value(path.key(), json::object()),
            reference.at("paths").value(path.key(), json::object()));
  }
  add_row("(all paths)", run.at("total"), reference.at("total"));
  return text;
}

}  // namespace talvik
