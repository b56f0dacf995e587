// The answers of the JSON routes in docs/data-access.md. Each function throws InputError if the
// run or the event is not in the files that it is given.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "offline/reader/ledger.h"

namespace talvik {

/// Returns the committed outcome of `event`. It reads O(log n) files of the ledger.
nlohmann::json query_outcome(const Ledger& ledger, RunNumber run, EventNumber event);

/// Returns the scheduled time and the luminosity block of `event`. `incarnation` is the
/// `trigger_incarnation` of its outcome.
nlohmann::json query_trigger(const NodeFiles& trigger, RunNumber run, EventNumber event,
                             uint64_t incarnation);

}  // namespace talvik
