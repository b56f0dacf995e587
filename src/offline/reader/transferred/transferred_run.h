// Reads the output of `talvik transfer`. A `path` is a destination, the directory of one run, a
// stream file, or any directory with stream files.
#pragma once

#include <set>

#include "offline/reader/run_state.h"

namespace talvik {

/// Returns no run for a data directory. Sets `header_errors`, if given, to the errors of the stream
/// files whose run is unknown.
std::vector<RunNumber> list_transferred_runs(const std::filesystem::path& path,
                                             std::set<std::string>* header_errors = nullptr);

/// Throws InputError if `path` has no file of `run`.
std::shared_ptr<const RunReader::State> open_transferred_run(const std::filesystem::path& path,
                                                             RunNumber run);

/// Returns the data directory with the ledger files and the trigger record of `run`. Throws
/// InputError unless its transfer to `path` is complete.
std::filesystem::path get_transferred_records(const std::filesystem::path& path, RunNumber run);

}  // namespace talvik
