#pragma once

#include <set>

#include "format/histogram_layout.h"
#include "talvik/selection.h"

namespace talvik {

/// What one instance of a selection books while it is created. It is constant afterwards.
class HistogramRegistry {
 public:
  /// Sets the functions of `context` that book here.
  void connect_context(talvik_selection_context& context);
  /// Ends the booking. Returns why a booking was invalid, or an empty string.
  [[nodiscard]] std::string end_booking(const std::vector<std::string>& path_names);

  const HistogramLayout& get_layout() const { return layout_; }
  /// These two take an index of the layout's histograms.
  size_t count_axes(uint32_t histogram) const {
    return entries_[histogram].bin_count > 0 ? 1 : layout_.histograms[histogram].axes.size();
  }
  /// It has one of `coordinates` for each axis.
  uint32_t find_cell(uint32_t histogram, const double* coordinates) const {
    const auto& [first_cell, bin_count, lower, upper] = entries_[histogram];
    if (bin_count > 0) return first_cell + find_equal_bin(*coordinates, lower, upper, bin_count);
    uint32_t cell = 0;
    for (const HistogramAxis& axis : layout_.histograms[histogram].axes)
      cell = cell * (axis.bin_count + 2) + axis.find_bin(*coordinates++);
    return first_cell + cell;
  }
  uint32_t get_path_cell(uint32_t path) const { return cell_count_ + path; }

 private:
  // Most fills read only this. A selection evicts it from the caches between two events, so its
  // size sets the cost of a fill (journal/histograms.md).
  struct Entry {
    uint32_t first_cell = 0;
    uint32_t bin_count = 0;  // 0 unless the histogram has one axis, and that has equal bins.
    double lower = 0;
    double upper = 0;
  };

  /// Returns why it refuses `histogram`, or an empty string.
  std::string add_histogram(const talvik_histogram& histogram);

  HistogramLayout layout_;
  std::vector<Entry> entries_;  // By histogram.
  uint32_t cell_count_ = 0;     // Of all histograms.
  std::set<std::string> names_;
  bool has_path_times_ = false;
  std::string error_;  // Of the first invalid booking.
};

}  // namespace talvik
