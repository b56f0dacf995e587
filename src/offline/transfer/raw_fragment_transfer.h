#pragma once

#include "offline/reader/ledger.h"
#include "offline/transfer/destination_files.h"
#include "offline/transfer/transfer.h"

namespace talvik {

/// Returns the files with raw fragments of the pruned `run`, verified from the disk. Throws
/// std::runtime_error for one that is not intact, unless its loss or removal is accepted.
std::vector<FileStamp> verify_raw_files(const Ledger& ledger, RunNumber run,
                                        const RunDirectory& directory,
                                        const TransferOptions& options);

/// Writes each file with raw fragments of the stopped `run` that `directory` lacks or has damaged,
/// and returns the files, verified from the disk. Throws std::runtime_error if the cluster cannot
/// give one, unless `options` allow that loss.
std::vector<FileStamp> transfer_raw_fragments(const Dataset& source, const Ledger& ledger,
                                              RunNumber run, const RunDirectory& directory,
                                              const PartialDirectory& partial,
                                              const TransferOptions& options);

}  // namespace talvik
