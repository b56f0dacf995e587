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

/// In an EventLoss, this luminosity block stands for the raw fragments of the run.
inline constexpr uint32_t kRawLossBlock = 999'999'999;

/// Some fragments of a batch were lost before its transfer.
struct RawLossError : std::runtime_error {
  RawLossError(const std::string& message, Bytes fragments)
      : std::runtime_error(message),
        intact_fragments(std::make_shared<const Bytes>(std::move(fragments))) {}
  std::shared_ptr<const Bytes> intact_fragments;
};

/// Returns the fragment with a valid checksum at the start of the 8-byte aligned `input`, if it
/// can belong to `contents`. Returns an empty view otherwise. The view lacks the padding.
ByteView find_intact_raw_fragment(ByteView input, const RawContents& contents);
/// Returns all such fragments in `input`, which may hold any other bytes.
Bytes extract_intact_raw_fragments(ByteView input, const RawContents& contents);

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

/// `hash` is RawContents::hash.
std::string get_raw_file_name(uint64_t hash);
/// Returns the file of a transferred batch, which holds only its fragments.
std::filesystem::path get_raw_file_path(const RunDirectory& directory,
                                        const RawBatchGroup& batches);
/// Returns the file that records an accepted loss instead. It is empty, or has the intact fragments
/// at their original offsets.
std::filesystem::path get_raw_loss_path(const RunDirectory& directory,
                                        const RawBatchGroup& batches);
/// Throws RawLossError if `directory` has that file instead of an intact one.
Bytes read_raw_file(const RunDirectory& directory, const RawBatchGroup& batches);

std::unique_ptr<RawFragmentReader> create_raw_fragment_reader(
    std::vector<RawBatchGroup> batches, std::function<Bytes(const RawBatchGroup&)> load_fragments);

}  // namespace talvik
