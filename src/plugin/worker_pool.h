#pragma once

#include <memory>

#include "config/config.h"
#include "plugin/interface/selection_pool.h"
#include "runtime/event_loop.h"

namespace talvik {

/// Creates `filter.memory` bytes of event memory and the worker process that runs the selection on
/// it. Blocks until the worker is ready, and throws InputError if the plug-in cannot be created.
/// Call it on the thread that runs `loop`, which must not run after the pool is destroyed.
std::unique_ptr<SelectionPool> create_selection_pool(const Config& config, uint16_t filter,
                                                     EventLoop& loop);

}  // namespace talvik
