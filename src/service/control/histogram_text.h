#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

namespace talvik {

/// Formats the result of query_histograms for a terminal. A single histogram of one axis is shown
/// with its bins.
std::string format_histograms_text(const nlohmann::json& answer);

}  // namespace talvik
