// The conditions under which the manager commits a command that deletes data.
#pragma once

#include "ledger/ledger_state.h"
#include "wire/control.h"

namespace talvik {

/// Returns the records of a deletion, kAddDestination or kRecordTransfer, or the reason to refuse
/// it.
std::variant<std::vector<LedgerRecord>, std::string> translate_retention_command(
    const Command& command, const LedgerState& ledger);

TransferReport create_transfer_report(const LedgerState& ledger);

/// Returns the checkpoint for the entry that starts the run after that of `ledger`.
RunCheckpoint create_run_checkpoint(LedgerState ledger);

}  // namespace talvik
