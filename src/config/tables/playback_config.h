// The [playback] table.
#pragma once

#include "format/playback_file.h"

namespace talvik {

struct PlaybackConfig : Playback {
  std::filesystem::path directory;  ///< The output of `talvik playback prepare`.
};

}  // namespace talvik
