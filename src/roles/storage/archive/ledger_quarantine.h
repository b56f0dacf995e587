// Takes back the ledger files that a transient read error has put into quarantine.
#pragma once

#include "base/disk.h"
#include "ledger/ledger_file.h"

namespace talvik::storage {

struct QuarantineCheck {
  uint64_t restored_sequence = 0;  ///< The last entry of the restored files, or 0.
  bool has_failed = false;         ///< A later attempt may restore more.
};

/// Renames each quarantined ledger file back that fits the archive and adds entries to it.
/// `archived` is the summary at the end of the archive. Disk errors only set `has_failed`. Call it
/// on the queue that writes the ledger.
QuarantineCheck restore_quarantined_ledger_files(FileSystem& disk, const LedgerSummary& archived);

}  // namespace talvik::storage
