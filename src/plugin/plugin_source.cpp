#include "plugin/plugin_source.h"

#include "plugin/plugin_setup.h"

namespace talvik {

PluginSource::PluginSource(const Config& config, SourceId source)
    : plugin_(&open_source_plugin(get_source_library_path(config))),
      instance_(
          create_instance(*plugin_, {.parameters = make_source_parameters(config, source).c_str(),
                                     .source_count = config.cluster.readouts,
                                     .node_index = source,
                                     .max_payload_size = get_payload_limit(config, source)})) {}

void PluginSource::add_triggers(std::span<const talvik_trigger> triggers, Time now) {
  plugin_->add_triggers(instance_.get(), triggers.data(), triggers.size(),
                        now.time_since_epoch().count());
}

bool PluginSource::read_fragment(FragmentHeader* fragment, Time now) {
  return plugin_->read_fragment(instance_.get(), fragment, now.time_since_epoch().count()) == 1;
}

}  // namespace talvik
