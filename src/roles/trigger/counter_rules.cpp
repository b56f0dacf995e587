#include "roles/trigger/counter_rules.h"

#include <fmt/core.h>

namespace talvik {
namespace {

// Hardware may latch its counters this far apart.
constexpr uint64_t kMaxSkewNs = 1'000'000;
constexpr uint64_t kMinLuminosityBlockNs = 10'000'000;
// Bounds the work that one reading can cause.
constexpr uint64_t kMaxIntervalNs = Duration(7 * 24h).count();
// Ten times the highest rate that the cluster is designed for.
constexpr uint64_t kMinMeanEventIntervalNs = 100;
// Each bunch crossing may be vetoed.
constexpr uint64_t kMinMeanVetoIntervalNs = 25;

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
                               Duration interval) {
  const uint64_t interval_ns = static_cast<uint64_t>(interval.count()) + kMaxSkewNs;
  if (get_increase(previous.next_event, counters.next_event) >
      record_count + interval_ns / kMinMeanEventIntervalNs) {
    return create_defect(CounterDefect::kEventCount, "next_event", previous.next_event,
                         counters.next_event);
  }
  if (get_increase(previous.vetoed_count, counters.vetoed_count) >
      interval_ns / kMinMeanVetoIntervalNs) {
    return create_defect(CounterDefect::kVetoCount, "vetoed_count", previous.vetoed_count,
                         counters.vetoed_count);
  }
  return {};
}

bool are_counts_equal(const talvik_trigger_counters& left, const talvik_trigger_counters& right) {
  return left.luminosity_block == right.luminosity_block &&
         left.luminosity_block_start_ns == right.luminosity_block_start_ns &&
         left.time_ns == right.time_ns && left.next_event == right.next_event &&
         left.vetoed_count == right.vetoed_count && left.dead_time_ns == right.dead_time_ns;
}

}  // namespace talvik
