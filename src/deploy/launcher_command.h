#pragma once

#include "service/control/client.h"

namespace talvik {

/// Submits `command` as the user "launcher". It creates the local token if that is absent, as the
/// managers do. An unusable token gives kRefused, because an exception would end the nodes.
CommandResult submit_launcher_command(const Config& config, Command command, Duration timeout,
                                      Duration retry_interval = {});

}  // namespace talvik
