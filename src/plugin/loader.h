// Loads the plug-ins that a configuration names. Each function throws InputError if a library is
// missing, lacks its entry point, has another ABI version, or fails in `create`.
#pragma once

#include <memory>
#include <string>

#include "config/config.h"
#include "plugin/interface/fragment_source.h"
#include "plugin/interface/selection_pool.h"

namespace talvik {

/// Creates the source instance of readout `source`, with the configured fragment faults.
std::unique_ptr<FragmentSource> load_fragment_source(const Config& config, SourceId source);

/// Validates both plug-ins and returns the JSON for RunStart::plugins:
///   {"source": {"name", "version"},
///    "selection": {"name", "version", "paths": [{"name", "prescale", "streams": [...]}]}}
/// Entry i of "paths" describes bit i of Verdict::paths.
std::string describe_plugins(const Config& config);

}  // namespace talvik
