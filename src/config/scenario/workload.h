// The parameters of the built-in trigger, source and selection, which stand in for an experiment's.
// All times count from the start of each run.
#pragma once

#include "config/tables/fragments_config.h"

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

/// This `fraction` of the triggers has the type `id`, as far as its `max_in_flight` allows.
struct TypeFraction {
  TriggerType id = 0;
  double fraction = 0;
};

struct GeneratorConfig {
  double rate = 0;  ///< Hz, until the first step.
  Arrivals arrivals = Arrivals::kPoisson;
  std::optional<uint64_t> max_count;  ///< The most triggers that one run offers.
  /// Multiplies the rate by 1 + modulation_depth * sin(2 pi time / modulation_period).
  double modulation_depth = 0;
  Duration modulation_period = 1s;
  std::vector<RateStep> steps;               ///< [[trigger.step]], in ascending order of time.
  std::vector<TriggerBurst> bursts;          ///< [[trigger.burst]]
  std::vector<TypeFraction> type_fractions;  ///< The other triggers have type 0.
};

/// The rate in Hz that sizes buffers: the highest of `rate` and the steps, plus the time average
/// of the repeated bursts.
double get_sustained_rate(const GeneratorConfig& trigger);

/// [[fragments.class]]. The events in no class have a size multiplier of 1.
struct EventClass {
  std::string name;
  double fraction = 0;
  double size_multiplier = 1;
  std::optional<double> accept_fraction;  ///< Replaces `selection.accept_fraction`.
};

/// [[fragments.override]]: multiplies sizes for a period of trigger time.
struct FragmentOverride {
  Duration at{};
  std::optional<Duration> length;  ///< The key is `for`. Absent means until the end of the run.
  IndexList sources;               ///< Empty means all.
  double size_multiplier = 1;
};

/// What the synthetic source adds to FragmentSizes.
struct SyntheticFragmentsConfig {
  /// The sigma of a lognormal size multiplier with mean 1 that all sources share for each event.
  double event_sigma = 0;
  std::vector<EventClass> classes;
  std::vector<FragmentOverride> overrides;
};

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

struct BuiltinSelectionConfig {
  Duration create_time{};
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
};

}  // namespace talvik
