#pragma once

#include <string>

#include "plugin/selection/worker_protocol.h"

namespace talvik {

/// Runs the sealed script of `setup` in the plug-in that embeds Python, and returns the path of
/// that plug-in. Throws InputError if the script fails.
std::string load_python_script(const WorkerSetup& setup);

}  // namespace talvik
