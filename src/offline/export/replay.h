#pragma once

#include <cstdio>

#include "talvik/reader.h"

namespace talvik {

struct ReplayOptions {
  EventSpan span;
  std::optional<std::string> stream;
  /// Replaces the run's selection. The recorded prescales apply to its paths of the same name.
  std::filesystem::path plugin;
  std::vector<std::string> overrides;  ///< "TABLE.KEY=VALUE", applied to the run's configuration.
  /// Also selects the events on which the selection failed online. They may crash this process.
  bool include_errors = false;
};

struct ReplayCounts {
  uint64_t replayed = 0;
  uint64_t different = 0;
  uint64_t skipped = 0;               ///< Events with no online verdict.
  uint64_t different_conditions = 0;  ///< Events for which another version was reported online.
  std::string first_conditions_difference;  ///< Describes the first of those.
};

/// Runs the selection on the stored events of `run`, and writes a CSV row for each to `output`.
/// Throws InputError if the plug-in cannot be created.
ReplayCounts replay_run(const RunReader& run, const ReplayOptions& options, std::FILE* output);

}  // namespace talvik
