#pragma once

#include "simulation/farm/farm.h"

namespace talvik::simulation {

/// Schedules the [[fault]] tables of the farm's scenario, counting from now. Throws InputError for
/// a fault that has no model. `slowdowns` must outlive the run.
void schedule_faults(Farm& farm, std::span<const Slowdown> slowdowns);

}  // namespace talvik::simulation
