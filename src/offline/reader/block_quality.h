// What a luminosity block contributes to a cross-section, and whether it is fit for one.
#pragma once

#include "ledger/ledger_index.h"
#include "talvik/reader.h"

namespace talvik {

/// One luminosity block, from a run's index or from a stream file. `menus` must cover its events.
struct BlockView {
  const RunMenu& menus;
  const LuminositySummary& summary;
  std::optional<BlockQuality> quality;
  uint64_t lost_event_count = 0;  ///< See StreamFileIndex::lost_events.
};

/// Returns the flags of LuminosityBlockDetails.
uint32_t compute_quality_flags(const BlockView& block, const BlockConditions& conditions);
LuminosityBlockDetails create_block_details(const BlockView& block,
                                            const BlockConditions& conditions);

/// The first and the last of consecutive luminosity blocks.
using BlockRange = std::array<uint32_t, 2>;

/// Returns the blocks of `run` without a quality flag, in order.
std::vector<BlockRange> find_good_blocks(const RunIndex& run, const BlockConditions& conditions);
std::vector<BlockRange> find_good_blocks(const RunReader& run, const BlockConditions& conditions);

}  // namespace talvik
