#pragma once

#include "offline/reader/ledger.h"
#include "offline/transfer/destination_files.h"
#include "offline/transfer/transfer.h"

namespace talvik {

/// Returns the files with raw fragments of the pruned `run`, verified from the disk. Throws
/// std::runtime_error for one that is not intact, unless its loss or removal is accepted, or
/// `directory` lacks its luminosity block.
std::vector<FileStamp> verify_raw_files(const Ledger& ledger, RunNumber run,
                                        const RunDirectory& directory,
                                        const TransferOptions& options);

/// Writes each file with unpruned raw fragments of the stopped `run` that `directory` lacks or has
/// damaged, and returns the files, verified from the disk. Throws std::runtime_error if the cluster
/// cannot give one, unless `options` allow that loss.
std::vector<FileStamp> transfer_raw_fragments(const Dataset& source, const Ledger& ledger,
                                              RunNumber run, const RunDirectory& directory,
                                              const PartialDirectory& partial,
                                              const TransferOptions& options);

/// Likewise for the raw fragments of `block`, which `ledger` has closed. Call it before the block's
/// manifest is published, because another process takes that for the whole block.
std::vector<FileStamp> transfer_block_raw_fragments(const Dataset& source, const Ledger& ledger,
                                                    RunNumber run, uint32_t block,
                                                    const RunDirectory& directory,
                                                    const TransferOptions& options);

}  // namespace talvik
