// Reads the fragments that are in no event; see format/raw_fragments.h. The functions throw
// std::runtime_error for data that they cannot read.
#pragma once

#include "offline/reader/events/batch_finder.h"
#include "offline/reader/ledger.h"
#include "offline/reader/transferred/run_directory.h"
#include "talvik/reader.h"

namespace talvik {

/// Returns every RawBatch of `run`, in ledger order.
std::vector<RawBatch> list_raw_batches(const Ledger& ledger, RunNumber run);
/// Likewise, without repeated contents, and ordered by source.
std::vector<RawBatch> list_distinct_raw_batches(const Ledger& ledger, RunNumber run);

/// Returns a finder for fetch_raw_fragments.
std::shared_ptr<BatchFinder> create_raw_batch_finder(const Dataset& dataset, RunNumber run);
Bytes fetch_raw_fragments(BatchFinder& finder, const RawBatch& batch);

/// Returns the file of a transferred batch, which holds only its fragments.
std::filesystem::path get_raw_file_path(const RunDirectory& directory, const RawBatch& batch);
Bytes read_raw_file(const RunDirectory& directory, const RawBatch& batch);

std::unique_ptr<RawFragmentReader> create_raw_fragment_reader(
    std::vector<RawBatch> batches, std::function<Bytes(const RawBatch&)> load_fragments);

}  // namespace talvik
