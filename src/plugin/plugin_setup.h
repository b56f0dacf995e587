// Derives the library path and parameters of each source plug-in from the configuration.
#pragma once

#include "config/config.h"

namespace talvik {

std::filesystem::path get_source_library_path(const Config& config, SourceId source);
/// Returns a JSON object.
std::string make_source_parameters(const Config& config, SourceId source);
/// The largest payload that readout `source` accepts.
uint32_t get_payload_limit(const Config& config, SourceId source);

}  // namespace talvik
