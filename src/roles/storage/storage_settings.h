#pragma once

#include "config/tables/storage_config.h"
#include "wire/node.h"

namespace talvik {

struct Config;

/// What a storage node needs of the cluster file.
struct StorageSettings : StorageConfig {
  StorageSettings(const Config& config);

  Membership members;
};

}  // namespace talvik
