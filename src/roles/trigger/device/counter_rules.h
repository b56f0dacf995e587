// The rules by which one reading of a trigger device follows another.
#pragma once

#include <string>

#include "base/types.h"
#include "talvik/trigger.h"

namespace talvik {

/// Hardware may latch its counters this far apart.
inline constexpr Duration kMaxCounterSkew = 1ms;

/// The value that rules a reading out, and the reason.
struct CounterDefect {
  enum Kind : uint8_t {
    kNone,
    kTime,
    kClockStep,  ///< The time is ahead of the time that has passed.
    kEventCount,
    kOverrun,  ///< The event count is above the credit limit.
    kDeadTime,
    kVetoCount,
    kLuminosityBlock,
  };
  Kind kind = kNone;
  std::string description;

  explicit operator bool() const { return kind != kNone; }
};

/// Finds a counter that has decreased, or has grown by more than `counters.time_ns` allows.
CounterDefect find_sequence_defect(const talvik_trigger_counters& previous,
                                   const talvik_trigger_counters& counters);

/// Finds a count that has grown faster than any trigger fires, or vetoes that `offered_rate`, in
/// Hz, does not explain. At most `interval` has passed, and `record_count` of the new events have a
/// record.
CounterDefect find_rate_defect(const talvik_trigger_counters& previous,
                               const talvik_trigger_counters& counters, uint64_t record_count,
                               Duration interval, double offered_rate);

/// Returns a lower bound of the rate of triggers and vetoes between two readings, in Hz.
double compute_offered_rate(const talvik_trigger_counters& previous,
                            const talvik_trigger_counters& counters);
/// Returns a count that the triggers in `interval` exceed only far above the rate `offered_rate`.
uint64_t get_max_trigger_count(double offered_rate, Duration interval);
/// Returns the wrong part of an impossible `change` of the veto counter, both modulo 2^64. It is
/// one bit if the rest is likely in `interval`, and else all of `change`.
uint64_t find_veto_error(uint64_t change, double offered_rate, Duration interval);

/// Compares all counters but `clock_ns`.
bool are_counts_equal(const talvik_trigger_counters& left, const talvik_trigger_counters& right);

}  // namespace talvik
