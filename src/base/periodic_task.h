#pragma once

#include <functional>
#include <string>
#include <thread>

#include "base/types.h"

namespace talvik {

/// Runs `task` on a new thread, at once and then `interval` after each end, until the result is
/// destroyed. An exception is logged as the failure of `name`, and does not end the thread.
std::jthread start_periodic_task(std::string name, Duration interval, std::function<void()> task);

}  // namespace talvik
