// What a cluster without faults must achieve. Each function records a failure in the simulator.
#pragma once

#include "simulation/cluster.h"

namespace talvik::simulation {

inline constexpr Duration kProgressTimeout = 8s;

/// Runs until `predicate` holds. Fails with `goal` in the message after `timeout`.
bool wait_until(Cluster& cluster, std::string_view goal, const std::function<bool()>& predicate,
                Duration timeout = kProgressTimeout);
/// Waits until the next `count` events of the run are decided.
void wait_for_events(Cluster& cluster, uint64_t count);
/// Submits `command` and waits for its result.
void execute_command(Cluster& cluster, const Command& command);
/// Waits until the cluster is ready, and starts a run that lasts until it is stopped.
void start_run(Cluster& cluster);
/// Stops the run, takes a short further one with every source and filter, and then compares the
/// counts, buffers, credits and disks with the ledger. With `with_persistent_fault`, the further
/// run must also continue during a fault of begin_tolerated_fault.
void check_progress(Cluster& cluster, bool with_persistent_fault = false);

/// After the faults: a run that is running ends its holds, automatic masks and lagging counters.
void check_unattended_recovery(Cluster& cluster);

}  // namespace talvik::simulation
