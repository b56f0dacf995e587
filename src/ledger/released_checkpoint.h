// Converts the checkpoints that earlier releases wrote. Only this file knows their layouts.
#pragma once

#include "ledger/ledger_state.h"

namespace talvik {

/// `version` is that of `checkpoint`, and below kLedgerVersion. Returns `std::nullopt` if
/// `checkpoint` is malformed.
std::optional<LedgerState> decode_released_checkpoint(ByteView checkpoint, uint16_t version);

}  // namespace talvik
