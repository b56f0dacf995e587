// Converts the checkpoints that earlier releases wrote. Only this file knows their layouts.
#pragma once

#include "ledger/ledger_state.h"
#include "ledger/menu_request.h"

namespace talvik {

/// `version` is that of `checkpoint`, and below kLedgerVersion. Returns `std::nullopt` if
/// `checkpoint` is malformed.
std::optional<LedgerState> decode_released_checkpoint(ByteView checkpoint, uint16_t version);

/// Call it after `state` has applied `record` from an entry before version 6.
void convert_released_menu_record(LedgerState& state, const LedgerRecord& record);

/// `library_target` is the library of `table` with its symbolic links resolved, as earlier releases
/// recorded a relative path. It may be empty.
SelectionTableId identify_selection_table(const MenuRequest& table,
                                          const std::string& library_target = {});

/// True if a release before cluster version 7 recorded `origin`, for a menu with `library`, beside
/// a cluster file with `table`.
bool is_released_origin(const MenuOrigin& origin, const std::string& library,
                        const SelectionTableId& table);

}  // namespace talvik
