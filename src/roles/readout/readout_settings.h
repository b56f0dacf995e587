#pragma once

#include "roles/readout/fragment_buffer.h"

namespace talvik {

struct Config;

/// What one readout needs of the cluster file.
struct ReadoutSettings {
  ReadoutSettings(const Config& config, SourceId source);

  BufferSettings buffer;
  BufferLayout layout;
  uint64_t reserve_size = 0;  ///< See NodeConfig::reserve_size.
};

}  // namespace talvik
