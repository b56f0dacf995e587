#pragma once

#include "offline/reader/node_files.h"

namespace talvik {

/// Implements NodeFiles::search_batches for the storage node in `directory`, which may be running.
std::vector<BatchCopy> search_node_directory(const std::filesystem::path& directory, RunNumber run,
                                             EventInterval first_events);
/// Likewise for NodeFiles::list_staged_batches.
std::vector<StagedBatch> list_staging_directory(const std::filesystem::path& directory,
                                                RunNumber run, EventInterval first_events);

}  // namespace talvik
