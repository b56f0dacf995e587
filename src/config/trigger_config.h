// The [trigger] table. All times count from the start of each run.
#pragma once

#include <filesystem>
#include <optional>

#include "base/types.h"

namespace talvik {

enum class Arrivals : uint8_t { kPoisson, kPeriodic };

/// From `at`, the rate changes linearly to `rate` during `ramp`, and then stays there.
struct RateStep {
  Duration at{};
  double rate = 0;
  Duration ramp{};
};

/// Adds `rate` to the trigger rate for `length` from `at`, and again after each `every`.
struct TriggerBurst {
  Duration at{};
  Duration length{};  ///< The key is `for`.
  std::optional<Duration> every;
  double rate = 0;
};

struct TriggerConfig {
  std::filesystem::path plugin;   ///< Empty for the built-in generator.
  std::string parameters = "{}";  ///< JSON, for `plugin`.
  double rate = 1000;             ///< Hz, until the first step.
  Arrivals arrivals = Arrivals::kPoisson;
  Duration duration = 10s;
  uint32_t runs = 1;                  ///< The runs that `talvik run` takes back to back.
  std::optional<uint64_t> max_count;  ///< The most triggers that one run offers.
  EventNumber first_event = 0;
  Duration luminosity_block = 10s;
  Duration tick = 20ms;  ///< The interval between two chunks of the trigger record.
  /// How far ahead of their times a software trigger records, commits and announces its triggers.
  Duration lookahead = 100ms;
  Duration busy_delay{};  ///< The propagation delay of credits.
  /// Multiplies the rate by 1 + modulation_depth * sin(2 pi time / modulation_period).
  double modulation_depth = 0;
  Duration modulation_period = 1s;
  std::vector<RateStep> steps;       ///< [[trigger.step]], in ascending order of time.
  std::vector<TriggerBurst> bursts;  ///< [[trigger.burst]]
};

/// The rate in Hz that sizes buffers: the highest of `rate` and the steps, plus the time average
/// of the repeated bursts.
double get_sustained_rate(const TriggerConfig& trigger);

}  // namespace talvik
