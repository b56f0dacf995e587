// Converts the checkpoints that earlier releases wrote. Only this file knows their layouts.
#pragma once

#include "ledger/ledger_state.h"

namespace talvik {

/// `version` is that of `checkpoint`, and below kLedgerVersion. Returns `std::nullopt` if
/// `checkpoint` is malformed.
std::optional<LedgerState> decode_released_checkpoint(ByteView checkpoint, uint16_t version);

/// Call it after `state` has applied `record` from an entry before version 6.
void convert_released_menu_record(LedgerState& state, const LedgerRecord& record);

/// True if ledger version 4 recorded `origin` for a configured menu with `library`, beside a
/// cluster file with `file_hash`, whose `file_library` has another name and an unrecorded
/// directory.
bool is_released_origin(const MenuOrigin& origin, const std::string& library,
                        const std::string& file_library, uint64_t file_hash);

}  // namespace talvik
