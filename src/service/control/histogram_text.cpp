#include "service/control/histogram_text.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace talvik {
namespace {

using nlohmann::json;

constexpr double kBarWidth = 50;

double sum_values(const json& values) {
  if (values.is_number()) return values.get<double>();
  double sum = 0;
  for (const json& value : values) sum += sum_values(value);
  return sum;
}

size_t count_bins(const json& axis) {
  return axis.contains("edges") ? axis["edges"].size() - 1 : axis.at("bins").get<size_t>();
}

double get_edge(const json& axis, size_t index) {
  if (axis.contains("edges")) return axis["edges"].at(index);
  return std::lerp(axis.at("lower").get<double>(), axis.at("upper").get<double>(),
                   static_cast<double>(index) / axis.at("bins").get<double>());
}

size_t find_name_width(const json& names) {
  size_t width = std::string_view("HISTOGRAM").size();
  for (const json& name : names) width = std::max(width, name.get<std::string>().size());
  return width;
}

std::string format_coverage(const json& answer) {
  const json& blocks = answer.at("blocks");
  const auto run = answer.at("run").get<uint32_t>();
  if (blocks.empty()) return fmt::format("run {} has no luminosity block that has ended\n", run);
  const auto event_count = answer.at("events").get<uint64_t>();
  const auto filled_count = answer.at("filled_events").get<uint64_t>();
  const auto unselected_count = answer.at("unselected_events").get<uint64_t>();
  std::string text =
      fmt::format("run {}, luminosity blocks {} to {}: filled by {} of {} events", run,
                  blocks.front().at("luminosity_block").get<uint32_t>(),
                  blocks.back().at("luminosity_block").get<uint32_t>(), filled_count, event_count);
  if (unselected_count > 0) text += fmt::format("; {} have no verdict", unselected_count);
  if (filled_count + unselected_count < event_count) {
    text += fmt::format("; the fills of {} are lost or have not arrived yet",
                        event_count - filled_count - unselected_count);
  }
  return text + "\n";
}

std::string format_paths(const json& answer) {
  json names = json::array();
  double total_seconds = 0;
  for (const json& path : answer.at("paths")) {
    names.push_back(path.at("name"));
    total_seconds += path.at("cpu_seconds").get<double>();
  }
  if (total_seconds == 0) return {};
  const size_t width = find_name_width(names);
  std::string text = fmt::format("\n{:<{}}  {:>12}  {:>12}  {:>6}\n", "PATH", width, "CPU_S",
                                 "MS_PER_EVENT", "SHARE");
  for (const json& path : answer.at("paths")) {
    const auto seconds = path.at("cpu_seconds").get<double>();
    text +=
        fmt::format("{:<{}}  {:>12.3f}  {:>12.4g}  {:>5.1f}%\n", path.at("name").get<std::string>(),
                    width, seconds, 1e3 * seconds / answer.at("filled_events").get<double>(),
                    100 * seconds / total_seconds);
  }
  return text;
}

std::string format_list(const json& answer) {
  if (answer.at("names").empty()) return {};
  const size_t width = find_name_width(answer.at("names"));
  std::string text =
      fmt::format("\n{:<{}}  {:>9}  {:>14}  TITLE\n", "HISTOGRAM", width, "BINS", "SUM");
  for (const auto& [name, histogram] : answer.at("histograms").items()) {
    std::vector<size_t> bin_counts;
    for (const json& axis : histogram.at("axes")) bin_counts.push_back(count_bins(axis));
    text += fmt::format("{:<{}}  {:>9}  {:>14.12g}  {}\n", name, width,
                        fmt::to_string(fmt::join(bin_counts, "x")),
                        sum_values(histogram.at("storage").at("values")),
                        histogram.at("metadata").at("label").get<std::string>());
  }
  return text;
}

std::string format_bins(const json& histogram) {
  const json& axis = histogram.at("axes").at(0);
  const auto values = histogram.at("storage").at("values").get<std::vector<double>>();
  const double max_value = std::ranges::max(values);
  std::string text = fmt::format("\n{}\n", axis.at("metadata").at("label").get<std::string>());
  for (size_t bin = 0; bin < values.size(); ++bin) {
    const std::string range =
        bin == 0 ? "underflow"
        : bin + 1 == values.size()
            ? "overflow"
            : fmt::format("[{:.6g}, {:.6g})", get_edge(axis, bin - 1), get_edge(axis, bin));
    const size_t length = values[bin] > 0 ? std::lround(kBarWidth * values[bin] / max_value) : 0;
    text += fmt::format("{:>24}  {:>14.12g}{}{}\n", range, values[bin], length > 0 ? "  " : "",
                        std::string(length, '#'));
  }
  return text;
}

}  // namespace

std::string format_histograms_text(const json& answer) {
  const json& histograms = answer.at("histograms");
  const bool has_bins = histograms.size() == 1 && histograms.front().at("axes").size() == 1;
  return format_coverage(answer) + format_paths(answer) + format_list(answer) +
         (has_bins ? format_bins(histograms.front()) : "");
}

}  // namespace talvik
