#pragma once

#include <nlohmann/json_fwd.hpp>

#include "ledger/ledger_index.h"

namespace talvik {

/// Adds "menu", "prescale_changes" and "paths" to the `summary` of `run`, and "paths" to each of
/// its "luminosity_blocks". A block lists only the paths that fired in it.
void add_menu_summary(const RunIndex& run, nlohmann::json& summary);

}  // namespace talvik
