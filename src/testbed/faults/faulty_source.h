// Applies the [[fault]] actions on fragments between a source plug-in and its readout.
#pragma once

#include <memory>

#include "config/config.h"
#include "plugin/interface/fragment_source.h"

namespace talvik {

/// Wraps `plugin`, the source of readout `source`, if `config` has a fragment fault.
std::unique_ptr<FragmentSource> add_fragment_faults(std::unique_ptr<FragmentSource> plugin,
                                                    const Config& config, SourceId source);

}  // namespace talvik
