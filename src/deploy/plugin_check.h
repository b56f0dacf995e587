#pragma once

#include "config/config.h"

namespace talvik {

/// Throws InputError if the source or trigger library of one of `nodes` cannot be loaded or has no
/// valid table. A child process loads each, and creates no instance. If a library crashes or hangs
/// there, the fault may pass, so it is left to the node to report.
void check_node_plugins(const Config& config, const std::vector<NodeId>& nodes);

/// The same without a timeout. Throws std::runtime_error if a library crashes.
void check_plugins_strictly(const Config& config, const std::vector<NodeId>& nodes);
/// Calls check_plugins_strictly for the trigger and all readouts.
void check_cluster_plugins(const Config& config);

}  // namespace talvik
