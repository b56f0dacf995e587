// The part of Supervisor that adds and retires nodes.
#include <fmt/core.h>

#include "config/membership.h"
#include "deploy/status_text.h"
#include "deploy/supervisor.h"

namespace talvik {

void Supervisor::reload_members(const SupervisorRequest&) {}
void Supervisor::advance_reload() {}

}  // namespace talvik
