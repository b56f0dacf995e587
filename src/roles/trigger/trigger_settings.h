#pragma once

#include "config/tables/trigger_config.h"

namespace talvik {

struct Config;

/// See TriggerConfig for the durations.
struct TriggerSettings {
  uint16_t source_count = 0;
  /// The number of events of the mean size that every readout's buffer holds.
  uint64_t buffer_event_count = 0;
  uint64_t extension_event_count = 0;  ///< So many more fit during an outage.
  double rate = 0;  ///< The highest trigger rate that the operator expects, in Hz.
  Duration luminosity_block{};
  Duration tick{};
  Duration lookahead{};
  Duration silence_timeout{};
  Duration busy_delay{};
  Duration source_timeout{};  ///< A fragment may arrive this long after its trigger.
  std::vector<TriggerTypeConfig> types;
  std::vector<AnsweredTypes> answered_types;  ///< See list_answered_types.
  uint64_t ledger_id = 0;                     ///< From kLedgerIdFile; 0 if the disk has none.
  /// Random, and equal for all processes that share the monotonic clock.
  uint64_t boot_id = 0;
};

TriggerSettings create_trigger_settings(const Config& config);

}  // namespace talvik
