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

}  // namespace talvik
