// `talvik restore-log`: rebuilds the outcome log from the ledger archives
// (docs/guides/shift.md).
#pragma once

#include <set>

#include "offline/reader/node_files.h"

namespace talvik {

struct RestorationOptions {
  std::vector<std::filesystem::path> etcd_directories;
  size_t storage_node_count = 0;   ///< In the cluster file.
  std::set<NodeId> retired_nodes;  ///< Likewise.
  /// The storage nodes, such as "storage:2", and the `etcd_directories` whose commits may be lost.
  std::set<std::string> given_up;
  /// Returns the DiskLabel::disk_id of a storage node whose archive has been read.
  std::function<uint64_t(NodeId)> read_disk_id;
};

struct LogRestoration {
  LedgerPosition position;  ///< The end of the archived ledger.
  RunNumber open_run = 0;   ///< The run that is not stopped there, or 0.
};

/// Leaves the rebuilt log in each of `options.etcd_directories` for the next cold start. Before it
/// changes any, it throws std::runtime_error if an archive or a log may have further commits and is
/// not given up. Likewise, it throws InputError if a directory is in use, is another user's, or
/// holds a log that is of another ledger or lacks no archived entry.
LogRestoration restore_log(const Dataset& dataset, const RestorationOptions& options);

}  // namespace talvik
