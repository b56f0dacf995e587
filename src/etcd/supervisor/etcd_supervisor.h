#pragma once

#include <functional>

#include "etcd/etcd_endpoints.h"

namespace talvik {

/// Runs etcd member `index` as a child process, which dies with the calling process. Bootstraps,
/// rejoins or recovers the cluster as docs/outcome-log.md describes, and restarts a crashed etcd.
/// Returns the exit status after SIGTERM or SIGINT. Call it on the main thread.
/// `check_owner` runs at each start and stop of etcd, and throws if the disk is another node's.
int run_etcd_supervisor(const EtcdSettings& settings, uint16_t index,
                        std::function<void()> check_owner);

}  // namespace talvik
