#include "roles/storage/histograms/histogram_merger.h"

#include "base/checksum.h"
#include "base/file_replacement.h"
#include "base/log.h"
#include "format/histogram_file.h"

namespace talvik {
namespace {

constexpr size_t kMaxLayoutCount = 4;

/// Returns `std::nullopt` unless `path` is an intact file of `layout`.
std::optional<PackedHistograms> read_sums(FileSystem& disk, const std::string& path,
                                          const HistogramLayout& layout) {
  Bytes contents;
  try {
    contents = read_range(*disk.open_file(path, OpenMode::kReadOnly), 0, UINT64_MAX);
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::no_such_file_or_directory) throw;
  }
  const std::optional<HistogramFileView> file = parse_histogram_file(contents);
  if (!file || file->header.layout_id != layout.compute_id()) return std::nullopt;
  return decode<PackedHistograms>(file->sums);
}

}  // namespace

void HistogramMerger::merge_reports(FileSystem& disk,
                                    const std::vector<ReceivedHistograms>& reports) {
  std::map<std::pair<RunNumber, uint32_t>, std::vector<const ReceivedHistograms*>> blocks;
  for (const ReceivedHistograms& received : reports) {
    const auto& [report, payload] = received;
    const bool is_intact = compute_crc32c(payload) == report.payload_checksum;
    if (is_intact && !layouts_.contains(report.run)) {
      if (auto layout = decode_histogram_layout(ByteView(payload).first(report.layout_size)))
        layouts_.emplace(report.run, std::move(*layout));
    }
    if (is_intact && layouts_.contains(report.run)) {
      blocks[{report.run, report.luminosity_block}].push_back(&received);
    } else {
      spdlog::warn("a histogram report of run={} luminosity_block={} {}", report.run,
                   report.luminosity_block, is_intact ? "has no valid layout" : "is damaged");
    }
  }
  for (const auto& [block, block_reports] : blocks) merge_block(disk, block_reports);
  while (layouts_.size() > kMaxLayoutCount) layouts_.erase(layouts_.begin());
}

void HistogramMerger::merge_block(FileSystem& disk,
                                  std::span<const ReceivedHistograms* const> reports) {
  const RunNumber run = reports.front()->report.run;
  const uint32_t block = reports.front()->report.luminosity_block;
  const HistogramLayout& layout = layouts_.at(run);
  if (run > totals_.run) read_totals(disk, run);
  const std::string path = get_histogram_directory(run) + "/" + format_histogram_file_name(block);
  HistogramSums sums(layout);
  if (const auto stored = read_sums(disk, path, layout)) sums.add_packed(*stored);
  for (const auto* received : reports) {
    const auto packed =
        decode<PackedHistograms>(ByteView(received->payload).subspan(received->report.layout_size));
    if (!packed || !sums.add_packed(*packed)) {
      spdlog::warn("a histogram report of run={} luminosity_block={} is malformed", run, block);
    } else if (run == totals_.run) {
      add_totals(*packed);
    }
  }
  replace_file(disk, path, encode_histogram_file(run, block, layout, sums.pack_sums()));
}

// This process may have started during the run.
void HistogramMerger::read_totals(FileSystem& disk, RunNumber run) {
  const HistogramLayout& layout = layouts_.at(run);
  totals_ = {run, {}, std::vector<double>(layout.timed_paths.size())};
  const std::string directory = get_histogram_directory(run);
  for (const std::string& name : disk.list_directory(directory)) {
    if (!parse_histogram_file_name(name)) continue;
    if (const auto sums = read_sums(disk, fmt::format("{}/{}", directory, name), layout))
      add_totals(*sums);
  }
}

void HistogramMerger::add_totals(const PackedHistograms& sums) {
  std::vector<HistogramCell> cells(totals_.path_seconds.size());
  if (sums.sections.empty() || !add_section(cells, sums.sections.back())) return;
  totals_.coverage.add_coverage(sums.coverage);
  for (size_t path = 0; path < cells.size(); ++path)
    totals_.path_seconds[path] += cells[path].weight_sum;
}

}  // namespace talvik
