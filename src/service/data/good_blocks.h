#pragma once

#include <set>

#include "ledger/ledger_index.h"

namespace talvik {

struct BlockConditions {
  double max_dead_time_fraction = 0.05;
  /// The share of a block's events that may lack any one of `sources`, for any reason.
  double max_missing_fraction = 0;
  std::set<SourceId> sources;  ///< Empty means all sources of the run.
};

/// The first and the last of consecutive luminosity blocks.
using BlockRange = std::array<uint32_t, 2>;

/// Returns the committed blocks of `run` that have events and meet `conditions`, in order.
std::vector<BlockRange> find_good_blocks(const RunIndex& run, const BlockConditions& conditions);

}  // namespace talvik
