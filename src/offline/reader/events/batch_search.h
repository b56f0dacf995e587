#pragma once

#include "offline/reader/node_files.h"

namespace talvik {

/// Implements NodeFiles::search_batches for the storage node in `directory`, which may be running.
std::vector<BatchCopy> search_node_directory(const std::filesystem::path& directory, RunNumber run,
                                             EventInterval first_events);
/// Likewise for NodeFiles::search_events.
Bytes search_intact_events(const std::filesystem::path& directory, const BatchHeader& batch);
/// Likewise for NodeFiles::list_staged_batches.
std::vector<StagedBatch> list_staging_directory(const std::filesystem::path& directory,
                                                RunNumber run, EventInterval first_events);

}  // namespace talvik
