#pragma once

#include "ledger/ledger_state.h"
#include "roles/manager/restarts/process_directory.h"

namespace talvik {

/// True if the process is connected, but its reports have stopped.
using HangPredicate = std::function<bool(NodeId process, Time now)>;

/// True for a kRestart or kFinalize that an absent or hung node would get refused.
bool needs_absent_nodes(const Command& command, const ProcessDirectory& processes,
                        const HangPredicate& is_hung, Time now);

/// Returns the records of a kRestart, kCancelRestart or kFinalize, or why it is refused.
std::variant<std::vector<LedgerRecord>, std::string> translate_upgrade_command(
    const Command& command, const LedgerState& ledger, const ProcessDirectory& processes,
    const HangPredicate& is_hung, Time now);

}  // namespace talvik
