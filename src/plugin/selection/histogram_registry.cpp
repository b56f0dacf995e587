#include "plugin/selection/histogram_registry.h"

#include <fmt/core.h>

namespace talvik {
namespace {

std::string copy_text(const char* text) {
  return text == nullptr ? "" : std::string(text, strnlen(text, kMaxHistogramTextSize + 1));
}

HistogramAxis copy_axis(const talvik_axis& axis) {
  if (axis.edges == nullptr || axis.bin_count > kMaxHistogramCellCount)
    return {copy_text(axis.label), axis.bin_count, axis.lower, axis.upper};
  return {.label = copy_text(axis.label),
          .bin_count = axis.bin_count,
          .edges = {axis.edges, axis.edges + axis.bin_count + 1}};
}

}  // namespace

void HistogramRegistry::connect_context(talvik_selection_context& context) {
  context.host = this;
  context.book_histogram = [](const talvik_selection_context* caller,
                              const talvik_histogram* histogram, uint32_t* id) -> int {
    HistogramRegistry& registry = *static_cast<HistogramRegistry*>(caller->host);
    *id = registry.entries_.size();
    const std::string defect = registry.add_histogram(*histogram);
    if (defect.empty()) return TALVIK_OK;
    if (registry.error_.empty())
      registry.error_ = fmt::format("histogram \"{:.80}\": {}", copy_text(histogram->name), defect);
    return TALVIK_FAILED;
  };
  context.book_path_times = [](const talvik_selection_context* caller) {
    static_cast<HistogramRegistry*>(caller->host)->has_path_times_ = true;
  };
}

std::string HistogramRegistry::add_histogram(const talvik_histogram& histogram) {
  HistogramDefinition definition{copy_text(histogram.name), copy_text(histogram.title)};
  if (histogram.axes != nullptr && histogram.axis_count <= kMaxHistogramAxisCount) {
    for (const talvik_axis& axis : std::span(histogram.axes, histogram.axis_count))
      definition.axes.push_back(copy_axis(axis));
  }
  if (std::string defect = find_histogram_defect(definition); !defect.empty()) return defect;
  if (names_.size() == kMaxHistogramCount)
    return fmt::format("it exceeds the limit of {} histograms", kMaxHistogramCount);
  if (definition.count_cells() > kMaxHistogramCellCount - cell_count_) {
    return fmt::format("its {} bins exceed the limit of {} for all histograms",
                       definition.count_cells(), kMaxHistogramCellCount);
  }
  if (!names_.insert(definition.name).second) return "its name is booked already";
  const HistogramAxis& axis = definition.axes.front();
  const bool has_equal_bins = definition.axes.size() == 1 && axis.edges.empty();
  entries_.push_back({cell_count_, has_equal_bins ? axis.bin_count : 0, axis.lower, axis.upper});
  cell_count_ += definition.count_cells();
  layout_.histograms.push_back(std::move(definition));
  return {};
}

std::string HistogramRegistry::end_booking(const std::vector<std::string>& path_names) {
  names_.clear();
  if (has_path_times_) layout_.timed_paths = path_names;
  return error_;
}

}  // namespace talvik
