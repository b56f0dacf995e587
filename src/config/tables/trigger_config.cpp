#include "config/sections.h"

namespace talvik {

void read_trigger(TableReader& table, Config& config) {
  TriggerConfig& trigger = config.trigger;
  table.read_path("plugin", trigger.plugin);
  table.read_json("parameters", trigger.parameters);
  table.read_rate("rate", trigger.rate, 0, kMaxTriggerRate);
  table.read_integer("first_event", trigger.first_event, 0, 1ULL << 62);
  table.read_duration("luminosity_block", trigger.luminosity_block, 10ms);
  table.read_duration("tick", trigger.tick, 100us, 1s);
  table.read_duration("busy_delay", trigger.busy_delay);
  table.read_duration("silence_timeout", trigger.silence_timeout, 200ms);
  table.read_duration("lookahead", trigger.lookahead, 0s, 1s);
  table.read_tables("type", bind_config(read_trigger_type, config));
  config.load.rate = trigger.rate;
}

}  // namespace talvik
