#pragma once

#include "config/config.h"

namespace talvik {

/// Returns the process counts, the load and the resolved memory sizes, one item per line.
std::string describe_config(const Config& config);

/// Returns one line per node: name, address, ports (or "-"), rack and data directory.
std::string describe_nodes(const Config& config);

}  // namespace talvik
