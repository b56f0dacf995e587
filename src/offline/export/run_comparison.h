// `talvik compare`: what each trigger path costs in two runs (docs/reference/data-access.md).
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "config/tables/playback_config.h"
#include "offline/reader/ledger.h"

namespace talvik {

struct ComparedRun {
  ComparedRun(Dataset source, RunNumber run, std::filesystem::path directory);

  Dataset dataset;
  Ledger ledger;
  RunIndex index;
  std::filesystem::path transfer_directory;  ///< Empty unless `dataset` is its `records/`.
  std::optional<PlaybackConfig> playback;
};

/// True if `run` is a playback of `reference`. Without a `playback.run_unix_time_ns`, any run that
/// has the original's number and is no playback passes.
bool is_playback_of(const ComparedRun& run, const ComparedRun& reference);

/// Scales both runs to the rate at which `reference` has selected events. If `run` is a playback of
/// `reference`, only the played luminosity blocks of that count, each with the weight that it has
/// there. Throws InputError for a run
/// without a selected event in an ended block.
nlohmann::json compare_runs(const ComparedRun& run, const ComparedRun& reference);

std::string format_comparison(const nlohmann::json& comparison);

}  // namespace talvik
