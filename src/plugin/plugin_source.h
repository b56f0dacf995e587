// Loads source plug-ins of either ABI. Each function throws InputError if the library is missing or
// invalid.
#pragma once

#include <memory>

#include "config/config.h"
#include "plugin/interface/fragment_source.h"

namespace talvik {

/// Creates the instance of readout `source`. Also throws if the plug-in's `create` fails.
std::unique_ptr<FragmentSource> create_plugin_source(const Config& config, SourceId source);

/// Stands in for a source whose `create` has failed. Its health and each transition report `error`.
std::unique_ptr<FragmentSource> create_unavailable_source(const Config& config, SourceId source,
                                                          std::string error);

/// Returns {"source": {"name", "version"}} for the plug-in of `source`. It creates no instance.
std::string describe_source_plugin(const Config& config, SourceId source);

}  // namespace talvik
