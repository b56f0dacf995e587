#pragma once

#include <cstdio>

#include "offline/reader/error_list.h"
#include "offline/reader/node_files.h"

namespace talvik {

/// Writes a header and one row for each decided event of `run`, in event order. Returns the gaps,
/// duplicates and damage that it met. Throws InputError if the ledger has no such run.
ErrorList write_outcome_csv(const Dataset& dataset, RunNumber run, std::FILE* output);

}  // namespace talvik
