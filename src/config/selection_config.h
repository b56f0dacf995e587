// The [selection] table.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "config/fragments_config.h"

namespace talvik {

enum class ExtraTimeMode : uint8_t { kSpin, kSleep };

/// [[selection.tail]]: this `fraction` of events draws its extra time with another mean.
struct SelectionTail {
  double fraction = 0;
  Duration extra_time{};
};

/// [[selection.override]]: replaces `accept_fraction` for a period of trigger time.
struct SelectionOverride {
  Duration at{};
  std::optional<Duration> length;  ///< The key is `for`. Absent means until the end of the run.
  std::optional<Duration> every;
  double accept_fraction = 0;
};

/// [[selection.path]]: settings of one of the plug-in's trigger paths.
struct TriggerPath {
  std::string name;
  uint32_t prescale = 1;  ///< Keeps one in `prescale` of the passing events; 0 disables the path.
  std::vector<std::string> streams;
};

struct SelectionConfig {
  std::filesystem::path plugin;   ///< Empty means the built-in selection.
  std::string parameters = "{}";  ///< [selection.parameters] as a JSON object.
  uint32_t slots = 1;
  Duration timeout = 1s;
  double accept_fraction = 0.01;
  Duration extra_time{};  ///< The mean time added to the algorithm's own.
  Distribution extra_time_distribution = Distribution::kExponential;
  double extra_time_sigma = 1;  ///< For the lognormal distribution.
  std::optional<Duration> extra_time_max;
  ExtraTimeMode extra_time_mode = ExtraTimeMode::kSpin;
  Duration extra_time_per_mb{};  ///< Added for each 10^6 bytes of the event.
  double throw_fraction = 0;
  double crash_fraction = 0;
  double hang_fraction = 0;
  std::vector<EventNumber> throw_events;
  std::vector<EventNumber> crash_events;
  std::vector<EventNumber> hang_events;
  std::vector<SelectionTail> tails;
  std::vector<SelectionOverride> overrides;
  std::vector<TriggerPath> paths;
};

}  // namespace talvik
