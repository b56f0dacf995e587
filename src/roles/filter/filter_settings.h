#pragma once

#include "config/tables/network_config.h"
#include "format/trigger_type.h"
#include "wire/node.h"

namespace talvik {

struct Config;

/// What a filter needs of the cluster file. Its selection pool has settings of its own.
struct FilterSettings {
  FilterSettings(const Config& config);

  std::vector<SourceId> first_sources;  ///< By source: see NodeConfig::first_source.
  Membership members;
  PullConfig pull;
  Duration hedge_timeout;
  Duration latency_limit;
  std::vector<AnsweredTypes> answered_types;  ///< See list_answered_types.
};

}  // namespace talvik
