// A cluster that is restored from a backup of an open run ends that run differently, so a
// destination can have another history of it.
#pragma once

#include "offline/audit/transfer_audit.h"

namespace talvik {

/// Throws std::runtime_error if `directory` has the block from another history of the run.
void check_same_history(const RunDirectory& directory, const LuminosityBlockDescription& expected);
/// Likewise, for all blocks and the records of the stopped `run`, and for a block after its end.
void check_same_history(const RunDirectory& directory, const RunIndex& run);

}  // namespace talvik
