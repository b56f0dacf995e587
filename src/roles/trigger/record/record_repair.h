// Replaces the chunks that a trigger record has lost by chunks without trigger times.
#pragma once

#include <map>

#include "ledger/trigger_progress.h"

namespace talvik {

/// By luminosity block.
using ChunksByLuminosityBlock = std::map<uint32_t, std::vector<TriggerChunk>>;

/// Completes the intact `chunks`, so that they are contiguous and begin with the `committed`
/// totals. A gap after those is dead time, with all of it as its uncertainty. No key is erased.
void repair_chunks(const PendingLuminosityBlocks& committed, ChunksByLuminosityBlock& chunks);

}  // namespace talvik
