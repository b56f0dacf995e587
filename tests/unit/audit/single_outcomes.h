#pragma once

#include "recorded_run.h"

namespace talvik {

/// Rewrites the ledger and the batches of `run`, which has no missing source, as a filter farm
/// leaves them: each event is decided alone, after 20 to 150 ms, and one in 10,000 after 3 s.
void decide_events_singly(RecordedRun& run);

}  // namespace talvik
