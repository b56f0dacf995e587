// The histograms that a selection has booked (docs/reference/selection.md).
#pragma once

#include "base/codec.h"

namespace talvik {

inline constexpr size_t kMaxHistogramCount = 16384;
inline constexpr size_t kMaxHistogramAxisCount = 2;
inline constexpr size_t kMaxHistogramTextSize = 255;
/// Of all histograms of a selection, with the underflow and overflow bins.
inline constexpr size_t kMaxHistogramCellCount = 1 << 21;

/// Returns 0 for the underflow, and `bin_count` + 1 for the overflow or a NaN.
inline uint32_t find_equal_bin(double coordinate, double lower, double upper, uint32_t bin_count) {
  if (coordinate < lower) return 0;
  if (!(coordinate < upper)) return bin_count + 1;
  const double width = (upper - lower) / bin_count;
  const auto bin = static_cast<uint32_t>(std::min(bin_count - 1.0, (coordinate - lower) / width));
  // The quotient is rounded, so the edges decide. They are those of numpy.linspace.
  if (coordinate < bin * width + lower) return bin;
  return bin + 1 < bin_count && coordinate >= (bin + 1) * width + lower ? bin + 2 : bin + 1;
}

struct HistogramAxis {
  std::string label;
  uint32_t bin_count = 0;
  double lower = 0;  ///< This and `upper` are ignored if there are `edges`.
  double upper = 0;
  std::vector<double> edges;  ///< `bin_count` + 1 of them, or none if the bins are equal.
  TALVIK_FIELDS(label, bin_count, lower, upper, edges)

  /// See find_equal_bin.
  uint32_t find_bin(double coordinate) const {
    if (!edges.empty()) return std::ranges::upper_bound(edges, coordinate) - edges.begin();
    return find_equal_bin(coordinate, lower, upper, bin_count);
  }
};

/// A cell is one bin of each axis. The cells are in row-major order: the last axis varies fastest.
struct HistogramDefinition {
  std::string name;
  std::string title;
  std::vector<HistogramAxis> axes;
  TALVIK_FIELDS(name, title, axes)

  size_t count_cells() const;
};

/// The cells of a layout are in sections: one for each histogram, and a last one with a cell for
/// each of `timed_paths`, whose weights are CPU times in seconds.
struct HistogramLayout {
  std::vector<HistogramDefinition> histograms;
  std::vector<std::string> timed_paths;  ///< All paths of the selection, or none.
  TALVIK_FIELDS(histograms, timed_paths)

  bool is_empty() const { return histograms.empty() && timed_paths.empty(); }
  std::vector<size_t> list_section_sizes() const;
  /// It is never 0.
  uint64_t compute_id() const;
};

/// Returns why `histogram` is invalid, or an empty string.
std::string find_histogram_defect(const HistogramDefinition& histogram);
/// True if each histogram is valid, and all are within the limits.
bool is_well_formed(const HistogramLayout& layout);

}  // namespace talvik
