#include "config/sections.h"

namespace talvik {

void read_storage(TableReader& table, Config& config) {
  StorageConfig& storage = config.storage;
  table.read_duration("timeout", storage.timeout, 10ms);
}

}  // namespace talvik
