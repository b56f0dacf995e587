#pragma once

#include "offline/reader/ledger.h"
#include "offline/reader/transferred/stream_format.h"

namespace talvik {

/// Returns the kept events of the closed luminosity block `block` that have a timing flag. A
/// trigger file that cannot be read now does not count as lost. Throws std::runtime_error for a
/// ledger defect.
TimingFlagTable read_timing_flags(const Dataset& source, const Ledger& ledger, const RunIndex& run,
                                  const TriggerInterval& block);

}  // namespace talvik
