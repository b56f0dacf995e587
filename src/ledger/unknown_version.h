// Tells a ledger file of a later release from a damaged one.
#pragma once

#include "ledger/ledger_file.h"

namespace talvik {

/// True if the parsing of `contents`, whose result is `file`, has ended at an intact record that
/// only a newer build can read.
bool has_unknown_version(ByteView contents, const std::optional<LedgerFile>& file);
/// Throws InputError if has_unknown_version.
void check_known_version(ByteView contents, const std::optional<LedgerFile>& file);

}  // namespace talvik
