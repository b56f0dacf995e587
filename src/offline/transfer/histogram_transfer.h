#pragma once

#include "offline/transfer/destination.h"

namespace talvik {

/// Gives each of `directories` the histogram file of each of `blocks`, which are consecutive,
/// unless it has an intact one that covers as many events as the cluster's. Waits for up to
/// `timeout` while the cluster's lack events of the last block. A storage node that fails is no
/// error, because each file says what it covers.
void transfer_histograms(const Dataset& source, RunNumber run,
                         std::span<const TriggerInterval> blocks,
                         const std::vector<ClaimedDirectory>& directories, Duration timeout);

/// Likewise for all `blocks` of a run whose files the cluster is about to delete. Throws
/// std::runtime_error if a directory lacks sums, and a storage node that may have them fails.
void transfer_final_histograms(const Dataset& source, RunNumber run,
                               std::span<const TriggerInterval> blocks,
                               const std::vector<ClaimedDirectory>& directories,
                               const TransferOptions& options);

}  // namespace talvik
