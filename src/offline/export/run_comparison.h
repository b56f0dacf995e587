// `talvik compare`: what each trigger path costs in two runs (docs/reference/data-access.md).
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "format/playback_file.h"
#include "offline/reader/ledger.h"

namespace talvik {

struct ComparedRun {
  ComparedRun(Dataset source, RunNumber run, std::filesystem::path directory);

  Dataset dataset;
  Ledger ledger;
  RunIndex index;
  std::filesystem::path transfer_directory;  ///< Empty unless `dataset` is its `records/`.
  std::optional<Playback> playback;
};

/// Scales both runs to the rate at which `reference` has selected events. If `run` is a playback of
/// `reference`, only the played luminosity blocks of that count. Throws InputError for a run
/// without a selected event in an ended block.
nlohmann::json compare_runs(const ComparedRun& run, const ComparedRun& reference);

std::string format_comparison(const nlohmann::json& comparison);

}  // namespace talvik
