#pragma once

#include "offline/transfer/luminosity_block_transfer.h"

namespace talvik {

/// Makes each of `directories` hold the ledger files and the trigger record of the stopped `run`,
/// audited from the disk, and marks it as complete or incomplete. With `is_retirement`, it also
/// reads the stream files, and confirms that no node has a trigger file that the records lack.
JobResult transfer_records(const Dataset& source, const Ledger& ledger, const RunIndex& run,
                           const std::vector<ClaimedDirectory>& directories,
                           const TransferOptions& options, bool is_retirement,
                           const std::vector<RemoteDestination>& remotes = {});

/// Sets `has_all_blocks` for each run of `options` whose transfer to `destination` has ended and
/// that has all its manifests there, also if it is retired. Earlier releases wrote no such field.
void update_completions(const Destination& destination, const Ledger& ledger,
                        const TransferOptions& options);

/// Reads the stream files of the blocks before `end_block`, and returns their stamps. Throws
/// std::runtime_error unless they match their manifests. With `allow_gaps`, the directory's gaps
/// may be absent.
std::vector<FileStamp> verify_published_blocks(const ClaimedDirectory& directory,
                                               const RunIndex& run, uint32_t end_block,
                                               bool allow_gaps, const TransferOptions& options);

/// Throws std::runtime_error unless `records` are those of the stopped run `start`, and pass the
/// audit. Returns their header of that run.
RunIndex verify_published_records(const std::filesystem::path& records, const RunStart& start,
                                  const TransferOptions& options);

}  // namespace talvik
