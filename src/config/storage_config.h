// The [storage] table.
#pragma once

#include "common/types.h"

namespace talvik {

struct StorageConfig {
  Duration timeout = 10s;  ///< The silence after which a node's copies are restored elsewhere.
};

}  // namespace talvik
