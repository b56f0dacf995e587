#pragma once

#include <nlohmann/json_fwd.hpp>

#include "offline/reader/ledger.h"

namespace talvik {

/// Describes the luminosity blocks of `run` from `first_block` to `end_block`, as far as it has
/// them.
RecordedLuminosityBlocks read_recorded_blocks(const Ledger& ledger, const RunIndex& run,
                                              uint32_t first_block, uint32_t end_block);

nlohmann::json encode_recorded_blocks(const RecordedLuminosityBlocks& blocks);
RecordedLuminosityBlocks decode_recorded_blocks(const nlohmann::json& document);

}  // namespace talvik
