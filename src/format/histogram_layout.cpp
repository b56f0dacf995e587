#include "format/histogram_layout.h"

#include <fmt/core.h>

#include <cmath>
#include <functional>

#include "base/checksum.h"
#include "format/selection_output.h"

namespace talvik {
namespace {

constexpr std::string_view kNameCharacters =
    "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_-./";

bool is_interval(double lower, double upper) {
  return lower < upper && std::isfinite(upper - lower);
}

std::string find_axis_defect(const HistogramAxis& axis) {
  if (axis.label.size() > kMaxHistogramTextSize)
    return fmt::format("label has over {} bytes", kMaxHistogramTextSize);
  if (axis.bin_count == 0 || axis.bin_count > kMaxHistogramCellCount)
    return fmt::format("bin_count={} is not in 1..{}", axis.bin_count, kMaxHistogramCellCount);
  if (axis.edges.empty()) {
    if (is_interval(axis.lower, axis.upper)) return {};
    return fmt::format("lower={} and upper={} must be finite and ascending", axis.lower,
                       axis.upper);
  }
  if (axis.edges.size() != axis.bin_count + 1) return "edges must have bin_count + 1 elements";
  const auto edge = std::ranges::adjacent_find(axis.edges, std::not_fn(is_interval));
  if (edge == axis.edges.end()) return {};
  return fmt::format("edges must be finite and ascending, but {} follows {}", edge[1], edge[0]);
}

}  // namespace

size_t HistogramDefinition::count_cells() const {
  size_t count = 1;
  for (const HistogramAxis& axis : axes) count *= size_t{axis.bin_count} + 2;
  return count;
}

std::vector<size_t> HistogramLayout::list_section_sizes() const {
  std::vector<size_t> sizes;
  sizes.reserve(histograms.size() + 1);
  for (const HistogramDefinition& histogram : histograms) sizes.push_back(histogram.count_cells());
  sizes.push_back(timed_paths.size());
  return sizes;
}

uint64_t HistogramLayout::compute_id() const { return compute_crc64(encode(*this)) | 1; }

std::string find_histogram_defect(const HistogramDefinition& histogram) {
  const std::string& name = histogram.name;
  if (name.empty() || name.size() > kMaxHistogramTextSize ||
      name.find_first_not_of(kNameCharacters) != std::string::npos) {
    return fmt::format("name must have 1 to {} letters, digits, '_', '-', '.' and '/'",
                       kMaxHistogramTextSize);
  }
  if (histogram.title.size() > kMaxHistogramTextSize)
    return fmt::format("title has over {} bytes", kMaxHistogramTextSize);
  if (histogram.axes.empty() || histogram.axes.size() > kMaxHistogramAxisCount)
    return fmt::format("axis_count is not in 1..{}", kMaxHistogramAxisCount);
  for (size_t index = 0; index < histogram.axes.size(); ++index) {
    if (const std::string defect = find_axis_defect(histogram.axes[index]); !defect.empty())
      return fmt::format("axis {}: {}", index, defect);
  }
  return {};
}

bool is_well_formed(const HistogramLayout& layout) {
  if (layout.histograms.size() > kMaxHistogramCount || layout.timed_paths.size() > kMaxPathCount)
    return false;
  size_t cell_count = 0;
  for (const HistogramDefinition& histogram : layout.histograms) {
    if (!find_histogram_defect(histogram).empty()) return false;
    cell_count += histogram.count_cells();
  }
  return cell_count <= kMaxHistogramCellCount;
}

}  // namespace talvik
