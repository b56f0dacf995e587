#pragma once

#include "offline/reader/events/raw_fragment_reader.h"
#include "offline/transfer/loss_confirmation.h"
#include "offline/transfer/remote_destination.h"

namespace talvik {

struct SalvagedRawBatch {
  Bytes payload;  ///< Has each intact fragment at its offset. Empty if there is none.
  bool is_complete = false;
  SearchFailures failures;  ///< The error of each storage node that could not be searched.
};

/// Combines the damaged `copies` of the payload of a raw batch. A copy may have any size.
SalvagedRawBatch merge_raw_copies(const std::vector<Bytes>& copies, const RawContents& contents);

/// Merges all that the destinations and the storage nodes have of `batches`, which no node can
/// serve. Throws std::runtime_error if one of `remotes` fails.
SalvagedRawBatch salvage_raw_batch(const Dataset& source, const RawBatchGroup& batches,
                                   const std::vector<ClaimedDirectory>& directories,
                                   const std::vector<RemoteDestination>& remotes);

}  // namespace talvik
