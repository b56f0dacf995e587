// The jobs of a transfer. Each may be repeated after a crash at any point, and throws
// std::runtime_error on failure.
#pragma once

#include "offline/audit/transfer_audit.h"
#include "offline/transfer/destination.h"
#include "offline/transfer/destination_files.h"
#include "offline/transfer/remote_destination.h"

namespace talvik {

struct JobResult {
  VerifiedLuminosityBlock verified;
  bool was_written = false;
  std::vector<FileStamp> files;  ///< Those that were verified, at all destinations.
  bool lacks_blocks = false;     ///< The records' job has marked a destination as incomplete.
  bool is_recovered = false;     ///< The cluster has yielded all events despite a recorded loss.
  bool has_raw_loss = false;     ///< It has accepted the loss of raw fragments.
  std::vector<RemoteFile> remote_files;  ///< Those that were verified, on all servers.
  std::vector<std::string> remote_gaps;  ///< See MirroredRecords::gap.
};

/// Makes each of `directories` hold the block, synced and verified from the disk. It writes only
/// where the block is absent or fails the verification. It only reads from `remotes`, before it
/// accepts a loss.
JobResult transfer_block(const Dataset& source, const ExpectedLuminosityBlock& expected,
                         const std::vector<ClaimedDirectory>& directories,
                         const TransferOptions& options,
                         const std::vector<RemoteDestination>& remotes = {});

/// True if `source` yields every kept event of the block. It does not wait for their publication.
bool is_block_readable(const Dataset& source, const ExpectedLuminosityBlock& expected);

/// If `options` prunes, throws InputError if a symbolic link puts one of `files` where
/// `check_durable_destination` allows no destination.
void check_durable_files(const std::vector<FileStamp>& files, const TransferOptions& options);

}  // namespace talvik
