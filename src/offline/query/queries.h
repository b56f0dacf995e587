// The answers of the JSON routes in docs/reference/data-access.md. Each function throws InputError
// if the run or the event is not in the files that it is given.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "offline/reader/ledger.h"
#include "offline/reader/luminosity/trigger_files.h"

namespace talvik {

/// Returns the committed outcome of `event`. It reads O(log n) files of the ledger. The members
/// `trigger_block` and `trigger_checksum`, if any, are the arguments for query_trigger.
nlohmann::json query_outcome(const Ledger& ledger, RunNumber run, EventNumber event);

/// Returns the scheduled time, the type and the luminosity block of `event`.
nlohmann::json query_trigger(const TriggerFiles& files, EventNumber event);
/// Likewise, from the file of `block` on `node`, if that has the committed `checksum`.
nlohmann::json query_trigger(const NodeFiles& node, RunNumber run, EventNumber event,
                             uint32_t block, uint64_t checksum);
/// Returns what the ledger knows in place of that, for a decided event that no file has.
nlohmann::json query_lost_trigger(const RunIndex& run, EventNumber event);

}  // namespace talvik
