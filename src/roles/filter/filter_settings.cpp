#include "roles/filter/filter_settings.h"

#include "config/membership.h"

namespace talvik {

FilterSettings::FilterSettings(const Config& config)
    : source_count(config.cluster.readouts),
      members(get_membership(config)),
      pull(config.pull),
      hedge_timeout(config.manager.hedge_timeout),
      latency_limit(config.manager.latency_limit) {}

}  // namespace talvik
