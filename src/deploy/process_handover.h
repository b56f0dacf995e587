#pragma once

#include <sys/types.h>

#include <vector>

#include "base/node_id.h"

namespace talvik {

/// The children and descriptors of a ProcessTable, for that of the process's next program.
struct ProcessHandover {
  struct Entry {
    NodeId node;
    pid_t process_id = 0;  ///< 0 if the node is down.
    int buffer_descriptor = -1;
  };
  std::vector<Entry> entries;
  std::array<int, 2> owner_pipe{};  ///< See Watchdog.
  int watchdog_pipe = -1;
  pid_t watchdog_id = 0;
  int run_lock = -1;  ///< See open_run_lock.
};

}  // namespace talvik
