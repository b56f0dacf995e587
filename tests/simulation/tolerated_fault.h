#pragma once

#include "simulation/cluster.h"

namespace talvik::simulation {

/// Starts one fault that the cluster has the redundancy to work around for any length of time,
/// without an incomplete event. Returns the function that ends it.
std::function<void()> begin_tolerated_fault(Cluster& cluster);

}  // namespace talvik::simulation
