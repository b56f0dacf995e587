#pragma once

#include "offline/reader/ledger.h"

namespace talvik {

/// Reads the whole RunIndex of runs: from a run's summary file if there is one, and otherwise from
/// its own ledger files. A repeated call reads only the entries that were added since the last.
class RunIndexReader {
 public:
  /// Throws InputError if the ledger has no such run.
  RunIndex read_index(const Ledger& ledger, RunNumber run);
  /// Likewise without a copy, and without what is pruned or retired. The result is valid until the
  /// next call.
  const RunIndex& load_index(const Ledger& ledger, RunNumber run);
  /// Reads only the ledger files, and copies nothing. The result lacks Ledger::set_retention, and
  /// is valid until the next call.
  const RunIndex& build_index(const Ledger& ledger, RunNumber run);

 private:
  void finish_previous_run(const Ledger& ledger, RunNumber run);

  RunIndex stored_run_;    ///< The last one that came from a summary file.
  RunIndex previous_run_;  ///< Serves until the storage nodes have written its summary.
  uint64_t first_file_ = 0;
  uint64_t next_sequence_ = 1;
  LedgerIndexBuilder builder_;
};

}  // namespace talvik
