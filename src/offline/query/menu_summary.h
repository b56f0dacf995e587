#pragma once

#include <nlohmann/json_fwd.hpp>

#include "ledger/ledger_index.h"

namespace talvik {

/// The part of a run's summary that grows with its length.
struct LuminosityBlockSelection {
  uint64_t first_block = 0;
  uint64_t end_block = UINT64_MAX;
  /// Once the blocks list this many paths in all, the further ones have null as their "paths".
  uint64_t max_path_count = UINT64_MAX;
};

/// Adds "menu", "prescale_changes" and "paths" to the `summary` of `run`, and "paths" to each of
/// its "luminosity_blocks", which are those of `selection`. A block lists only the paths that fired
/// in it. "next_paths_block" is the first block that exceeds `selection.max_path_count`, if any.
void add_menu_summary(const RunIndex& run, const LuminosityBlockSelection& selection,
                      nlohmann::json& summary);

}  // namespace talvik
