// The built-in trigger plug-in: a software trigger that follows the schedule in [trigger].
#pragma once

#include <string>

#include "config/scenario/workload.h"
#include "talvik/trigger.h"

namespace talvik {

const talvik_trigger_plugin_v2& get_generator_plugin();
/// Returns the JSON parameters of the plug-in.
std::string make_generator_parameters(const GeneratorConfig& trigger, uint64_t seed);

}  // namespace talvik
