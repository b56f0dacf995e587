#include "offline/export/run_comparison.h"

#include <fmt/core.h>

#include <cmath>
#include <nlohmann/json.hpp>

#include "ledger/uniform_paths.h"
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

/// By luminosity block: how often each of its events counts.
using BlockWeights = std::vector<double>;

/// All but `unweighted_count` are weighted.
struct RunTotals {
  double unweighted_count = 0;  // Of the selected events.
  double selected_count = 0;
  double live_seconds = 0;
  std::vector<PathTotals> paths;
  PathTotals all_paths;  // Counts each event once.
};

LuminosityBlockEntry get_block_row(const RunIndex& index, size_t number) {
  return create_block_row(get_block_view(index, index.menus, number), {});
}

double count_selected_events(const LuminosityBlockEntry& block) {
  return std::max(block.selected_fraction, 0.0F) *
         static_cast<double>(block.end_event - block.first_event);
}

/// Gives the mean size of a batch whose events all have the same paths. Returns NaN if an earlier
/// release has recorded only the sum for events with different paths.
double get_stored_size(const BlockOutcome& outcome, const KeptEvent& event, size_t source_count) {
  if (event.is_reduced()) return event.record_size;
  if (event.whole_size > 0) return event.whole_size;
  if (outcome.kept.size() < outcome.event_count || !has_uniform_paths(outcome.kept))
    return std::numeric_limits<double>::quiet_NaN();
  return static_cast<double>(outcome.payload_bytes) / outcome.event_count +
         static_cast<double>(source_count * sizeof(FragmentHeader));
}

/// `weights` has the luminosity blocks that count, by their end event.
void add_kept_events(const ComparedRun& run, const std::vector<EventInterval>& intervals,
                     const std::map<EventNumber, double>& weights, RunTotals& totals) {
  ErrorList errors;
  KeptOutcomeStream outcomes(run.ledger, run.index, {intervals.front().first, intervals.back().end},
                             errors);
  while (const std::optional<DecidedBlock> block = outcomes.read_block()) {
    const BlockOutcome& outcome = block->outcome;
    for (const KeptEvent& kept : outcome.kept) {
      const EventNumber event = outcome.first_event + kept.index;
      const PathList paths = kept.get_paths();
      if (paths.empty() || !intersects(intervals, {event, event + 1})) continue;
      const double weight = weights.upper_bound(event)->second;
      const double size = get_stored_size(outcome, kept, run.index.start.source_count);
      const auto add_event = [&](PathTotals& path) {
        path.kept_count += weight;
        path.unique_count += paths.size() == 1 ? weight : 0;
        path.bytes += weight * size;
      };
      add_event(totals.all_paths);
      for (const uint16_t path : paths) add_event(totals.paths.at(path));
    }
  }
  errors.throw_first_error();
}

void add_cpu_times(const ComparedRun& run, const BlockWeights& weights, RunTotals& totals) {
  const HistogramBlocks blocks(run.index);
  if (!blocks.has_histograms) return;
  const std::vector<MenuPath>& paths = run.index.menus.menu.paths;
  std::map<size_t, double> path_seconds;
  double event_count = 0;
  for (uint32_t first = 0, end = 0; first < weights.size(); first = end) {
    const double weight = weights[first];
    while (end < weights.size() && weights[end] == weight) ++end;
    if (weight == 0) continue;
    const HistogramQuery query{
        .run = run.index.start.run, .first_block = first, .end_block = end, .limit = 0};
    const json answer = run.transfer_directory.empty()
                            ? query_histograms(run.dataset.list_archives(), blocks, query)
                            : query_histograms(run.transfer_directory, query);
    event_count += weight * answer.at("filled_events").get<double>();
    for (const json& row : answer.at("paths")) {
      const auto path =
          std::ranges::find(paths, row.at("name").get<std::string>(), &MenuPath::name);
      path_seconds[path - paths.begin()] += weight * row.at("cpu_seconds").get<double>();
    }
  }
  if (event_count == 0) return;
  for (const auto& [path, seconds] : path_seconds) {
    totals.paths.at(path).cpu_seconds_per_event = seconds / event_count;
    std::optional<double>& sum = totals.all_paths.cpu_seconds_per_event;
    sum = sum.value_or(0) + seconds / event_count;
  }
}

