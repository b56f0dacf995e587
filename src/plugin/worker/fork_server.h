#pragma once

#include <functional>

#include "plugin/selection/worker_protocol.h"

namespace talvik {

/// Forks and kills workers as the filter asks, beginning with `first_command`, and reports each
/// one's end. A worker calls `run_slot`, and dies with this process. It ends them and returns when
/// the filter has closed the socket.
void run_fork_server(const WorkerMessage& first_command,
                     const std::function<void(SlotIndex)>& run_slot);

/// Kills this process when its parent, which must be `parent_id`, ends.
void exit_with_parent(pid_t parent_id);

/// Blocks. Returns false if the filter has closed the socket.
bool read_command(WorkerMessage& command);

}  // namespace talvik
