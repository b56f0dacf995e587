// The rules by which one reading of a trigger device follows another.
#pragma once

#include <string>

#include "base/types.h"
#include "talvik/trigger.h"

namespace talvik {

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

/// Finds a count that has grown faster than any trigger fires. At most `interval` has passed, and
/// `record_count` of the new events have a record.
CounterDefect find_rate_defect(const talvik_trigger_counters& previous,
                               const talvik_trigger_counters& counters, uint64_t record_count,
                               Duration interval);

/// Compares all counters but `clock_ns`.
bool are_counts_equal(const talvik_trigger_counters& left, const talvik_trigger_counters& right);

}  // namespace talvik
