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

/// Returns the set of the runs that `ledger` has pruned to `destination`.
std::vector<EventInterval> find_received_runs(const LedgerSummary& ledger,
                                              const std::filesystem::path& destination);

/// Returns a warning for each range of the runs in `selected_runs` that have no directory in
/// `destination`, although they were transferred there or lie between two runs that have one.
std::vector<std::string> describe_absent_runs(const std::filesystem::path& destination,
                                              EventInterval selected_runs = {1, UINT64_MAX});

}  // namespace talvik
