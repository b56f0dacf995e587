#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

namespace talvik {

/// Returns a text such as "98.500% of the offered triggers; not recorded: incomplete 1.000%, resync
/// 0.500%". `document` is a status or a report.
std::string format_recorded_fraction(const nlohmann::json& document);

}  // namespace talvik
