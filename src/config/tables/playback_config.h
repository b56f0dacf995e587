// The [playback] table.
#pragma once

#include "format/playback_file.h"

namespace talvik {

struct PlaybackConfig : Playback {
  std::filesystem::path directory;  ///< The output of `talvik playback prepare`.
  /// The RunStart::unix_time_ns of `run`, which tells it from the runs of other clusters.
  std::optional<int64_t> run_unix_time_ns;
};

}  // namespace talvik
