// The JSON parameters of the built-in plug-ins, which the host derives from the configuration.
// Times are nanoseconds.
#pragma once

#include <nlohmann/json.hpp>

#include "config/tables/fragments_config.h"

namespace talvik {

inline int64_t get_limit_ns(std::optional<Duration> limit) {
  return limit.value_or(Duration::max()).count();
}

/// A value that applies for a period of trigger time.
struct TimedValue {
  int64_t start_ns = 0;
  int64_t length_ns = INT64_MAX;
  int64_t period_ns = 0;  ///< 0 means no repetition.
  double value = 0;

  bool contains(int64_t time_ns) const {
    const int64_t elapsed_ns = time_ns - start_ns;
    return elapsed_ns >= 0 && (period_ns > 0 ? elapsed_ns % period_ns : elapsed_ns) < length_ns;
  }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TimedValue, start_ns, length_ns, period_ns, value)

/// A value that applies to a fraction of the events.
struct MixtureComponent {
  double fraction = 0;
  double value = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MixtureComponent, fraction, value)

struct SizeParameters {
  TriggerType trigger_type = 0;
  double mean_size = 0;
  Distribution distribution = Distribution::kFixed;
  double sigma = 0;
  double empty_fraction = 0;
  uint32_t max_size = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SizeParameters, trigger_type, mean_size, distribution, sigma,
                                   empty_fraction, max_size)

struct SourceParameters {
  uint64_t seed = 0;
  std::vector<SizeParameters> sizes;  ///< The first also applies to each type that none has.
  double event_sigma = 0;
  std::vector<MixtureComponent> class_multipliers;
  std::vector<TimedValue> timed_multipliers;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SourceParameters, seed, sizes, event_sigma, class_multipliers,
                                   timed_multipliers)

struct ExtraTimeParameters {
  double mean_ns = 0;
  std::vector<MixtureComponent> tail_means_ns;
  Distribution distribution = Distribution::kFixed;
  double sigma = 0;
  double ns_per_byte = 0;
  int64_t max_ns = INT64_MAX;
  bool sleep = false;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ExtraTimeParameters, mean_ns, tail_means_ns, distribution, sigma,
                                   ns_per_byte, max_ns, sleep)

/// The events that fail in one way.
struct FailureParameters {
  double fraction = 0;
  std::vector<uint64_t> events;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FailureParameters, fraction, events)

struct SelectionParameters {
  uint64_t seed = 0;
  int64_t create_time_ns = 0;
  double accept_fraction = 0;
  std::vector<MixtureComponent> class_accept_fractions;
  std::vector<TimedValue> timed_accept_fractions;
  ExtraTimeParameters extra_time;
  FailureParameters throws;
  FailureParameters crashes;
  FailureParameters hangs;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SelectionParameters, seed, create_time_ns, accept_fraction,
                                   class_accept_fractions, timed_accept_fractions, extra_time,
                                   throws, crashes, hangs)

}  // namespace talvik
