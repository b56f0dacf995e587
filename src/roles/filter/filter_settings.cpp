#include "roles/filter/filter_settings.h"

#include "config/membership.h"
#include "config/trigger_types.h"

namespace talvik {

FilterSettings::FilterSettings(const Config& config)
    : members(get_membership(config)),
      pull(config.pull),
      hedge_timeout(config.manager.hedge_timeout),
      latency_limit(config.manager.latency_limit),
      answered_types(list_answered_types(config)) {
  for (SourceId source = 0; source < config.cluster.readouts; ++source)
    first_sources.push_back(config.nodes.at({Role::kReadout, source}).first_source);
}

}  // namespace talvik
