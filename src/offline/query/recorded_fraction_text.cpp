#include "offline/query/recorded_fraction_text.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

namespace talvik {

std::string format_recorded_fraction(const nlohmann::json& document) {
  const nlohmann::json fraction = document.value("recorded_fraction", nlohmann::json());
  if (fraction.is_null()) return "unknown";
  std::multimap<double, std::string, std::greater<>> causes;
  for (const auto& item : document.at("unrecorded_by_cause").items())
    causes.emplace(item.value(), item.key());
  std::string text = fmt::format("{:.3f}% of the offered triggers", 100 * fraction.get<double>());
  std::string_view separator = "; not recorded: ";
  for (const auto& [share, cause] : causes)
    text += fmt::format("{}{} {:.3f}%", std::exchange(separator, ", "), cause, 100 * share);
  return text;
}

}  // namespace talvik
