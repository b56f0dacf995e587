// The file in which a storage node keeps the RunIndex of each run before the last
// (docs/internals/formats.md). It saves reading the run's ledger files, and outlives them.
#pragma once

#include "ledger/ledger_index.h"

namespace talvik {

inline constexpr const char* kRunSummaryDirectory = "runs";

/// Returns a path such as "runs/run-000001.tvr", relative to the storage node's directory.
std::string get_run_summary_path(RunNumber run);

/// Omits `moves`, `pruned` and `last_sequence`, which later entries may change.
Bytes encode_run_summary(RunIndex run);
/// Returns `std::nullopt` unless `contents` is an intact summary of `run`.
[[nodiscard]] std::optional<RunIndex> parse_run_summary(ByteView contents, RunNumber run);
/// True if `contents` is a summary of any version that agrees with `run`.
bool is_summary_of(ByteView contents, const RunIndex& run);

}  // namespace talvik