RunTotals sum_run(const ComparedRun& run, const BlockWeights& weights) {
  const RunIndex& index = run.index;
  RunTotals totals{.paths = std::vector<PathTotals>(index.menus.menu.paths.size())};
  std::vector<EventInterval> intervals;
  std::map<EventNumber, double> weights_by_end;
  for (size_t number = 0; number < weights.size(); ++number) {
    const double weight = weights[number];
    if (weight == 0) continue;
    const LuminosityBlockEntry block = get_block_row(index, number);
    if (block.first_event == block.end_event) continue;
    totals.unweighted_count += count_selected_events(block);
    totals.selected_count += weight * count_selected_events(block);
    // The live time of events without a verdict does not count either.
    totals.live_seconds +=
        weight * std::max(block.selected_fraction, 0.0F) * to_seconds(Duration(block.live_time_ns));
    for (size_t path = 0; path < totals.paths.size(); ++path)
      totals.paths[path].fired_count += weight * static_cast<double>(block.fired.at(path));
    intervals.push_back({block.first_event, block.end_event});
    weights_by_end[block.end_event] = weight;
  }
  if (totals.selected_count == 0 || totals.live_seconds <= 0 || totals.paths.empty()) {
    throw InputError(fmt::format("run={} has no ended luminosity block with path counts to compare",
                                 index.start.run));
  }
  add_kept_events(run, intervals, weights_by_end, totals);
  add_cpu_times(run, weights, totals);
  return totals;
}

/// A playback gives each block of its `original` the same time, however many events that had. So
/// the played events of a block together get the weight of its original ones.
void weigh_played_blocks(const RunIndex& run, const Playback& playback, const RunIndex& original,
                         BlockWeights& weights, BlockWeights& original_weights) {
  std::map<uint32_t, double> played_counts;  // By original block.
  double full_count = 0;
  for (size_t number = 0; number < weights.size(); ++number) {
    const double count = count_selected_events(get_block_row(run, number));
    played_counts[playback.get_original_block(number)] += count;
    full_count = std::max(full_count, count);
  }
  std::ranges::fill(original_weights, 0);
  for (size_t number = 0; number < weights.size(); ++number) {
    const uint32_t block = playback.get_original_block(number);
    const double original_count =
        block < original_weights.size() ? count_selected_events(get_block_row(original, block)) : 0;
    const double played_count = played_counts.at(block);
    // A few events before the playback's stop must not stand for a whole block.
    const bool is_played = original_count > 0 && played_count > 0 &&
                           played_count >= std::min(original_count, full_count / 2);
    weights[number] = is_played ? original_count / played_count : 0;
    if (is_played) original_weights[block] = 1;
  }
}

json format_path(const PathTotals& path, double hertz_per_event) {
  const std::optional<double> seconds = path.cpu_seconds_per_event;
  return {{"fired_hz", path.fired_count * hertz_per_event},
          {"kept_hz", path.kept_count * hertz_per_event},
          {"unique_hz", path.unique_count * hertz_per_event},
          {"bytes_per_s", std::isnan(path.bytes) ? json() : json(path.bytes * hertz_per_event)},
          {"cpu_ms_per_event", seconds ? json(*seconds * 1e3) : json()}};
}

json format_run(const ComparedRun& run, const RunTotals& totals, double rate) {
  const double hertz_per_event = rate / totals.selected_count;
  json result = {{"run", run.index.start.run},
                 {"selected_events", std::llround(totals.unweighted_count)},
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

bool is_playback_of(const ComparedRun& run, const ComparedRun& reference) {
  const RunStart& start = reference.index.start;
  return run.playback && !reference.playback && run.playback->run == start.run &&
         run.playback->run_unix_time_ns.value_or(start.unix_time_ns) == start.unix_time_ns;
}

json compare_runs(const ComparedRun& run, const ComparedRun& reference) {
  BlockWeights weights(run.index.luminosity_blocks.size(), 1);
  BlockWeights reference_weights(reference.index.luminosity_blocks.size(), 1);
  if (run.playback && is_playback_of(run, reference))
    weigh_played_blocks(run.index, *run.playback, reference.index, weights, reference_weights);
  const RunTotals totals = sum_run(run, weights);
  const RunTotals reference_totals = sum_run(reference, reference_weights);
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
