#pragma once

#include "config/tables/storage_config.h"
#include "wire/node.h"

namespace talvik {

struct Config;

/// What a storage node needs of the cluster file.
struct StorageSettings : StorageConfig {
  StorageSettings(const Config& config);

  Membership members;
  /// The node sends no Witness, so that a cold start counts its archive as absent, not as empty.
  bool has_missing_mount = false;
};

}  // namespace talvik
