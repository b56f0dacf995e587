#pragma once

#include "offline/transfer/block_transfer.h"

namespace talvik {

/// Makes each of `directories` hold the ledger files and the trigger record of the stopped `run`,
/// audited from the disk, and marks it as complete. For a retirement it also checks the stream
/// files.
JobResult transfer_records(const Dataset& source, const Ledger& ledger, RunNumber run,
                           uint32_t block_count, const std::vector<ClaimedDirectory>& directories,
                           const TransferOptions& options);

}  // namespace talvik
