#include "roles/trigger/device/counter_rules.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>

namespace talvik {
namespace {

constexpr uint64_t kMaxSkewNs = kMaxCounterSkew.count();
constexpr uint64_t kMinLuminosityBlockNs = 10'000'000;
// Bounds the work that one reading can cause.
constexpr uint64_t kMaxIntervalNs = Duration(7 * 24h).count();
// Ten times the highest rate that the cluster is designed for.
constexpr uint64_t kMinMeanEventIntervalNs = 100;
// Each bunch crossing may be vetoed.
constexpr uint64_t kMinMeanVetoIntervalNs = 25;
// One reading may have this many times the mean count of its neighbours, plus this many triggers.
constexpr double kMaxRateFactor = 8;
constexpr double kMaxExtraCount = 64;
// Standard deviations of a Poisson count.
constexpr double kLikelyDeviation = 6;

template <class Value>
CounterDefect create_defect(CounterDefect::Kind kind, const char* name, Value previous,
                            Value value) {
  return {kind, fmt::format("{0}={1} cannot follow {0}={2}", name, value, previous)};
}

template <class Value>
uint64_t get_increase(Value previous, Value value) {
  return value > previous ? static_cast<uint64_t>(value) - static_cast<uint64_t>(previous) : 0;
}

template <class Value>
bool can_follow(Value previous, Value value, uint64_t max_increase) {
  return value >= previous && get_increase(previous, value) <= max_increase;
}

double compute_mean_count(double offered_rate, Duration interval) {
  const Duration bounded = std::clamp(interval, 0ns, Duration(kMaxIntervalNs)) + kMaxCounterSkew;
  return std::min(offered_rate, 1e9 / kMinMeanVetoIntervalNs) * to_seconds(bounded);
}

}  // namespace

CounterDefect find_sequence_defect(const talvik_trigger_counters& previous,
                                   const talvik_trigger_counters& counters) {
  if (!can_follow(previous.time_ns, counters.time_ns, kMaxIntervalNs)) {
    return create_defect(CounterDefect::kTime, "time_ns", previous.time_ns, counters.time_ns);
  }
  const uint64_t interval_ns = get_increase(previous.time_ns, counters.time_ns) + kMaxSkewNs;
  if (counters.next_event < previous.next_event) {
    return create_defect(CounterDefect::kEventCount, "next_event", previous.next_event,
                         counters.next_event);
  }
  if (!can_follow(previous.dead_time_ns, counters.dead_time_ns, interval_ns)) {
    return create_defect(CounterDefect::kDeadTime, "dead_time_ns", previous.dead_time_ns,
                         counters.dead_time_ns);
  }
  if (counters.vetoed_count < previous.vetoed_count) {
    return create_defect(CounterDefect::kVetoCount, "vetoed_count", previous.vetoed_count,
                         counters.vetoed_count);
  }
  if (!can_follow(previous.luminosity_block, counters.luminosity_block,
                  1 + interval_ns / kMinLuminosityBlockNs)) {
    return create_defect(CounterDefect::kLuminosityBlock, "luminosity_block",
                         previous.luminosity_block, counters.luminosity_block);
  }
  return {};
}

CounterDefect find_rate_defect(const talvik_trigger_counters& previous,
                               const talvik_trigger_counters& counters, uint64_t record_count,
                               Duration interval, double offered_rate) {
  const uint64_t interval_ns = static_cast<uint64_t>(interval.count()) + kMaxSkewNs;
  if (get_increase(previous.next_event, counters.next_event) >
      record_count + interval_ns / kMinMeanEventIntervalNs) {
    return create_defect(CounterDefect::kEventCount, "next_event", previous.next_event,
                         counters.next_event);
  }
  if (get_increase(previous.vetoed_count, counters.vetoed_count) >
      std::min(interval_ns / kMinMeanVetoIntervalNs,
               get_max_trigger_count(offered_rate, interval))) {
    return create_defect(CounterDefect::kVetoCount, "vetoed_count", previous.vetoed_count,
                         counters.vetoed_count);
  }
  return {};
}

double compute_offered_rate(const talvik_trigger_counters& previous,
                            const talvik_trigger_counters& counters) {
  const auto get_value = [](auto earlier, auto later) {
    return static_cast<double>(get_increase(earlier, later));
  };
  const double count = get_value(previous.next_event, counters.next_event) +
                       get_value(previous.vetoed_count, counters.vetoed_count);
  return count / (get_value(previous.time_ns, counters.time_ns) + kMaxSkewNs) * 1e9;
}

uint64_t get_max_trigger_count(double offered_rate, Duration interval) {
  return static_cast<uint64_t>(kMaxRateFactor * compute_mean_count(offered_rate, interval) +
                               kMaxExtraCount);
}

// A bit that flips, and a narrow counter that wraps, change the count by a power of 2.
uint64_t find_veto_error(uint64_t change, double offered_rate, Duration interval) {
  const double mean = compute_mean_count(offered_rate, interval);
  const auto max_count = static_cast<uint64_t>(mean + kLikelyDeviation * (std::sqrt(mean) + 1));
  for (uint64_t bit = uint64_t{1} << 63; bit > max_count; bit >>= 1) {
    for (const uint64_t error : {bit, 0 - bit}) {
      if (change - error <= max_count) return error;
    }
  }
  return change;
}

bool are_counts_equal(const talvik_trigger_counters& left, const talvik_trigger_counters& right) {
  return left.luminosity_block == right.luminosity_block &&
         left.luminosity_block_start_ns == right.luminosity_block_start_ns &&
         left.time_ns == right.time_ns && left.next_event == right.next_event &&
         left.vetoed_count == right.vetoed_count && left.dead_time_ns == right.dead_time_ns;
}

}  // namespace talvik
