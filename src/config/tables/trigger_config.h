// The [trigger] table, without the keys of a scenario.
#pragma once

#include <filesystem>

#include "base/types.h"
#include "format/trigger_type.h"

namespace talvik {

/// [[trigger.type]]
struct TriggerTypeConfig {
  TriggerType id = 0;
  /// The most events of this type that the readouts hold at a time. 0 means no limit.
  uint32_t max_in_flight = 0;
};

struct TriggerConfig {
  std::filesystem::path plugin;   ///< Empty for the built-in generator.
  std::string parameters = "{}";  ///< JSON, for `plugin`.
  double rate = 1000;             ///< Hz. It sizes the buffers, and drives the generator.
  EventNumber first_event = 0;
  Duration luminosity_block = 10s;
  Duration tick = 20ms;  ///< The interval between two chunks of the trigger record.
  /// How far ahead of their times a software trigger records, commits and announces its triggers.
  Duration lookahead = 100ms;
  /// The trigger stops once a readout has been silent for this long. A shorter time leaves fewer
  /// incomplete events if the readout has died, and costs more dead time if it only stalls
  /// (journal/failed-sources.md).
  Duration silence_timeout = 600ms;
  Duration busy_delay{};  ///< The propagation delay of credits.
  /// If there are any, each type but these and 0 is an invalid reading.
  std::vector<TriggerTypeConfig> types;
};

}  // namespace talvik
