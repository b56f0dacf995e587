// The share of the offered triggers that were selected as complete events. The status, the metrics,
// the run summary and the report all derive it from here.
#pragma once

#include <map>

#include "ledger/records.h"

namespace talvik {

/// Returns the number of events of `outcome` that were rejected without a masked source's fragment.
uint64_t count_masked_rejections(const BlockOutcome& outcome);

struct RecordedFraction {
  double recorded = 1;
  /// The rest, by "incomplete", "masked" or the reason of dead time. No element is 0.
  std::map<std::string, double> unrecorded;
};

/// Events without an outcome count for neither side. `masked_rejected_count` is a part of
/// `counts.rejected`. The reasons share `vetoed_count` in proportion to their `dead_times`.
/// `uncounted_share` is the share of the run's active time that was dead without a count of its
/// vetoes. It is taken to have the same share of the offered triggers.
RecordedFraction compute_recorded_fraction(const OutcomeCounts& counts,
                                           uint64_t masked_rejected_count, uint64_t vetoed_count,
                                           const std::vector<DeadTime>& dead_times,
                                           double uncounted_share = 0);

}  // namespace talvik
