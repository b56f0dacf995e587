#include "offline/reader/histograms/histogram_query.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "ledger/selection_version.h"
#include "offline/reader/ledger.h"
#include "offline/reader/transferred/run_directory.h"

namespace talvik {
namespace {

using nlohmann::json;
using EventCounts = std::map<uint32_t, uint64_t>;  // By luminosity block.

EventInterval resolve_blocks(const HistogramQuery& query, size_t block_count) {
  if (query.pattern.empty() || query.pattern.size() > kMaxHistogramTextSize)
    throw InputError(fmt::format("name must have 1 to {} bytes", kMaxHistogramTextSize));
  if (query.end_block && *query.end_block <= query.first_block) {
    throw InputError(fmt::format("end_block={} must be above first_block={}", *query.end_block,
                                 query.first_block));
  }
  if ((query.first_block > 0 || query.end_block) && query.first_block >= block_count) {
    throw InputError(fmt::format("run={} has only {} ended luminosity blocks, so no block {}",
                                 query.run, block_count, query.first_block));
  }
  return {query.first_block, std::min<uint64_t>(query.end_block.value_or(UINT32_MAX), block_count)};
}

json format_axis(const HistogramAxis& axis) {
  json result = {{"underflow", true},
                 {"overflow", true},
                 {"circular", false},
                 {"metadata", {{"label", axis.label}}}};
  if (axis.edges.empty()) {
    result.update({{"type", "regular"},
                   {"bins", axis.bin_count},
                   {"lower", axis.lower},
                   {"upper", axis.upper}});
  } else {
    result.update({{"type", "variable"}, {"edges", axis.edges}});
  }
  return result;
}

/// Returns nested arrays, one level for each of `axes`.
json format_cells(std::span<const HistogramCell> cells, std::span<const HistogramAxis> axes,
                  double HistogramCell::*member) {
  if (axes.empty()) return cells.front().*member;
  json rows = json::array();
  const size_t row_size = cells.size() / (axes.front().bin_count + 2);
  for (size_t offset = 0; offset < cells.size(); offset += row_size)
    rows.push_back(format_cells(cells.subspan(offset, row_size), axes.subspan(1), member));
  return rows;
}

/// Follows the serialization schema of the Unified Histogram Interface.
json format_histogram(const HistogramDefinition& histogram, std::span<const HistogramCell> cells) {
  json axes = json::array();
  for (const HistogramAxis& axis : histogram.axes) axes.push_back(format_axis(axis));
  return {{"uhi_schema", 1},
          {"metadata", {{"name", histogram.name}, {"label", histogram.title}}},
          {"axes", std::move(axes)},
          {"storage",
           {{"type", "weighted"},
            {"values", format_cells(cells, histogram.axes, &HistogramCell::weight_sum)},
            {"variances", format_cells(cells, histogram.axes, &HistogramCell::square_sum)}}}};
}

json format_coverage(uint64_t event_count, const HistogramCoverage& coverage) {
  return {{"events", event_count},
          {"filled_events", coverage.event_count},
          {"unselected_events", coverage.unselected_count},
          {"is_complete", coverage.get_total() == event_count}};
}

json format_blocks(const EventCounts& event_counts, const HistogramSet& set) {
  json blocks = json::array();
  uint64_t total_count = 0;
  for (const auto& [block, event_count] : event_counts) {
    const auto file =
        std::ranges::lower_bound(set.blocks, block, {}, &HistogramFileHeader::luminosity_block);
    const bool has_file = file != set.blocks.end() && file->luminosity_block == block;
    blocks.push_back(format_coverage(event_count, has_file ? file->coverage : HistogramCoverage{}));
    blocks.back()["luminosity_block"] = block;
    total_count += event_count;
  }
  json result = format_coverage(total_count, set.sums.coverage);
  result["blocks"] = std::move(blocks);
  return result;
}

json format_answer(const HistogramQuery& query, const EventCounts& event_counts,
                   const HistogramSet& set) {
  HistogramSums sums(set.layout);
  sums.add_packed(set.sums);
  json answer = format_blocks(event_counts, set);
  answer.update({{"run", query.run},
                 {"names", json::array()},
                 {"histograms", json::object()},
                 {"paths", json::array()}});
  const std::vector<HistogramDefinition>& histograms = set.layout.histograms;
  for (size_t index = 0; index < histograms.size(); ++index) {
    answer["names"].push_back(histograms[index].name);
    if (index >= query.limit) continue;
    answer["histograms"][histograms[index].name] =
        format_histogram(histograms[index], sums.get_section(index));
  }
  for (size_t path = 0; path < set.layout.timed_paths.size(); ++path) {
    answer["paths"].push_back(
        {{"name", set.layout.timed_paths[path]},
         {"cpu_seconds", sums.get_section(histograms.size())[path].weight_sum}});
  }
  return answer;
}

json query_transferred_run(const RunDirectory& run, const HistogramQuery& query) {
  const std::filesystem::path directory = run.get_path() / kHistogramDirectory;
  if (!std::filesystem::is_directory(directory))
    throw InputError(fmt::format("{} has no histograms", run.get_path().string()));
  const std::vector<uint32_t> manifests = run.list_blocks();
  const EventInterval blocks = resolve_blocks(
      query, run.read_block_count().value_or(manifests.empty() ? 0 : manifests.back() + 1));
  EventCounts event_counts;
  for (uint64_t block = blocks.first; block < blocks.end; ++block) {
    const std::optional<LuminosityBlockManifest> manifest = run.read_manifest(block);
    if (!manifest) {
      throw std::runtime_error(
          fmt::format("{} lacks luminosity_block={}; request a range without it",
                      run.get_path().string(), block));
    }
    event_counts[block] = manifest->end_event - manifest->first_event;
  }
  const HistogramSet set = sum_histogram_files(directory, blocks, query.pattern);
  return format_answer(query, event_counts, set);
}

}  // namespace

HistogramBlocks::HistogramBlocks(const RunIndex& run)
    : has_histograms(talvik::has_histograms(run.menus.menu.version)) {
  if (run.retired) {
    throw InputError(fmt::format("run={} is retired: read its transferred files", run.start.run));
  }
  for (const LuminositySummary& block : run.luminosity_blocks)
    event_counts.push_back(block.interval.end_event - block.interval.first_event);
}

json query_histograms(const std::vector<NodeFilesPointer>& storage_nodes,
                      const HistogramBlocks& blocks, const HistogramQuery& query) {
  if (!blocks.has_histograms) {
    throw InputError(fmt::format(
        "the selection of run={} has booked no histograms and no path times", query.run));
  }
  const EventInterval range = resolve_blocks(query, blocks.event_counts.size());
  EventCounts event_counts;
  for (uint64_t block = range.first; block < range.end; ++block)
    event_counts[block] = blocks.event_counts[block];
  HistogramCopies copies(storage_nodes, query.run, range);
  json answer = format_answer(query, event_counts, copies.sum_blocks(range, query.pattern));
  if (!answer["is_complete"].get<bool>()) {
    for (const auto& [node, error] : copies.get_errors()) answer["warnings"].push_back(error);
  }
  return answer;
}

json query_histograms(const std::filesystem::path& directory, const HistogramQuery& query) {
  if (is_data_directory(directory)) {
    const Dataset dataset = open_data_directory(directory);
    dataset.check_holds_run(query.run);
    return query_histograms(dataset.list_archives(),
                            HistogramBlocks(Ledger(dataset).read_run_index(query.run)), query);
  }
  const std::optional<RunDirectory> run = find_run_directory(directory, query.run);
  if (!run) {
    throw InputError(fmt::format("{} is no data directory, and has no directory of run={}",
                                 directory.string(), query.run));
  }
  return query_transferred_run(*run, query);
}

}  // namespace talvik
