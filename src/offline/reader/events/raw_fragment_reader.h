// Reads the fragments that are in no event; see format/raw_fragments.h. The functions throw
// std::runtime_error for data that they cannot read.
#pragma once

#include "format/raw_fragments.h"
#include "offline/reader/events/batch_finder.h"
#include "offline/reader/ledger.h"
#include "offline/reader/transferred/run_directory.h"
#include "talvik/reader.h"

namespace talvik {

/// The first batch with some contents. A readout that repeats a write causes more than one.
struct RawBatchGroup : RawBatch {
  std::vector<RawBatch> members;  ///< All batches with these contents.

  /// True if a member's luminosity block is one for which `predicate` holds.
  bool belongs_to_block(const auto& predicate) const {
    return std::ranges::any_of(members, [&](const RawBatch& batch) {
      return predicate(get_raw_batch_block(batch.first_event));
    });
  }
};

inline constexpr EventInterval kAllRawEvents{kFirstRawEvent, UINT64_MAX};

/// Returns every RawBatch of `run` whose `first_event` is in `first_events`, in ledger order.
std::vector<RawBatch> list_raw_batches(const Ledger& ledger, RunNumber run,
                                       EventInterval first_events = kAllRawEvents);
/// Likewise, grouped by contents, and ordered by source.
std::vector<RawBatchGroup> list_distinct_raw_batches(const Ledger& ledger, RunNumber run,
                                                     EventInterval first_events = kAllRawEvents);

/// Returns a finder for fetch_raw_fragments.
std::shared_ptr<BatchFinder> create_raw_batch_finder(const Dataset& dataset, RunNumber run,
                                                     EventInterval first_events = kAllRawEvents);
Bytes fetch_raw_fragments(BatchFinder& finder, const RawBatchGroup& batches);

/// Returns the file of a transferred batch, which holds only its fragments.
std::filesystem::path get_raw_file_path(const RunDirectory& directory,
                                        const RawBatchGroup& batches);
/// Returns the empty file that records an accepted loss in its place.
std::filesystem::path get_raw_loss_path(const RunDirectory& directory,
                                        const RawBatchGroup& batches);
Bytes read_raw_file(const RunDirectory& directory, const RawBatchGroup& batches);

std::unique_ptr<RawFragmentReader> create_raw_fragment_reader(
    std::vector<RawBatchGroup> batches, std::function<Bytes(const RawBatchGroup&)> load_fragments);

}  // namespace talvik
