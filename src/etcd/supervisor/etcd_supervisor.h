#pragma once

#include <functional>

#include "etcd/etcd_endpoints.h"
#include "etcd/supervisor/disk_table.h"
#include "wire/restart_responder.h"

namespace talvik {

/// Runs etcd member `index` on `disk` as a child process, which dies with the calling process.
/// Bootstraps, rejoins or recovers the cluster as docs/internals/outcome-log.md describes, and
/// restarts a crashed etcd. Call it on the main thread. Returns false after SIGTERM or SIGINT, or
/// once `responder` has accepted a restart. While `disk` has the id 0 or is refused, it polls
/// `has_other_disk`, and returns true once that holds.
bool run_etcd_supervisor(const EtcdSettings& settings, uint16_t index, const MemberDisk& disk,
                         RestartResponder& responder, const std::function<bool()>& has_other_disk);

}  // namespace talvik
