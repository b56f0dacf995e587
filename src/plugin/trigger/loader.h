#pragma once

#include <memory>

#include "config/config.h"
#include "plugin/interface/trigger_device.h"

namespace talvik {

/// Creates an instance of `plugin`, the talvik_trigger_plugin_v2 of the library `path`. Throws
/// InputError if the table is invalid or `create` fails.
std::unique_ptr<TriggerDevice> create_trigger_device(const void* plugin,
                                                     const std::filesystem::path& path,
                                                     const std::string& parameters,
                                                     uint32_t source_count);

std::unique_ptr<TriggerDevice> create_generator(const Config& config);

/// Creates the plug-in that `trigger.plugin` names, or else the generator. Throws InputError.
std::unique_ptr<TriggerDevice> load_trigger_device(const Config& config);

/// Throws InputError unless `trigger.plugin` is empty, or a valid trigger plug-in that supports
/// `trigger.types`. Creates no instance.
void check_trigger_library(const TriggerConfig& trigger);

}  // namespace talvik
