// Loads source plug-ins of either ABI. Each function throws InputError if the library is missing or
// invalid.
#pragma once

#include <memory>

#include "config/config.h"
#include "plugin/interface/fragment_source.h"

namespace talvik {

/// Creates the instance of readout `source`. Also throws if the plug-in's `create` fails.
std::unique_ptr<FragmentSource> create_plugin_source(const Config& config, SourceId source);

/// Returns {"source": {"name", "version"}} for the plug-in of `source`. It creates no instance.
std::string describe_source_plugin(const Config& config, SourceId source);

}  // namespace talvik
