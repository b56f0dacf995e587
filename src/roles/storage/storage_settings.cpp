#include "roles/storage/storage_settings.h"

#include "config/membership.h"

namespace talvik {

StorageSettings::StorageSettings(const Config& config)
    : StorageConfig(config.storage), members(get_membership(config)) {}

}  // namespace talvik
