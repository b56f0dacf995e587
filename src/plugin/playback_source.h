// The source of a playback run. It answers each trigger with a recorded payload.
#pragma once

#include "config/config.h"
#include "plugin/interface/fragment_source.h"

namespace talvik {

/// Reads the file of `source` into memory. `config` must have a [playback] table. Throws InputError
/// if the file is absent or damaged, or does not fit `config`.
std::unique_ptr<FragmentSource> create_playback_source(const Config& config, SourceId source);

}  // namespace talvik
