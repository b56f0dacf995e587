// Binds a data directory to one node of one cluster, and to one process at a time.
#pragma once

#include "base/file_lock.h"
#include "base/node_id.h"

namespace talvik {

/// Locks `directory` for `node` until the result is destroyed, and labels it with the node and this
/// build's ledger version. Throws InputError, naming both, if it is labelled for another node or a
/// newer version, or is locked by another process.
/// Waits while the disk reports I/O errors. On a full disk it skips what needs a new file, so that
/// the node can still start and free space.
std::optional<FileLock> claim_data_directory(const std::filesystem::path& directory,
                                             const std::string& cluster_name, NodeId node);

/// Throws InputError if the label of `directory` names another node or cluster. Changes nothing.
void check_directory_owner(const std::filesystem::path& directory, const std::string& cluster_name,
                           NodeId node);

}  // namespace talvik
