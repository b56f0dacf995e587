// How a supervisor replaces its own program and keeps its nodes. The previous and the next
// release read the state too, so a member may be added, with a default, but not changed.
#pragma once

#include "deploy/deployment.h"

namespace talvik {

/// All descriptors stay open across the exec.
struct SupervisorHandover {
  std::string file;  ///< This and `overrides` are the ServiceOptions of the latest reload.
  std::vector<std::string> overrides;
  std::string source_text;  ///< The Config::text of that file, as it was read.
  int listener_descriptor = -1;
  ProcessHandover processes;
};

/// True if the installed program is not that of this process, but that of every running node.
bool has_upgraded_nodes(const ProcessHandover& processes);

/// Executes the installed program with this process's arguments. Throws std::system_error, and
/// changes nothing, if that fails.
[[noreturn]] void execute_supervisor(const Deployment& deployment,
                                     const SupervisorHandover& handover);

/// Returns the arguments of the execute_supervisor that has started this program, if one has.
std::optional<std::pair<Deployment, SupervisorHandover>> take_handover();

}  // namespace talvik
