#pragma once

#include "config/config.h"
#include "plugin/interface/fragment_source.h"
#include "plugin/plugin_library.h"

namespace talvik {

/// One instance of the configured source plug-in, without fragment faults.
class PluginSource final : public FragmentSource {
 public:
  /// Throws InputError if the plug-in cannot be created.
  PluginSource(const Config& config, SourceId source);

  void add_triggers(std::span<const talvik_trigger> triggers, Time now) override;
  bool read_fragment(FragmentHeader* fragment, Time now) override;
  const talvik_source_plugin& get_plugin() const { return *plugin_; }

 private:
  const talvik_source_plugin* plugin_;
  PluginInstance instance_;
};

}  // namespace talvik
