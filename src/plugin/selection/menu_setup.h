// Derives a menu from a configuration. No function here runs plug-in code in the calling process.
#pragma once

#include "config/config.h"
#include "plugin/selection/worker_pool.h"

namespace talvik {

/// Reads no file, so the digest is zeros.
MenuRequest make_menu_request(const Config& config);
/// Also hashes the library. Throws InputError if it cannot be read.
MenuRequest load_menu_request(const Config& config);

WorkerPoolSettings make_pool_settings(const Config& config, uint16_t filter);

/// Throws InputError if the library cannot be loaded, or its table lacks a configured path.
void check_selection_library(const Config& config);

}  // namespace talvik
