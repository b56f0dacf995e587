#pragma once

#include "config/config.h"

namespace talvik {

/// Runs node `id` of the cluster on real sockets and disks until SIGINT or SIGTERM, and returns
/// its exit status. Throws InputError if the node cannot start.
int run_node(const Config& config, NodeId id);

}  // namespace talvik
