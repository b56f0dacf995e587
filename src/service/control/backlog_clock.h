#pragma once

#include <map>

#include "wire/control.h"

namespace talvik {

/// The present on the clock that dates the blocks of `run`.
struct RunClockReading {
  RunNumber run = 0;
  int64_t unix_time_ns = 0;
  TALVIK_FIELDS(run, unix_time_ns)
};

/// Measures the age of the transfer backlog on the run clock and the monotonic clock. If no
/// manager that is still running has seen the backlog begin, the age is a lower bound.
class BacklogClock {
 public:
  /// Returns the time since the oldest block of `status.transfer` ended, to within the interval
  /// between calls.
  Duration measure_age(const ClusterStatus& status, Time now);
  /// Returns `std::nullopt` until this manager has measured an age.
  std::optional<std::vector<RunClockReading>> share_readings(Time now) const;
  /// For a standby: takes the result of the active manager's share_readings.
  void inherit_readings(const std::vector<RunClockReading>& readings, Time now);

 private:
  bool has_measured_ = false;
  /// A block ended at the origin of its run plus its `unix_time_ns`, which follows the run clock.
  std::map<RunNumber, Time> origins_;
};

}  // namespace talvik
