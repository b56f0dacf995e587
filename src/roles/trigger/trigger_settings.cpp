#include "roles/trigger/trigger_settings.h"

#include "config/trigger_types.h"
#include "format/fragment.h"

namespace talvik {

TriggerSettings create_trigger_settings(const Config& config) {
  uint64_t event_count = UINT32_MAX;
  uint64_t extension_count = UINT32_MAX;
  for (SourceId source = 0; source < config.cluster.readouts; ++source) {
    const auto payload_size = static_cast<size_t>(get_mean_payload_size(config, source));
    const NodeConfig& node = config.nodes.at({Role::kReadout, source});
    event_count = std::min(event_count, node.buffer_size / get_fragment_size(payload_size));
    extension_count =
        std::min(extension_count, node.extension_size / get_fragment_size(payload_size));
  }
  const TriggerConfig& trigger = config.trigger;
  return {.source_count = config.cluster.readouts,
          .buffer_event_count = event_count,
          .extension_event_count = extension_count,
          .rate = trigger.rate,
          .luminosity_block = trigger.luminosity_block,
          .tick = trigger.tick,
          .lookahead = trigger.lookahead,
          .silence_timeout = trigger.silence_timeout,
          .busy_delay = trigger.busy_delay,
          .source_timeout = config.manager.source_timeout,
          .types = trigger.types,
          .answered_types = list_answered_types(config)};
}

}  // namespace talvik
