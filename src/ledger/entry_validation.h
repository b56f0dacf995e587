#pragma once

#include "ledger/ledger_state.h"

namespace talvik {

/// Returns why `encoded_entry` must not follow the ledger that `state` describes, as "KIND:
/// DETAILS", or an empty string. It checks the order and the invariants that readers of the ledger
/// rely on.
[[nodiscard]] std::string find_entry_defect(const LedgerState& state, ByteView encoded_entry);

}  // namespace talvik
