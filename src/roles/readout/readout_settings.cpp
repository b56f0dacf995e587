#include "roles/readout/readout_settings.h"

#include "config/trigger_types.h"

namespace talvik {
namespace {

BufferLayout create_layout(const NodeConfig& node) {
  return {node.buffer_size, node.extension_size, get_fragment_size(node.max_payload_size)};
}

}  // namespace

ReadoutSettings::ReadoutSettings(const Config& config, SourceId source)
    : layout(create_layout(config.nodes.at({Role::kReadout, source}))) {
  const NodeConfig& node = config.nodes.at({Role::kReadout, source});
  buffer = {source,
            node.max_payload_size,
            node.max_held_events,
            config.manager.source_timeout,
            config.readout.gap_timeout,
            get_answered_types(config.fragments, source),
            node.large_fragments};
  reserve_size = node.reserve_size;
}

}  // namespace talvik
