// Loads the plug-ins that a configuration names. Each function throws InputError if a library is
// missing, lacks its entry point, has another ABI version, or fails in `create`.
#pragma once

#include <string>

#include "config/config.h"

namespace talvik {

/// Returns the part of RunStart::plugins that the manager does not add:
///   {"source": {"name", "version"}}
std::string describe_plugins(const Config& config);

}  // namespace talvik
