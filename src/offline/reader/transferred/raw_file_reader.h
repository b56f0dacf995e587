#pragma once

#include "offline/reader/transferred/run_directory.h"
#include "talvik/reader.h"

namespace talvik {

/// Reads the raw files that `directory` has before the records of its run, by source and time. The
/// name of each has its checksum. After the last one it throws InputError, because only the records
/// can show that none is missing.
std::unique_ptr<RawFragmentReader> open_raw_files(const RunDirectory& directory, RunNumber run);

}  // namespace talvik
