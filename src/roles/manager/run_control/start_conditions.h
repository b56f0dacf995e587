#pragma once

#include "wire/control.h"

namespace talvik {

/// Returns each reason why a run that started now would stall or store only incomplete events, as
/// a text such as "readout:2-3 not reporting".
std::vector<std::string> find_unmet_start_conditions(const ClusterStatus& status);

}  // namespace talvik
