#pragma once

#include "offline/reader/ledger.h"
#include "offline/transfer/luminosity_block_transfer.h"
#include "offline/transfer/transfer.h"

namespace talvik {

/// Returns the files with raw fragments of the pruned `run`, or of its pruned blocks below
/// `end_block`, verified from the disk. Throws std::runtime_error for one that is not intact,
/// unless its loss or removal is accepted, or `directory` lacks its luminosity block.
std::vector<FileStamp> verify_raw_files(const Ledger& ledger, RunNumber run,
                                        const RunDirectory& directory,
                                        const TransferOptions& options,
                                        std::optional<uint32_t> end_block = {});

/// Writes each file with unpruned raw fragments of the stopped `run` that one of `directories`
/// lacks or has damaged, and returns the files, verified from the disk. Throws std::runtime_error
/// if the cluster cannot give one, unless `options` allow that loss. It then reads from `remotes`.
JobResult transfer_raw_fragments(const Dataset& source, const Ledger& ledger, RunNumber run,
                                 const std::vector<ClaimedDirectory>& directories,
                                 const std::vector<RemoteDestination>& remotes,
                                 const TransferOptions& options);

/// Likewise for the raw fragments of `block`, which `ledger` has closed, and uploads them. Call it
/// before the block's manifest is published, because another process takes that for the whole
/// block.
JobResult transfer_block_raw_fragments(const Dataset& source, const Ledger& ledger, RunNumber run,
                                       uint32_t block,
                                       const std::vector<ClaimedDirectory>& directories,
                                       const std::vector<RemoteDestination>& remotes,
                                       const TransferOptions& options);

}  // namespace talvik
