#pragma once

#include "ledger/ledger_state.h"
#include "offline/reader/node_files.h"

namespace talvik {

struct LogRestoration {
  LedgerPosition position;  ///< The end of the archived ledger.
  RunNumber open_run = 0;   ///< The run that is not stopped there, or 0.
};

/// Gets the archived state, and the storage nodes whose archives the restoration needs.
using StateCheck = std::function<void(const LedgerState&, const std::vector<uint16_t>&)>;

/// Rebuilds the outcome log from the ledger archives of `dataset`, and leaves it in each of
/// `etcd_directories` for the next cold start. Throws InputError, before it changes any, if one is
/// in use, is another user's, or holds a log that is of another ledger or lacks no archived entry.
/// `check_state` runs before any change, and may throw too.
LogRestoration restore_log(const Dataset& dataset,
                           const std::vector<std::filesystem::path>& etcd_directories,
                           const StateCheck& check_state);

}  // namespace talvik
