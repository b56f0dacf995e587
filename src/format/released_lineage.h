// The releases up to 35c09291 committed no checksums of the trigger record. Their file `lineage`
// shows whether a process on another disk has superseded it. Only this file knows that layout.
#pragma once

#include "base/codec.h"
#include "base/node_id.h"

namespace talvik {

inline constexpr uint32_t kAllLuminosityBlocks = UINT32_MAX;

/// Returns a path such as "run-000001/lineage", relative to the trigger's directory.
std::string get_trigger_lineage_path(RunNumber run);

/// Returns the number of luminosity blocks whose files beside `lineage_file` may be valid, or
/// kAllLuminosityBlocks. `incarnation` is the last trigger process of such a release in the run's
/// ledger, or 0. An absent file is empty. A damaged one gives 0.
uint32_t count_released_blocks(ByteView lineage_file, uint64_t incarnation);

}  // namespace talvik
