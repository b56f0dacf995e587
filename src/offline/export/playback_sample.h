// `talvik playback prepare`: splits recorded events into one file for each source.
#pragma once

#include "config/tables/playback_config.h"
#include "talvik/reader.h"

namespace talvik {

struct SampleOptions {
  std::filesystem::path directory;  ///< It must not exist.
  EventSpan span;
  std::optional<std::string> stream;
};

struct PreparedSample {
  PlaybackConfig playback;
  uint64_t event_count = 0;
  uint64_t payload_bytes = 0;
  uint64_t skipped_count = 0;  ///< They lack a fragment, or have a trigger type other than 0.
};

/// Throws InputError if `run` has no event that can be played back. A failure leaves no directory.
PreparedSample prepare_sample(const RunReader& run, const SampleOptions& options);

/// Returns the [playback] table of the run that has recorded these texts; see RunStart.
std::optional<PlaybackConfig> find_playback(const std::string& plugins,
                                            const std::string& configuration);

/// Returns the [playback] table of a cluster file.
std::string format_playback_table(const PlaybackConfig& playback);

}  // namespace talvik
