#pragma once

#include "base/disk.h"
#include "ledger/ledger_file.h"

namespace talvik::storage {

/// Copies each staged batch that `restored` leaves undecided to kUnrecordedDirectory, durably. The
/// lost end of the outcome log may have counted it as saved, and the node discards it once its
/// events get another outcome. Blocks, and throws std::system_error on failure. May be repeated.
void keep_unrecorded_batches(FileSystem& disk, const LedgerSummary& restored);

}  // namespace talvik::storage
